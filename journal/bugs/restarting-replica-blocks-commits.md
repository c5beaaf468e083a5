# A replica in a restart loop blocked commits and the handoff

## Found by

The independent test of the core.

## Symptom

One replica restarted every 2 s. Nothing committed for 1,531 s, against 3W = 1,431 s, and the aggregator wrote hundreds of changes of the replica set.

## Cause

A readmission precedes the close and the handoff, and the satellite had restarted again whenever its readmission ended.

## Fix

A satellite that restarts twice within the time of a suspicion stays suspected for that time, although it answers. It is then replaced as a replica
or archive holder, and is no successor. Cost: where no other satellite can replace it, its readmission waits for that time, which is usually six ticks.

## Test

`test_replica_in_a_restart_loop_is_replaced` in tests/protocol/test_impaired_satellites.py
