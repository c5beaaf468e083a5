# Resuming a copy of a spread run destroyed the original's disks

## Found by

The second independent test of the operator's tools.

## Symptom

A backup of an interrupted spread run was resumed beside its original. The original failed, and `recover` found no version.

## Cause

`cluster-id` was copied too, and an agent moves and deletes everything else under that name.

## Fix

The file also identifies its run directory, by path and inode. Any other directory takes a new name, and only reads the disks
under the former one. A moved run cannot be told from a copy, so its former disks stay on the workers. A file of format 3 names
no directory, which needed [another fix](format-3-copy-takes-disks.md).

## Test

`tests/cluster/test_copied_run.py`.
