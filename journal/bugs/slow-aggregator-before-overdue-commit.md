# A slowed aggregator is found only by the overdue commit

## Found by

The seeded trials 10026548, 16000038 and 11021299, which missed rule 1.

## Symptom

After an outage of all sensors, the commit is due as soon as the ideal cycle ends. It was 0.07 s, 62 s and 31 s late.

## Cause

- **10026548, 16000038.** The aggregator had run at a tenth of its rate for 128 s and 40 s when the upload arrived. An idle one tested its links once a round,
  and a queue counted as slow only if it was a control round trip late.
- **11021299.** The write's parts went around a slow satellite, but the replicas' replies crossed it, because only the aggregator's queue had shown it. The quorum's last reply took 24 s.

## Fix

- While an overdue round is empty and relays have contact, the aggregator sends a rate test to its neighbours four times a tick, and resigns if three are over half a second late.
- A reply that is sent in the slot of its request avoids the same satellites.

In 200 directed trials, all sensors were down for 4W, and the aggregator or a replica was slowed up to 0.8W before their return. 35 missed a deadline before, 7 of them of rule 1.
Afterwards 22 did, 3 of rule 1, and all are among the 35. Most of the rest have a slowed gateway, or a slowdown within seconds of the upload.

Cost: in such a round, 0.25 s of up to five links' time for each test, at the lowest priority, and at most the size of four updates. A job that commits within every 2W sends none.

Failed attempts: one test at each tick left 26 misses and 16000038, because a boot query's write postpones the tick. Without a margin, an aggregator at half its rate resigned.

11021299 is still 13 s late. Its upload ends 28 s after the ideal one, on a link of 1.8 kbit/s that loses 5% of its frames, and part of it is sent again after its gateway is slowed.
Rule 1 charges the ideal cycle for neither, so [no protocol meets every such deadline](../deadline-misses.md#what-no-protocol-can-meet).

## Test

`tests/protocol/test_overdue_round.py`, `test_only_an_immediate_reply_takes_the_detour_of_its_request` in `tests/protocol/test_network.py`, and the three seeds in `tests/seeded/test_deadlines.py`, of which 11021299 is expected to fail.
