# A duplicate job inherited a flipped bit

Found by a review of the [deferred read of a result's archives](flipped-archive-bit-of-a-queued-result.md).

## Symptom

With `--cluster` and a backlog of results, a job that differs from another only in `[energy]` had damaged files in `nodes/`, although its original's were replaced.

## Cause

The sweep copied the original's directory as soon as that job had ended, while the read and the repair ran in a thread.

## Fix

The sweep waits for the repairs before it copies. The command already waited for them at its exit, but a sweep with duplicates no longer overlaps that wait with its copies and its report. That time was not measured.

## Test

`test_duplicate_job_is_copied_after_the_repair_of_its_original` in `tests/cluster/test_retained_attempts.py`
