# A deposed aggregator's last write delayed the takeover

## Found by

The seeded trial 31000103.

## Symptom

The next term began 3 s after the aggregator had set, which violated F1.

## Cause

The aggregator and one replica were cut off, and the elected candidate crashed before its first write arrived. On its return the aggregator wrote once more, to itself and that replica, and then learned of the later term and stopped.
That write restarted their timeouts, so both refused the next candidate's pre-votes for 7 s.

## Fix

A replica also grants a pre-vote if the proposed term shows that the candidate knows of a later term than its own. A pre-vote changes no state, so safety does not depend on it.
The cost is that a failed campaign can make the next one depose a working aggregator a little sooner, as the first reply with the later term would.

The kind remains: if the candidate is paused during its campaign, the next takeover can end after the setting. That is pinned.
125 jobs on a ring with one pause, outage, partition or slowdown of the aggregator near its setting did not violate F1.

## Test

`tests/seeded/test_late_takeover.py`, and the last test of `tests/protocol/test_replication.py`
