# The deadlines that carriers missed

## Problem

One to two percent of new seeds with carriers missed P4 or F2. Twenty such seeds, and those that a new campaign found, were traced message by message.
Two of the twenty no longer missed.

## Causes that a rule removed

| Cause | Seeds | Rule |
|---|---|---|
| A satellite that reaches a split core kept each submitted bundle until its outcome. For part of a payload that took four statuses, so a buffer of 1.2 payloads was full for a whole pass. | 3647004026, 3797004019, 3648000015, 3649000005 | A full buffer evicts a bundle a tick after its submission, if the plan keeps the core in reach that long. The relay still has the payload. |
| The reply to a failed attempt's nonce discarded the held version, although the later one was a pass away. | 3147004038 | The relay keeps that version, with its old confirmation time, until it has another. |
| A carrier restarted and lost a query. The relay repeated it only after W. | 3148000041 | A restarted carrier tells the relays in view. |
| A lost query cost a poll of backoff, rounded up to a step, and a second loss twice that. | 3297002039, 3240000113 | The first loss since a carrier's last reply is repeated at once. |
| A status arrived before its version, so a relay trained on a base at the staleness limit. | 3147002001, 3149000014 | Such a relay waits up to W/2 for the version that the status names. The second seed still misses F2, by 35 s. |

The first two rules were tried together on their five seeds, and the others were added at once. No rule has a campaign of its own.
Seeds 3648000020 and 3797004052 pass too, probably only because their timing changed.

## A second pass

The untraced seeds and the misses of a running campaign were traced in the same way. Each rule was tried on its own seeds, and then in the campaign.

| Cause | Seeds | Rule |
|---|---|---|
| Relays finished a superseded download, and the new version no longer fitted the pass. | 3647002008, 3797002003, 3649001176, 3799001093, 3649500182 | The carrier replaces one prefetch, if the new version fits the pass now but not afterwards. |
| A relay that had completed a download waited two ticks for that download's timeout before it requested the next. | 3549000088 | Completion ends the timeout. |
| A carrier sent the whole latest version to a relay that had 74% or 89% of an earlier one. | 3047000039, 3649500133 | It sends the rest first, if that is under half and both fit. |
| Idle relays queued behind prefetches on a shared downlink. | 3649500008 | Idle relays go first. |
| A relay that full buffers had deferred skipped carriers with space, because they arrived later than the full one. | 3299000067, 3299000081, 3270000006 | Without crosslinks, its deadline once admits as many passes as its region needs. |
| Concurrent uploads were forwarded interleaved, so a station's pass completed none. | 3020000045 | Bundles go payload by payload. |
| A link's duplicate overtook the partial sum that held it, so the core discarded the sum. | 3270000325 | Sums go first. |

| Rejected | Result |
|---|---|
| Replace every running download (d07f7e00) | An idle relay's first pass after a gap is also its deadline under rule 5, and the replacement missed it (3370000034). |
| Replace one download of any relay (281998f9), or of a region with half of the relays (611c832c) | The same: 3520010215, 3870000403, 3020000415. Only 3649000068 needs it. |
| The wider deadline with crosslinks too (281998f9) | 9 of 411 seeds missed, at least four through this rule. A carrier with a crosslink empties its buffer during a pass, so waiting for it is far better than a later pass. |
| The wider deadline for the rest of a partly stored payload | Seed 3000001939 missed. The rest now takes the earliest pass. |
| Twelve or unlimited stale attempts in one turn, against starvation at a staleness limit of 1 | One of four seeds passed. Few relays can be fresh at all, so priority only changes which are left out. |
| End the search for a lost version's outcome without the former holders that are out of reach (3510000103) | Not built. If they only are out of reach, merged work would be reported as superseded. |

## Causes that remain

| Cause | Seeds | What a fix needs |
|---|---|---|
| Idle relays finish a superseded download. | 3649000068 | Rules 4 and 5 conflict there. |
| Moved sensors need a later version or status, which is a pass away. | 3520010027, 3520010421 | Sensors that accept an unconfirmed version |
| The first pass that meets rule 5 arrives just after the one that rule 2 assumes. | 3370000305 | Relays that know the round's deadline |
| Uploads that are forwarded as they arrive share a slow station link, so all end late. | 3120010312 | A short queue, and a lasting order of payloads |
| The carriers of the next passes have no volume left, or a region queues for buffers of one payload. | 3020010518, 3270010333 | Bookings for a whole region |
| A fault slows a station's link until statuses take much of it. | 3120010314, 3270010518 | Statuses that yield to a version |
| A later carrier's buffer is full. | 3147002020 | Bookings along the whole route |
| An outage ends 6 s before the deadline, during a backoff. | 3399000032 | More polls of a silent link |
| The staleness limit is 1. | 3000003220, 3620010214 | Rounds that wait for a carried relay |
| Lost satellites or failed crosslinks [split the core's ring](split-core.md#two-losses-in-a-ring). | 3797001006, 3620000506, 3660000006 | Other crosslinks |

## Wrong guesses

| Guess | Result |
|---|---|
| Small buffers miss because a grant books only its first buffer. | True of one seed. In four, the first buffer itself was full of bundles that the core already had. |
| Seeds 3297004006 and 3147002006 need a better route around a failed contact. | No route existed. The verdict was wrong. |
| Spire at 1,000 km misses because its plan has no quorum. | [Mostly not](bugs/passing-satellites-became-replicas.md). |

## Measurements

The same new seeds ran before and after, in `tests.seeded`. None violated P1, P2, P3, P5 or F3.

| Seeds | Count | With a miss: before, after |
|---|---|---|
| Every profile, from 3049, 3149, 3299, 3399, 3549, 3649 and 3799 million on | 300 | 3, 3 |
| The next seeds of those ranges | 350 | 6, 5 |
| Split cores with buffers of 1.2 payloads | 161 | 4, 2 |

Any change moves every later event of a trial, so a few seeds begin to miss as others stop. These counts are too small to prove a lower rate.
The evidence for each rule is its trace.

The second pass ran these new seeds, in equal shares from 3020, 3120, 3270, 3370, 3520, 3620, 3770 and 3870 million on, judged by `verify` alone.
None of the 3,982 violated P1, P2, P3, P5 or F3. The goal was 20,000; a seed takes 4.7 CPU seconds.

| Commit | Seeds | With a finding | Remark |
|---|---|---|---|
| 3301e0bb | 647 | 12 | Before the second pass. |
| 281998f9 | 411 | 9 | With the rejected wider deadline |
| f812c08e | 485 | 8 | |
| 611c832c | 462 | 11 | From here on, F2 also reports a relay that the stop leaves in no version. |
| 283ddb47, 6ec61d0a | 1,765, 212 | 28, 4 | The final protocol |

P4 was missed by 11 of the first 647, and by 10 of the last 1,977. A script classified the last 32 findings by their refusals, deferrals and ring cuts, and the other eight were traced.

| Cause | Count |
|---|---|
| F2: the relay's work was stale at least twice | 20 |
| F2 or rule 5: full buffers deferred it at least twice | 2, 1 |
| Failed crosslinks split the ring | 1 |
| Rule 5: a station's pass had no volume left (3020010518, 3120000531) | 2 |
| Rule 5: late by 0.1 s on a link of 0.34 kbit/s (3770000625), or by 34 s after a lost reply and a failed contact (3620000577) | 2 |
| Rule 2 (3120010545, 3770000541, 3620000633) | 3 |
| Rule 4: a slowed station link (3270010518) | 1 |

All three misses of rule 2 are shorter than the tick for which a late round awaits more bundles. Ending that wait once every relay has contributed was not tried.

## No slack in an overdue round

[These rules](bugs/carried-uploads-spent-their-slack.md) fixed seeds 3370000305 and 3147002020. They do not lower the rate of violations in new seeds measurably.
Of the 300 from 3131000000, ce4b07bf violated F2 in 4 and P4 in 1; with the rules, 6 and 2, and `checker/` alone reported a third. All but one of those seeds have a staleness limit of 1 or buffers of one or two payloads,
where any change of the times draws other victims. Of 150 split seeds from 3631000000, one and two violated F2. The lab's fleet with two stations has the same 9,736 merges in a day.

| Also tried | Result |
|---|---|
| A late round closes at once only if half of the relays had contact in the interval's first W | It repaired none of the three seeds that the early close had changed for the worse, and changed the random kills of 3000000018 so that a relay was in no version. Removed. |
| A carrier queues only the next step's bundles on a link, and sends first the payload of which most has left | It fixed 3120010312, in which three uploads share a slow station link and all end late. But 3147002001, with a staleness limit of 1, then starved a relay, so it is not in the code. It should follow a rule by which rounds wait for a relay that is always stale. |

## Lost replies and late receipts

[A repeated status](bugs/outage-lost-a-status-reply.md) and [an ignored receipt](bugs/late-receipt-replaced-a-better-route.md) each fixed the job that showed the miss.
Of 206 new seeds, in equal shares from 3061, 3161, 3561 and 3661 million on, the same one missed rule 5 before and after (3061000050, which has kills and was not traced). That is too few to show a rate.
After the change, `checker/` agreed with `verify`'s [exact routes](verdict-allowances.md#routes-without-a-grid) on all of them.

## A seed whose kills were drawn again

3564000018 violates F2 from e66b66e6 on: relay-0's first merge is in version 31, one after the stop, in a job with about 280 crashes and 28 cold starts.
That commit and its parent have the same events and client rows until 2,829.5 s, when a satellite queries its peers 8.5 s earlier after a cold start, probably because of that commit's shorter timeout for a lost candidate. All later kills have other victims.
With 14 other seeds for the trial's generator of kills, the same scenario violated F2 three times before that commit and twice with it. So nothing was reverted, and the seed is an expected failure in `tests/protocol/test_carriers.py`.

## Further seeds that were traced

| Seed | Cause | State |
|---|---|---|
| 3577000367 (rule 5, no fault) | [The first receipt never arrived](bugs/lost-receipt-postponed-the-query.md). | Fixed |
| 3077000420 (rule 5, no fault) | Thirteen relays queue for four buffers of 1.6 payloads. Carriers defer the upload nine times. | Expected failure |
| 3061000050 (rule 5) | Three carriers with such buffers defer it. On a link of 0.34 kbit/s, its last two parts then miss their departure. | Expected failure |
| 3500000017 (F2) | The staleness limit is 1, and the job has 27 cold starts. Each result of two relays is refused or lost to a crash. | Expected failure |
| 3240000101 | It has no violation any more. | |
| 3577000002 (a failed job) | Lost disks have destroyed a version. A relay with an old disk asks for an outcome, whose search needs replies from all former holders within one term, and the split core never reaches them all. The drain waits for that relay until the plan's file ends. | Open. The seed passes since the readmission's rules changed its timing. |

Seed 3564000018 passes again since these changes, probably because its kills were drawn again. Its cause is not fixed, and 3500000017 is the expected failure for it.

| Seed | Cause | At ce4b07bf |
|---|---|---|
| 3777000259 (rule 4) | A relay finishes a superseded download, as in 3649000068. [`verify` passed it](bugs/failed-contacts-counted-as-sharers.md). | Not run |
| 3777000059 (rule 5) | A payload takes 195 s of an uplink budget that four or five relays share. One relay gets no upload in either pass that U uses. Why was not traced. `verify` passed it too. | Not run |
| 3577000224 (P3) | Lost disks leave version 23 only on a satellite that has no crosslink for 800 s. The repair follows its next crosslink by 1 s, and does not use its pass over a station. | Not run |
| 3777000412 (a failed job) | Lost disks have destroyed six versions, among them 22 and 24. A relay with an old disk gets no outcome for its work on version 22, so the drain never ends, as in 3577000002. | No violation; its kills are random. |
| 3677000238 (rule 2, F1) | All four crosslinks between the replicas of a ring fail for an hour, as in 3620000506. | The same miss |
| 3677000455 (a late takeover) | Two replicas crash, and failed crosslinks isolate a third, so no quorum is connected. No promise is violated. | The same takeover |
