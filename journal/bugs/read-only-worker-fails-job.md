# A job failed for good on a briefly read-only worker

## Found by

Random schedules of faults in a Dask sweep.

## Symptom

A write failed with EROFS, the disk then accepted the failure's summary, and no other worker got the job.

## Cause

Only a full disk marked a failed job's result as the worker's fault.

## Fix

A failure whose reason has the system's text for EROFS or EIO is a system error too, so the job goes to each other worker first. The text is used because hosts and workers report only messages. A false match costs one attempt on each worker.

## Test

`test_job_leaves_a_worker_whose_disk_is_briefly_read_only` in `tests/cluster/test_full_workers.py`.
