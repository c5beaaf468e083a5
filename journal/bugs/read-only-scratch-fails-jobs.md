# A worker whose disk became read-only failed its jobs for good

## Found by

Random schedules of faults in a Dask sweep.

## Symptom

The jobs of that worker failed with "Read-only file system", although another worker was idle.

## Cause

Every call changed the mode of the scratch directory, even one that only reads a result. The launcher took that error for the job's.

## Fix

The mode is changed only if it differs. A job whose worker cannot use its scratch directory goes to another. A failed deletion of its files fails no command.

## Test

`test_scratch_directory_that_fails_during_a_job_fails_no_job` in `tests/cluster/test_full_workers.py`.
