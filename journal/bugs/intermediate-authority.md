# With an intermediate authority, workers silently took no part

## Found by

The independent test of durability.

## Symptom

Dask admitted the workers on Python 3.13, but the job used only its root.

## Cause

The job's own TLS contexts required a chain to a self-signed root, and errors of a connection to a pool were discarded.

## Fix

They accept a partial chain, as Dask does. A pool that the root never reached is listed in `excluded_machines` with the error.

## Test

`test_intermediate_authority_is_trusted` in `tests/cluster/test_recovery.py`.
