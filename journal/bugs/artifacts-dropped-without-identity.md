# A workspace deleted the artifacts that it could not save

Found by an independent test of [a run's identity](../run-identity.md).

## Symptom

If `.orbitsplit-id` got another inode during a job, the job finished with exit 0 and no artifact. A run that was renamed during its job never got that attempt's artifacts.

## Cause

The workspace took its destination for another run, saved nothing, and was deleted all the same.

## Fix

A workspace compares the id and only the directory's inode, which the launcher's open lock file keeps constant. One with unsaved files stays until its run is resumed.

## Test

`test_files_are_kept_if_the_identity_file_gets_another_inode` and `test_run_that_is_moved_during_its_job_gets_its_files_at_the_resume` in `tests/user_code/test_artifacts.py`
