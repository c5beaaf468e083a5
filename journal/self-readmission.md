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

An independent test let each meeting of the star last 2 s into the next. The plan then connects all five replicas, but too briefly for a takeover, and [restarts stopped the core for good](bugs/brief-overlaps-blocked-readmission.md).
These changes were tried before the cause was traced, and none was kept:

| Change | Result for restarts of satellites 2 and 4 |
|---|---|
| A planned quorum defers a readmission only if it is still connected a tick later. | The job fails, with 14 terms abandoned. |
| Also, an election waits unless its quorum is connected a tick later. | The same |
| No component counts unless it still exists a tick later. | The job fails, with 11 of 12 terms abandoned. With meetings of 9 s, no readmission would begin at all. |

The trace showed an election in most overlaps, whose term ended the readmission's. The rule against late pre-votes did not apply, because the plan was connected at that moment.
Now elections and deferrals share one test: the quorum must stay connected for a campaign's timeout, which is four control round trips. A readmission still uses any meeting.

| 160 random jobs on the star and the rotating plan, with overlaps of 0 to 30 s | Failed jobs | Mean of the others' longest commit gap | Longest |
|---|---|---|---|
| Before | 8 | 509 s | 6,233 s |
| Two round trips, or four | 0 | 426 s | 2,756 s |

The longest gap grew by over 60 s in 5 jobs, by at most 241 s, and fell by that much in 20. The lead of a handoff was rejected as the duration: on slow crosslinks it is W, and would stop elections that succeed.

## Limited deferrals

A replica deferred to any planned quorum, and a voter to any restarted replica. The plan shows no fault, so [both could wait for good](bugs/readmission-deferred-for-good.md).
Each deferral now lasts until the awaited meeting has had time for a takeover. Without a later record, a replica ignores planned quorums after two, and a voter ignores restarted replicas after seven.

| Also considered | Result |
|---|---|
| A timeout in proportion to the time until the awaited meeting | Not built. That time is near zero at the end of a meeting. |
| A later term also resets the count | It passed the directed case, but in a trace the elections that could not be won reset the count again and again. |
| After any known restart, no term begins with the pre-votes of an earlier meeting | No difference in 100 random plans |

Of 140 random plans of three to five meetings, with two restarts or a restart and a loss, one still fails, as it did before. Of the first 40, three failed before.
In that one, a voter never meets the restarted replica, and so begins terms with the pre-votes of earlier meetings, as it does without a fault. Forbidding those would change the results of jobs without a fault, and was not tried.

### Safety

These rules only decide when a campaign begins. Its term, its votes, the adopted record and the quorums of its writes are unchanged, and their safety holds for a campaign that begins at any time.

## Measurements and cost

With meetings of 240 s in turn, a restart of the centre costs a commit gap of about 940 s, and a second restart during the readmission up to 1,450 s. The verdict reports those gaps under P4, and a lost disk's late repair under P3.
A hundred random plans of that shape, with repeated restarts, lost disks, and lost and duplicated messages, had 130 readmissions and violated no promise without a deadline.
A job without a restart sends no further message.

A replica that never meets three of the others, which never meet each other either, still cannot be readmitted. No protocol could do that safely over crosslinks: two of the unreached replicas may hold a commit with its earlier incarnation.
