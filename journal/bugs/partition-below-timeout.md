# A partition shorter than the timeout fenced a machine

## Found by

The independent test of the cluster.

## Symptom

A partition of 57 s, with a timeout of 60 s, changed the digest.

## Cause

TCP doubles the interval of its retransmissions, so the silence lasted about 105 s.

## Fix

The root waits for twice the timeout and one second. Linux can cap that interval only from 6.15 on. The cost is that a dead machine stalls its job for twice as long.

## Test

`test_silence_may_last_until_the_retransmission_after_a_partition` in `tests/cluster/test_recovery.py`. It checks only the arithmetic; the partition itself was repeated in network namespaces.
