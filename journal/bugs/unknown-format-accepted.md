# Some commands accepted a later format

## Found by

The independent test of the operator's tools.

## Symptom

`status`, `recover`, and `verify` or `report` of a sweep did not exit with 2 on a directory whose `format_version` is
unknown.

## Cause

Only `load_run` and a continuation checked it. These commands also accept a job without `run.json`, so they do not call
`load_run`, or they turn its error into one job's failure.

## Fix

They first check every `run.json` and `sweep.json` that is readable. `recover` still works without `run.json`.

## Test

tests/experiment/test_unknown_format.py
