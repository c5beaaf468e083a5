# A refused sweep had deleted a complete job's summary

## Found by

An independent test of joined sweeps.

## Symptom

After an interrupted joined extension, a plain `sweep` with an invalid variant exited with 2, and the job had lost `summary.json` and `verdict.json`.

## Cause

It adopted the published checkpoints before its checks.

## Fix

A job adopts its checkpoint when it starts. Adopting after the first checks would still have reopened a job that a late check refuses.

## Test

`test_refused_sweep_adopts_no_checkpoint` in `tests/joining/test_only_copy.py`.
