# Early jobs of format 4 looked edited

## Found by

The test of upgrades between builds.

## Symptom

A sweep, or a run with one assigned rate, from before the default step rates changed was refused as edited.

## Cause

The defaults were inferred from the format version, and both sets of rates occur in format 4.

## Fix

They are inferred from the stored rates, by one function for runs and sweeps. So a sweep that assigned both former rates keeps them when the assignments are removed, as a run does.

## Test

`tests/experiment/test_changed_defaults.py`.
