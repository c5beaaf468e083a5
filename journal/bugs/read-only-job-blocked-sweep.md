# A read-only job blocked a joined sweep

## Found by

An independent test of joined sweeps.

## Symptom

After `chmod -R a-w` on a finished job, an extension was published but could not be installed. The command exited with 1, and left a replacement that every later command must first complete.

## Cause

Moving a directory to another parent needs write permission on it. The installation restored that only for the job's subdirectories.

## Fix

It also restores it for the job's directory, and for nested directories of the former records, which could otherwise not be deleted.

## Test

`test_extension_replaces_a_read_only_job` in `tests/joining/test_only_copy.py`.
