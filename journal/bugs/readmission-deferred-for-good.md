# A readmission was deferred for good

## Found by

An independent test of a split core with two faults, through `orbitsplit run`.

## Symptom

Two restarts, or a restart and a loss, stopped the core until the job failed, although the restarted replica met three live voters in every cycle. With two restarts, that was a regression.

## Cause

The replica deferred to a planned quorum with a member that it could not know to have failed. The voters deferred to that replica. Neither wait had a limit.
Once it began, a voter's election ended it: the pre-vote had followed a record that only an absent replica held.

## Fix

The [deferrals are limited](../self-readmission.md#limited-deferrals). A candidate judges its quorum by its own record if no holder of a higher one is connected.

## Cost

A replica that has not heard of a successful election for two planned quorums can end that term once. A job without a restart is unchanged.

## Test

`test_readmission_stops_deferring_to_a_quorum_that_elects_nobody` and `test_voter_stops_deferring_to_a_restarted_replica_that_takes_no_term` in `tests/protocol/test_readmission.py`
