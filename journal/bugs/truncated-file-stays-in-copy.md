# A truncated file stayed in the launcher's copy

## Found by

An independent test of the incremental copy, before its release.

## Symptom

After a version or `checksums.sha256` was truncated in `checkpoints/copy/`, the job restarted from version 0, although a worker had an intact checkpoint. Every later checkpoint of the copy was unusable too.

## Cause

A file counted as present if it was a prefix of the worker's, which is right only for logs. Nothing compared the copy's checksums. The attempt that had sent the files was trusted without a comparison, even when it had ended.

## Fix

A file that is written once must be whole, and have its writer's checksum. The worker returns the checksums of the files that it has compared. An ended attempt is compared again if a file of the copy has changed.

## Test

`test_next_or_ended_attempt_repairs_the_copy` in `tests/experiment/test_record_copy.py`.
