# A log whose sync had failed was declared durable

## Found by

The independent test of durability.

## Symptom

After one EIO, the run could not be resumed.

## Cause

Linux reports a failed write-back once. The failing job synced again, succeeded, and deleted its watermark. A checkpoint's child could also receive the
error while the coordinator advanced the watermark.

## Fix

After any failed sync the watermark stays, and it does not advance while that child has yet to answer. A cold start writes the unsynced frames again,
because the cache may hold the only copy; no test covers that, since it needs a failing device. Keeping the watermark after every failure was rejected:
`verify` would then excuse absent rows of any failed job.

## Test

`test_log_whose_sync_failed_is_repaired_by_a_resume` in `tests/experiment/test_write_errors.py`.
