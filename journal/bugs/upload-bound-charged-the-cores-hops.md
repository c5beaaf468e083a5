# The bound of a carried upload included the hops inside the core

## Found by

A review of the verdict against the promises.

## Symptom

A late delivery could pass. Seed 3500000103 has an outcome at 1,885 s that is due at 1,883 s, and `verify` did not report it.

## Cause

U ends when a payload reaches the core, but both checkers charged every hop up to the aggregator.

## Fix

In U, a hop between two replicas takes no time while its link is open. So a replica counts as the core exactly when replicas connect it to the aggregator, and neither checker needs the core's components over time.
D keeps those hops, because a version is issued at the aggregator. Both checkers accept less.

On 200 seeds of split constellations, the same two had a violation before and after. On 90 seeds the checkers disagreed once: in that seed, `verify`'s former [grid](route-grid-skips-contact.md) skipped a second late outcome's route.

## Test

`test_upload_reaches_the_core_at_its_nearest_replica` in `tests/verify/test_carried_restarts.py`
