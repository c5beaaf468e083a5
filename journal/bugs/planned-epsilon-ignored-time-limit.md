# `plan`'s epsilon ignored `stop.max_time_s`

## Found by

An independent test of `plan`.

## Symptom

Epsilon was 1,462 for a job that spends 6.6.

## Cause

It assumed `stop.max_versions` payloads.

## Fix

`compute_release_limit` is a bound, because a forecast could be too low. It counts one payload a round where no round can close early, and otherwise one for each first step of the fastest sensor.
The second bound is loose. With privacy and a time limit, `plan` reads the contacts until that limit or the first gap in coverage.

## Test

`tests/experiment/test_wrong_forecasts.py`
