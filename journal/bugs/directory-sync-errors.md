# A directory's sync failed a healthy job, or was ignored

## Found by

The independent test of durability. The errors other than the unreadable parent were leads without a script.

## Symptom

A job failed if its output's parent could not be listed, or if its file system answers a directory's sync with EINVAL. EIO after `summary.json` gave exit status 0.
A fault's old disk was written without a sync.

## Cause

Each call had its own idea of which errors count. The scheduler trusted any summary, whatever its task's outcome.

## Fix

`sync_parent` and `sync_descriptor` hold the two exceptions. A failed task is a failed job, and the old disk is synced.

## Test

`test_parent_of_the_output_need_not_be_readable` in `tests/experiment/test_write_errors.py`, the last test of `tests/records/test_synced_damage.py`,
`test_job_fails_if_its_task_fails_after_the_summary` in `tests/experiment/test_launcher_write_errors.py`, and `tests/simulation/test_restored_disk_sync.py`.
