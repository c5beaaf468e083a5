# Readmitting a replica that every quorum needs

## Problem

[One restart stopped a split core](bugs/one-restart-stopped-a-split-core.md) whose replicas meet only around one satellite. That is no rare geometry.
Of 36 Walker constellations with short crosslinks, 20 were split and had a quorum at some time. In 13 of those, some replica was in every quorum of the next 15 to 20 hours. In all 20, each replica either was dispensable or met three of the others.

## Options

| Option | Assessment |
|---|---|
| Refuse such a geometry, or choose only groups that need no single member | Not built. It would refuse up to 13 of the 20, which run well without a fault. |
| Let a replica with an intact disk keep its vote | Unsafe. It cannot tell that disk from an old one, and the pair that it meets next may lack its last commit with the other pair. |
| A cold start by the coordinator | Nodes may learn of a fault only through silence, and a cold start exempts the deadlines. |
| The replica asks three others for their state, as in Viewstamped Replication | A vote of its earlier incarnation may still be in flight, so every reply would need a vector of incarnations. |
| The replica takes a term in which it has no vote | Chosen: `consensus/readmission.py`. A proposer needs no vote, and a quorum's replies need not be simultaneous. So the election's and the joint record's rules give its safety, with no new message. |

It starts only when a pre-vote shows that there is no aggregator, and the plan lets it meet a quorum before any three others meet.

## What failed

The first version started whenever no quorum was connected. A restarted outer replica, which meets only two others, then took terms that it could never finish. Each ended the centre's term, and 3 of 14 pairs of restarts stalled for good.

## Late pre-votes

The first tests had meetings of 2W only. With shorter ones, [pre-votes from an earlier meeting](bugs/late-pre-votes-ended-each-readmission.md) let an outer replica end the readmission's term.
Heartbeats from the centre would not help, because a replica that was out of reach has timed out before the first arrives. A nonce in each pre-vote would change the size of messages, and so every job's results. Neither was built.
The chosen rule applies only after a restart, and only while the plan is partitioned. These are the longest commit gaps for six restart times each, with W = 120 s:

| Meetings | Before | After |
|---|---|---|
| 30 s | 358 to 2,304 s | 358 s |
| 60 s | 227 to 1,254 s | 227 to 248 s |
| 120 s | 252 to 4,188 s, and one failed job | 252 to 346 s |

## Restarts of the outer replicas

If [one replica of each pair restarts](bugs/two-restarts-stopped-a-split-core.md), neither meets three others, and the three that still vote never meet at one time.
So a replica with a vote takes the same kind of term for them, and its change names every later incarnation that it has heard of. No message was added.
At first it did so whenever it met a quorum, and [five such terms ended each other](bugs/competing-readmissions-stopped-a-split-core.md). It now yields to a restarted replica that meets a quorum itself.

## Brief overlaps

This is still open. An independent test let each meeting of the star last 2 s into the next. The plan then connects all five replicas, but too briefly for a takeover.
Restarts of satellites 2 and 4 stop the core for good, with 10 readmission terms begun and all abandoned. So does a restart of the centre alone, at 3 of 7 tried times. With overlaps of 5 s and 12 s, all 6 tried jobs finished.
What ends those terms was not traced. These changes were tried, and none was kept:

| Change | Result for satellites 2 and 4 |
|---|---|
| A planned quorum defers a readmission only if it is still connected a tick later. | The job fails, with 14 terms abandoned. |
| Also, an election waits unless its quorum is connected a tick later. | The same |
| No component counts unless it still exists a tick later. | The job fails, with 11 of 12 terms abandoned. With meetings of 9 s, no readmission would begin at all. |

A change like the last had let the test's own job finish, which differs in its workload. `test_core_survives_restarts_if_its_meetings_overlap_briefly` has both cases.

## Measurements and cost

With meetings of 240 s in turn, a restart of the centre costs a commit gap of about 940 s, and a second restart during the readmission up to 1,450 s. The verdict reports those gaps under P4, and a lost disk's late repair under P3.
A hundred random plans of that shape, with repeated restarts, lost disks, and lost and duplicated messages, had 130 readmissions and violated no promise without a deadline.
A job without a restart sends no further message.

A replica that never meets three of the others, which never meet each other either, still cannot be readmitted. No protocol could do that safely over crosslinks: two of the unreached replicas may hold a commit with its earlier incarnation.
