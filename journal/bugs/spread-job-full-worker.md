# One worker's full disk fails a spread job

## Found by

A spread job on three workers, with `ENOSPC` injected into the node disks of one.

## Symptom

The job fails at once with "No space left on device". A resume without that worker finishes with no violation.

## Cause

A host reports the error as a failure of the job.

## Fix

Open. Fencing the machine was considered and not tried: a replay's next attempt would use it again, and it would spend the one tolerated loss even if all workers share the full disk.

## Test

`tests/cluster/test_full_workers.py`, as an expected failure.
