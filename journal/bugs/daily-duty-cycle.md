# A job whose sensors wake once a day failed

## Symptom

`plan` called it feasible, and it failed at `stop.max_commit_gap_s` in the first night.

## Cause

That limit counted time in which no relay could train.

## Fix

With duty cycles, it excludes the time in which the availability log has no usable sensor, up to three of the longest period. Without that cap, sensors that never complete a step would keep a job running for ever.
Raising the limit to one period would have missed sensors whose first wake falls into a gap in coverage. `plan` forecasts the versions and the simulated duration from the duty cycles, without the contacts.

## Test

`tests/protocol/test_idle_fleet.py`, which also plants a stall.
