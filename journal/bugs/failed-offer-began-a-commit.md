# A rotation's failed offer began a commit

## Found by

Seed 62000066, which passed in ce4b07bf, and an independent test of the same case through `orbitsplit run`.

## Symptom

With `round.handoff = false` and slow crosslinks, the successor was paused, and the next term began 17 s after the aggregator had set. That violates F1.

## Cause

The aggregator merged four uploads while its offer was unanswered, because their commit would still have fitted the pass. But it writes nothing during an offer.
When that expired, the rotation needed the commit first, and a new replica too. Those took 158 s of the remaining 149 s.

## Fix

From the offer on, a rotation leaves new uploads to the successor, as it does when their commit would be late. The term now begins 86 s before the setting.

## Cost

If the offer fails, those uploads wait for the next successor. If it succeeds, they always did.

## Test

`tests/seeded/test_late_takeover.py::test_rotation_ends_in_time_although_a_replica_is_paused`
