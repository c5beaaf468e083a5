# A fork that was interrupted at its start had false violations

## Found by

The independent test of the operator's tools (`fork_start_false_violation`).

## Symptom

`verify` named 98 violations for a fork that was stopped just after `run.json` had appeared.

## Cause

`run.json` was written before the replay's backup and watermark, which explain why the copied versions have no logs.

## Fix

It is written after them.

## Test

`tests/verify/test_fork_replay.py`.
