# Merged work was reported as superseded

## Found by

An independent test of the protocol under pauses and restarts, through `orbitsplit run`.

## Symptom

A relay that restarted with an old disk learned `superseded` for a contribution that it had seen acknowledged, which violates P5. The version that had merged it was intact on three paused satellites.

## Cause

A shard listed only its last six former holders. Its three holders were paused, and six successors that never got their versions were replaced in turn, which evicted the only satellites with a copy.
The lookup waits for every listed source, but for all other satellites only until a timeout. So it took the version for lost.

## Fix

A shard lists every former holder until its holders have all versions. So a version counts as lost only once each satellite that may have held it has answered.
Waiting for all satellites was rejected: after the real loss of a version, any one that never returns would block the relay for good.

## Cost

A record has up to three bytes for each further former holder of an incomplete shard. A shard whose version is really lost never completes, so its list can grow to the number of satellites.

## Test

`tests/protocol/test_relay.py::test_outcome_waits_for_paused_holders_although_six_successors_were_replaced`
