# An installation moved a finished job into the leases' directory

## Found by

An independent test of joined sweeps.

## Symptom

After a kill, or with a read-only directory of the user's, the job and the user's files were only in `.orbitsplit-leases/`, which the manual allows one to delete.

## Cause

The former directory was renamed into the lease's, and the user's files were moved from there one by one. Moving a directory needs write access to it.

## Fix

The records are replaced inside the job's directory, in a directory beside `jobs/` that any later command completes without the journal ([design](../joined-installation.md)).

## Test

`tests/joining/test_results.py`, and `test_extension_keeps_read_only_directories` in `test_only_copy.py`.
