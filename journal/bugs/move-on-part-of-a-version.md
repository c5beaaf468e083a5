# A job moved from the fastest worker to the slowest

Found by a trial sweep on four virtual machines, and by one in network namespaces.

## Symptom

Two jobs moved 3 s after their first statuses. The planner expected 1,381 s on one worker and 465 s on another, whose kernels were slower.

## Cause

A rate is measured in simulated time, which hardly advances while a version's rounds train. The first sample covered a fraction of a version, and its weight depended only on its wall time.

## Fix

A sample's variance includes an error of 0.4 versions.

## Test

`test_part_of_a_version_is_no_measure_of_a_speed` in `tests/cluster/test_rebalancing.py`
