# A resume skipped its moved run's workspace while another command looked at it

Found by one failure in the test suite, whose tests share `TMPDIR`.

## Symptom

A run that was renamed during its job was resumed, and completed without the first attempt's artifacts. They stayed in the workspace.

## Cause

Every command locks each abandoned workspace while it tries to save it. A resume takes a locked workspace for a live one, and looked only once.
The remaining files fit that cause, but the race itself was not reproduced in 64 runs.

## Fix

The resume tries again for up to 2 s while a workspace of its run names a destination that no longer exists. Waiting for the lock would hang behind a paused command.

## Test

`test_run_that_is_moved_during_its_job_gets_its_files_at_the_resume` in `tests/user_code/test_artifacts.py`
