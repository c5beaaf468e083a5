# A satellite core in a split constellation

## Problem

A satellite aggregator needed a path of open crosslinks from each relay's gateway. With crosslinks only within planes, 89 of the
lab's 200 relays were in none of 20 versions. With Spire's orbits and a range of 1,000 km, the job failed after version 2.

## Decision

Such a job uses the carriers of the [ground core](carriers.md), and the same classes. A satellite that the plan connects to the
core does what a station does there (`custody/sink.py`). The replica, election and archive rules are unchanged, so safety does not
depend on anything below.

| Question | Option | Assessment |
|---|---|---|
| When? | Every job uses carriers | Connected jobs would get other histories, and statuses that they do not need. |
| | A setting | A user would have to know that the constellation is split. |
| | The plan decides at the start (`contacts/splits.py`) | Chosen. A connected job pays for 32 samples of its first block. |
| Where is the core? | Where the last status says | A route takes hours, and the status is as old. The core has moved by then. |
| | It follows the passes, across groups | A handoff between groups needs a quorum in both at once. |
| | A group of five that the plan fixes (`contacts/core_schedule.py`) | Chosen. Every node computes the same route tables without a message. |

The aggregator only prefers the schedule's hosts. After a fault it can be elsewhere, and it is then a sink itself.

## The group

No five of Spire's satellites stay together, so the group has to drift.

| Range | Largest set that stays connected | Share of 72 h with a quorum | With all five | Changes |
|---|---|---|---|---|
| 1,000 km | 2 to 3 | 0.76, with a longest gap of 285 min | 0.25 | 30 |
| 1,500 km | Not measured | 0.64 | 0.28 | 34 |
| 2,000 km | 3 to 5 for a day, 2 for three | 1.0 | 0.93 | 24 |
| 3,000 km | 5 to 7 for a day | 1.0 | 1.0 | 12 |

The choice is greedy, so a longer range can give a worse schedule, as at 1,500 km. A round closes before a planned gap in the quorum.

## Wrong guesses

| Guess | Result |
|---|---|
| The group that lasts longest is best. | It had only three members connected at first, so one loss stopped it (seed 3547000073). A group that is whole now goes first. At 2,000 km that costs 24 changes instead of 9. |
| Carriers' fields are free in a connected job. | [One empty field changed its history](bugs/empty-entries-changed-connected-jobs.md). |

## Measurements

The lab's fleet with light training, one run each. [The manual](../docs/reference/ground.md#split-constellations) has the times.

| Constellation | Relays in none of 20 versions: before, after | Merges |
|---|---|---|
| Rings | 89, 37. All are merged by version 43. | 1,045 |
| Rings, 2 stations | Refused, 0 | 3,755 |
| Spire at 2,000 km | 40, 0 | 892 |
| Spire at 1,000 km | Failed, 0 | 738 |

The last job misses P4 142 times and F1 twice. The gaps in its quorum were the first guess. Most misses came from [the choice of replicas](bugs/passing-satellites-became-replicas.md).

## Two losses in a ring

In seed 3649500172, two replicas of a ring of ten crash for 1,800 s. They separate one survivor from the other two, and the next term begins 12 s after their return.
The verdict exempts that partition; the campaign's stricter rule on takeovers reports it.

No choice of replicas or quorums avoids this. A usable quorum lies in an arc of the ring, and any two quorums intersect. Take a minimal such arc:
every other one contains one of its two ends, so the loss of those two satellites leaves no quorum. Only crosslinks between planes, or consensus through carriers, would help.
