# A sweep stalled after its scheduler restarted

## Found by

The independent test of the cluster.

## Symptom

The sweep waited for 600 s, and then blamed absent workers.

## Cause

Dask's client reconnects without its subscriptions, so no heartbeat arrived.

## Fix

The launcher subscribes again while all workers are silent, and the sweep continues.

## Test

`test_lost_subscriptions_are_renewed` in `tests/cluster/test_recovery.py`.
