# A high `stop.max_versions` got a short job refused for memory

## Found by

An independent test of the memory estimate, the memory watch and the disk forecast.

## Symptom

A job that reaches its target at version 2 was said to need 700 GB with a limit of 100,000,000 versions. Lower limits reduced its processes.

## Cause

The estimate charged the verification's index for every version of the limit.

## Fix

The memory and the disk both use `forecast_certain_workload`. That also knows the plateau, which the disk's check had ignored. The forecast of a job without arrivals or batteries is still extrapolated, because such a job does reach its limit.

## Cost

A process copies up to 4.5 MiB of inherited pages in its first 60 versions. A job with a target is now charged 0.8 MiB of them, so under a tight limit the watch, not the estimate, reduces its processes. [That was undone later](job-with-target-restarted-for-memory.md).

## Test

`tests/experiment/test_unreached_limits.py::test_high_version_limit_does_not_change_the_process_count`
