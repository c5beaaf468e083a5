# A job waited 30 s for an attempt that had already ended

## Symptom

After a restart of the scheduler, one job began 33 s after the other, on an idle worker.

## Cause

Its first new attempt was stopped, because another worker returned with a later checkpoint. The stop creates `.cancelled` in the attempt's directory until that
directory is gone, or for 30 s. An attempt without new work deletes its directory, and a `.cancelled` that is created meanwhile makes that deletion fail.
This was inferred from the code and the length of the wait; the directory itself was not inspected.

## Fix

A directory without `attempt.json` counts as gone. The session's end deletes it.

## Test

`test_directory_that_is_being_deleted_delays_no_stop` in `tests/cluster/test_retained_attempts.py`.
