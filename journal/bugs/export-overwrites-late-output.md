# An export overwrote a file that appeared meanwhile

## Found by

A lead of the independent tests, which had no script.

## Symptom

`export-contacts` replaced an output that was created while it computed the plan.

## Cause

It checked for the file at its start, and renamed over it at its end.

## Fix

The name is created exclusively just before the rename, for `predict` too. A hard link would be atomic, but some file systems have none.

## Test

`tests/cli/test_exclusive_outputs.py`.
