# A resume skipped its moved run's workspace while another command looked at it

Found by one failure in the test suite, whose tests share `TMPDIR`.

## Symptom

A run that was renamed during its job was resumed, and completed without the first attempt's artifacts. They stayed in the workspace.

## Cause

Every command locks each abandoned workspace while it tries to save it. A resume takes a locked workspace for a live one, and looked only once.
The remaining files fit that cause, but the race itself was not reproduced in 64 runs.

## Fix

A cleaner takes a shared lock, which only an owner's exclusive one prevents. Cleaners wait for each other on a second lock, for up to 2 s, since one may be paused.

## Test

`test_run_that_is_moved_during_its_job_gets_its_files_at_the_resume` in `tests/user_code/test_artifacts.py`
