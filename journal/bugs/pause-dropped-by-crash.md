# A pause that overlapped a crash was recorded, but not applied

## Found by

The independent test of the core (`pause_not_applied`).

## Symptom

A node that was down when its pause began, or that a crash or a cold start hit during it, ran again before the end in its `fault_fired` row.

## Cause

The supervisor skipped nodes that were down, and discarded a pause at a crash.

## Fix

A node boots at the last end of its crashes and pauses, as it already did after a resume. Only scenarios with such an overlap change.

## Test

`tests/simulation/test_overlapping_pauses.py`
