# A worker trusted a scratch directory of another user

## Found by

The independent test of durability.

## Symptom

A worker wrote a job's code to an `orbitsplit/` directory that another user owned, and executed it from there. If that
directory was not writable, the command waited for 600 s and then blamed absent workers.

## Cause

The directory was created with `exist_ok=True` and never inspected. The launcher took the task's `OSError` for a lost worker.

## Fix

`experiment/cluster/scratch.py` requires a real directory of the worker's user, without write access for others, and falls back to a name with the
user's id. Always using that name would have lost the disks of interrupted spread jobs. Its errors are `JobError`s, which reach the user.

Refusing every ancestor with a group's write access was rejected: laboratories share scratch disks that way, and Dask
already imports from its own directory there.

## Test

`tests/cluster/test_access.py`, the tests with `parent_directory`.
