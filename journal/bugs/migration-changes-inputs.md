# A migrated job got another fleet, or other batteries

Found by an independent test of upgrades.

## Symptom

An extension of a format 4 run lost its relay named `Average`. Another began to use a `battery_wh` column that it had ignored, and its sensors were depleted.

## Cause

The readers had changed, and a continuation compared only settings and the files' hashes.

## Fix

A job keeps its reading, and its resolved inputs are compared. [The design](../kept-inputs.md) has the options.

## Test

`tests/experiment/test_kept_inputs.py`
