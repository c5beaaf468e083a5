# A stored sweep with overlapping keys was refused

## Found by

An independent test of the changes to the readers.

## Symptom

The command that had written a format 5 sweep exited with 2 if a variant's table overlapped a grid key.

## Cause

The stricter check of collisions applied to stored jobs too.

## Fix

If all jobs are stored, the overlap is a warning. A new job would have a wrong name, so it is still refused.

## Test

`tests/experiment/test_argument_tables.py`.
