# A stream of uploads delayed a rotation past the setting

## Found by

The independent review of the code, which saw that `verify` excused every late rotation.

## Symptom

With `round.handoff = false` and no fault, an aggregator kept its term for up to 172 s after it had set, at W = 120 s.
It took a commit that lasts about as long as the time between two uploads, as with slow crosslinks and a full shared downlink.

## Cause

A rotation first commits the open round. An upload that arrived during that commit opened the next round, which had to commit too, and so on.

## Fix

Once the rotation is due, and the commit of one more contribution would end too late, the aggregator queues uploads unanswered. Their gateways repeat them to the successor.
Those contributions are acknowledged a rotation later. Jobs whose commits leave that time are unchanged.

Of 36 fault-free jobs on a ring with crosslinks of 30 to 120 kbit/s, 11 had a late rotation before, and none after.

## Test

`tests/protocol/test_late_rotation.py`
