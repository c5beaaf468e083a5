# The launcher's write errors were blamed on others

## Found by

A lead of the independent tests, which had no script.

## Symptom

A `verdict.json` that could not be written was reported as a violation, and the launcher's full disk as a lost worker.

## Cause

Every failure of the verification became a verdict, and `OSError` meant a lost worker anywhere in an attempt's thread.

## Fix

The first ends the command with status 1 once the other jobs have ended. The second fails the job with the system's message.

## Test

`test_verdict_that_cannot_be_written_is_no_violation` in `tests/experiment/test_write_errors.py`, and
`test_full_disk_of_the_launcher_is_not_the_loss_of_a_worker` in `tests/experiment/test_launcher_write_errors.py`.
