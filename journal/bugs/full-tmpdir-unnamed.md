# A full `TMPDIR` was not named

## Found by

The campaign on the promises.

## Symptom

A job or `plan` failed with "No space left on device", although the output directory had space.

## Cause

The `OSError` of a write has no filename.

## Fix

Atomic writes, and those of spilled packet bodies, add their path to the error.

## Test

`tests/simulation/test_full_temporary_directory.py`.
