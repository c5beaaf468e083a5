# A worker used a scratch directory that another user could replace

Found by an independent test of a cluster's security.

## Symptom

Another user owned `--local-directory`, and could rename `dask-scratch-space/` in it.

## Cause

Only the innermost directory's owner was checked.

## Fix

Every directory of the resolved path must belong to the worker's user or to root, and the worker then uses that resolved path.

## Test

`test_worker_refuses_a_directory_below_one_of_another_user` in `tests/cluster/test_access.py`
