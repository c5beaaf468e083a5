# A sweep admitted extensions that could not start

Found by an independent test of a sweep's extension on a small disk.

## Symptom

The last jobs were refused for disk space after their summaries had been deleted, so complete jobs became `failed`.

## Cause

The sweep summed only the final sizes, but each job checks its own peak when it starts.

## Fix

A local sweep also requires the room that any job needs if it starts last. Before an extension changes its directory, the launcher checks the free space again, and skips the job if it is short. That costs one `statvfs` for each offer of an extension.

## Test

`test_sweep_is_refused_if_its_last_job_could_not_start` and `test_extension_that_no_longer_fits_leaves_its_job_complete` in `tests/experiment/test_sweep_checks.py`
