# A paused Dask scheduler blocked the launcher

Found by an independent test of a cluster under faults.

## Symptom

Neither `runtime.cluster_timeout_s` nor SIGTERM ended the command.

## Cause

Dask's blocking calls have no timeout, and the kernel keeps a stopped process's connection open.

## Fix

Every blocking call runs in a thread, for which the caller waits with a timeout. A background thread asks the scheduler once a second, and after 10 s without a reply the connection counts as lost, as in a partition. It counts polls and not wall time, so the launcher's own pause is no timeout. A scheduler that is only that slow costs a reconnection, during which the workers' jobs continue.

## Test

`tests/cluster/test_paused_scheduler.py`
