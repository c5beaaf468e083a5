# A continuation deleted the user's files in a run

## Found by

The independent test of the cluster, and the independent code review.

## Symptom

An extension with `--cluster` deleted `.git/` and notes. Resuming as `spread` failed with ENOENT, because `cluster-id` had gone the same way.
Without a cluster, files in `checkpoints/`, `history/` and `nodes/`, and any `.*.tmp`, were deleted too.

## Cause

Directories were cleared except for a list of the launcher's names.

## Fix

`records/ownership.py` lists what a job writes, and only that is deleted or sent to a worker. A replay hands the user's files back from its backup.
The cost is that each new file of a job needs a pattern there; a test checks that.

## Test

`tests/experiment/test_deletion.py`, and the tests with `users_files` in their names in `tests/experiment/test_received_records.py`.
