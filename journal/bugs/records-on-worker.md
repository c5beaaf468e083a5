# A live run on a worker was called no run directory

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

`report` and `verify` exited with 2 and said only that there is no `run.json`.

## Cause

A job whose root is on a worker sends its records at its end. Until then there is nothing to verify.

## Fix

The message says so, and names `status`. The exit status stays 2, as for a job that has not begun: sending the records earlier
would be a new feature.

## Test

`tests/experiment/test_repeated_commands.py`.
