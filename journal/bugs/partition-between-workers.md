# A partition between two workers stalled a spread job

## Found by

The independent test of the cluster.

## Symptom

No version committed while two workers that both reached the launcher could not reach each other.

## Cause

Only the connections to the launcher were watched.

## Fix

Each agent connects to the other machines eight times in a hang timeout, and the root fences one machine of a pair that fails throughout. A restart after a timeout, which
the manual once promised, would have met the same partition. `TCP_USER_TIMEOUT` was rejected, because it also ends the connection to a host that is only busy.

## Test

`test_spread_job_fences_a_machine_that_cannot_reach_the_others` in `tests/cluster/test_recovery.py`.
