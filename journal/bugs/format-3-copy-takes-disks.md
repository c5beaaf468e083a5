# A copy of a spread run of format 3 still took its original's disks

## Found by

The independent review of the fixes.

## Symptom

An interrupted spread run of format 3 was copied. Both directories kept one name on the workers, so the first that was resumed deleted
the other's disks, as in [the same bug of later runs](copied-run-takes-disks.md).

## Cause

`cluster-id` of format 3 names no directory, and any directory could claim it.

## Fix

Every directory with such a file takes a new name, and only reads the disks under the former one. Treating it as an ordinary copy was
rejected: a copy ignores the records on fenced disks, which the original needs after the loss of several machines. The cost is that
the former disks stay on the workers.

## Test

`tests/cluster/test_run_identity.py`, and `tests/cluster/test_copied_run.py` with `has_format_3_id`.
