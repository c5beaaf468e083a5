# A version at the time limit could not be forked

## Found by

The independent test of the operator's tools.

## Symptom

`--at-version 2` exited with 2 for a run whose final version, 2, had committed exactly at `stop.max_time_s`.

## Cause

The fork counted only the versions that committed before the stop. `metrics.csv` and the summary include one at the
limit.

## Fix

The run's own final version is always accepted.

## Test

tests/experiment/test_continuation_limits.py
