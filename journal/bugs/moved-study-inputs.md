# A moved study could not fork, or load a model with a file argument

## Found by

The independent tests of the operator's tools and of the clients.

## Symptom

`run --fork`, the resume of a fork and `evaluate` exited with 2, and named a path of the old directory.

## Cause

They read the run's `scenario.toml` without looking for moved files, or looked only for the factory's.

## Fix

All readers find files through `iterate_copies`, by their recorded SHA-256.

## Test

The test of a moved study in `tests/experiment/test_opened_files.py`, and that of an argument's file in `tests/experiment/test_recorded_code.py`.
