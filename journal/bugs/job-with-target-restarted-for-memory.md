# A job with a target got more processes than fit

## Found by

An independent test of [an earlier fix](high-version-limit-refused-for-memory.md).

## Symptom

With a target, five jobs of the default fleet under 1,200 to 1,500 MiB all restarted for memory. Without one, none did.

## Cause

Each process was charged the copied pages of two versions, 0.8 MiB, but copies up to 4.5 MiB if the target comes later.

## Fix

That term counts `stop.max_versions`. It ends at 60 versions, so a high limit still changes nothing. Refusals omit it. Under 560 MiB, 150 versions of `tiny.toml` with an unreached target restarted before the fix, and peak at 400 MiB without a restart after it.

## Cost

Under a tight limit, a job that reaches its target early has fewer processes than would fit. Under 1,200 MiB, the peak of 40 versions of `examples/demo/scenario.toml` fell from 1,114 to 1,012 MiB, in one run each. Neither run restarted.

## Test

`tests/experiment/test_unreached_limits.py::test_job_that_may_stop_early_gets_no_more_processes_than_fit_until_its_limit`
