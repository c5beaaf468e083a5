# A truncated file stayed in the launcher's copy

## Found by

An independent test of the incremental copy, before its release.

## Symptom

After a version or `checksums.sha256` was truncated in `checkpoints/copy/`, the job restarted from version 0, although a worker had an intact checkpoint. Every later checkpoint of the copy was unusable too.

## Cause

A file counted as present if it was a prefix of the worker's, which is right only for logs. Nothing compared the copy's checksums. The attempt that had sent the files was trusted without a comparison, even when it had ended.

## Fix

A file that is written once must be whole, and match its line in the copy. An ended attempt is compared again if a file of the copy has changed.
A second test then showed that a worker offered only a later checkpoint than the damaged copy's. It now offers the same one too.

## Test

`test_next_or_ended_attempt_repairs_the_copy` and `test_same_checkpoint_repairs_the_copy` in `tests/experiment/test_record_copy.py`.
