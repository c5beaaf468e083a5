# A valid edit of a sweep was refused

## Found by

The independent test of the operator's tools.

## Symptom

A sweep exited with 2, and advised deleting a finished job, if a renamed variant took another's former name, or if a
limit of `[stop]` became a grid key while a `[runtime]` key changed. Found during the fix: a renamed job of an earlier
release lost its `former_format_version`.

## Cause

A job always claimed the directory of its name, whatever that held. Among jobs that differ only in limits, the first
took the stored one, even with a lower limit. The format was read before the job's directory was known.

## Fix

All stored jobs are matched by their settings. Among equal ones, a pair that can continue comes first, then one with
equal limits, then one with equal names. A job whose name belongs to another's results gets `NAME-2`. Cost: the inputs
of every stored job are read once more.

## Test

tests/experiment/test_job_matching.py
