# The deadlines that are still missed

[Overdue rounds](overdue-rounds.md) has the latest campaign. Its rules fixed 11021299, 19007830, 19009637, 19010079 and geometry 190436, which are open below.

## The final protocol

Of the 20,000 trials from 19,000,000, three miss P4 and five violate F1. Release 8374605 has two misses of P4 there, with a `verify` that excuses more.
The fixes below were chosen from these seeds' earlier failures, which biases the count. These causes were read from the event logs, and no change confirmed them.

| Case | Promise | Cause |
|---|---|---|
| 19002624, 19006652, 19011723, 19006977 | F1 | The quorum reconnects 2 to 12 s before the setting. |
| 19009637 | F1 | A replica restarts 16 s after an outage of four satellites ends, and the takeover takes another 103 s. Why was not traced. |
| 19009211 | Rule 2 | Two replicas are cut off for 300 s, and a third restarts, so no quorum exists. |
| 19010079 | Rule 2 | See below. |
| 19007830 | Rule 4 | The gateway returns from an outage 4.5 s before it sets. |
| Geometry 190436 | Rule 4 | At 0.5 kbit/s, replies interrupt the downloads in passes of under a minute. The release misses it too. |

Of the 500 geometries from 190,000, six are refused. Two more, 190212 and 190383, have 5% and 2% coverage and fail at `stop.max_commit_gap_s` without a violation, as in the release. Five fail there in all.

## The last misses that were traced

These are the seven of the 22,000 trials from 19,000,000, 1,019,000,000 and 2,019,000,000, and four older cases. Each fixed cause was confirmed by its change.

| Case | Cause | State |
|---|---|---|
| 19019534, 19003802 (rule 4) | [A pause dropped a transfer silently](bugs/stopped-gateway-drops-transfers-silently.md). | Fixed |
| 19008724 | [Distant replicas counted as near](bugs/distant-replicas-count-as-near.md). | Fixed |
| 19000255, 11021299 (rule 1) | [A slowed uplink withheld its segments](bugs/slowed-uplink-withholds-segments.md). | Fixed |
| 2019000786 | [A link test outlasted the resignation](bugs/link-test-outlasts-the-resignation.md). | Fixed |
| Geometry 1000100303 | [Prefetch requests preempted the upload](bugs/prefetch-requests-preempt-an-overdue-upload.md). | Fixed |
| 19007135 | [The verdict was false](bugs/false-p4-after-a-moved-sensors-crash.md). | Fixed |
| 19010079 | A gateway returns from a pause, and the fetch ends 2.2 s late. In the next pass a prefetch request delays the upload's rest, and the commit is 0.35 s late. It passes without that request, but a stale upload needs it, as in geometries 7306 and 20294. | Open |
| `aggregator_fault_after_gap` | The upload ends 0.1 s after the ideal one. The aggregator is slowed to 1% half a second into the commit, with 5.8 s left. The takeover and its commit take 15 s. | Open, not attempted |
| Geometry 10790 | No miss of P4, which exempts the partition. The replicas would have to follow the passes between groups of satellites. | Open, not attempted |

With those fixes, 2 of 2,000 new trials have a violation: 1,200 from 22,000,000, 500 from 22,002,000 and 300 from 2,022,000,000. Both have it without the fixes too.
Seed 22000732 violates F1 after two crashes. In 2022000053 (rule 4), later versions restart the downloads twice, and the gateway is then slowed.
None of 118 geometries from 1,000,220,000 has one.

## The campaign before those

At afd570e, after [the changes below](#changes-after-that-campaign), **28 of about 135,000 seeds** miss a deadline: 22 of rule 2 and 6 of rule 4.
That is 1 in 4,800, as at 972395e, so the changes did not lower the total measurably. The checker has also become stricter since.
None violates P1, P2, P3, P5, F1, F2, F3 or rules 1 and 3, where the earlier rate predicts 6 or 7 misses.

The seeds are the first 4,000 to 10,053 from each multiple of 20,000 between 13,000,000 and 13,420,000. The campaign ended with its budget, short
of 300,000. Nine of its 22 logs were collected before their last seeds had ended, and count to the last 500.
Each miss was read with `python -m tests.seeded.explain`. The causes are model-labelled, and none was confirmed by a change. Seeds are of rule 2 unless marked.
The three marked ‡ pass with the protocol of 603c7df, before the changes. Whether that is chance or a cost of one of them was not determined.

| Cause | Seeds |
|---|---|
| The aggregator is slowed while it holds the only upload or the new version. | 13204628, 13280209, 13282768, 13306548, 13122359 (rule 4) |
| The aggregator is paused or cut off within 2 s of the upload's last byte or of the commit. | 13161065, 13321370, 13120018 (rule 4) |
| A slowed gateway's links carry less than their rate of what the cycle needs: control messages, an earlier version, or bytes that are sent again. | 13064855 ‡, 13105379, 13163649, 13164724, 13245093, 13385907, 13362615 (rule 4) |
| A gateway returns from a fault, and the fetch through it starts too late for the pass. | 13245164, 13261801, 13400693, 13002014 (rule 4), 13324198 (rule 4) |
| A gateway that was cut off during a change of term forwards the upload to itself. The aggregator is then cut off, and the gateway crashes. | 13040510 |
| A later version replaces a download 6 s before its end, and the gateway is then slowed. | 13381120 (rule 4) |
| After the takeover from a slow aggregator, the version takes 15 s to its gateway. | 13245866 ‡ |
| The first aggregator crashes before any relay has version 0, and all sensors crash before the takeover. | 13143929 |
| A rotation moves the aggregator away from the gateway 2 s before the upload. | 13025839 |
| On a link of 0.34 kbit/s, a stale upload delays the fetch by 30 s. | 13143371 ‡ |
| On such a link, an upload that spans two passes takes 1.5 s more than its allowance. | 13182331 |
| A restarted relay waits 3 s for its last outcome and the version. | 13402904 |

Of 1,034 geometries from 40,000, 10 are refused as input and 1 misses a deadline. In 40079, six relays share a budget. The gateway books whole
uploads in turn at the budget's rate, although each link has an eighth of it, so the two relays with the longest passes start 6 and 32 s late.

The seeds never lower a satellite's shared budget, so they do not reach the gateway's code for a full one. In a separate run of 1,010 seeds from 14,000,000,
both budgets were set to the rate of the fastest ground link. One missed rule 2, and passes with the usual budgets: in 14000009 the upload waits 4 s for
its grant and misses the pass. None violated anything else. That variation is not in the repository.

## Earlier campaign

At 972395e, after [ground-deadlines.md](ground-deadlines.md), **47 of about 224,000 seeds** miss a deadline, or 1 in 4,800 against 1 in 1,200
before. The seeds are the first 5,000 to 13,301 from each multiple of 20,000 between 10,000,000 and 10,420,000. A seed takes 0.8 s of
a core, and the campaign ended with its budget, short of 300,000. None violates P1, P2, P5, F2 or F3.

| P3 | F1 | P4, rule 1 | Rule 2 | Rule 3 | Rule 4 | Takeover |
|---|---|---|---|---|---|---|
| 3 | 4 | 4 | 31 | 0 | 5 | 0 |

So the target of no miss of P3, F1 or rule 1 was not met. Each miss was read with `python -m tests.seeded.explain`, and the causes are
model-labelled. Only those marked † were confirmed by a change that removes the miss. Seeds are of rule 2 unless marked.

| Cause | Seeds |
|---|---|
| † A relay without a live sensor sends boot queries. Each one's write postpones the aggregator's tick, so no lost archive holder is replaced. | 10042746, 10068346 (P3) |
| All three holders are lost or cut off. The search for a copy reaches the one that returns 735 s later. | 10291631 (P3) |
| † The aggregator alternates its offers between two successors that have restarted without the record. | 10400894, 10325585 (F1) |
| Messages are dropped until 12 s before the aggregator sets. | 10043457 (F1) |
| With two neighbours down, the aggregator changes its successor, and offers 6.5 s after it has set. | 10388107 (F1) |
| The aggregator is slowed while it holds the only upload or the new version. The takeover, and any second upload, take longer than the slack. | 10142728, 10183066, 10221019, 10388094, 10045779, 10051187 (rule 1), 10051158 (rule 4) |
| A satellite that has been slow for some time is still the aggregator, a replica or on the route. The commit takes longer than at the planned rate. | 10112908, 10180718, 10184780, 10241985, 10423348, 10026548 (rule 1) |
| A slowed gateway's links carry less than their rate of what the cycle needs: control messages, an earlier version, or bytes that are sent again. | 10041821, 10150154, 10328558, 10428327 (rule 4) |
| A gateway returns from a fault, and needs 3 to 11 s to find the aggregator and get the version. | 10144259, 10146134, 10222488, 10270208 (rule 4), 10401964 (rule 4) |
| † A gateway that was the aggregator before its pause trusts its own outdated reply. | 10180779 |
| With two satellites down, a new version takes 8 s to reach its gateway. | 10005808 (rule 4) |
| The aggregator and its successor crash 7 s after an upload, before a copy has crossed. | 10120014 |
| A handoff falls on the upload's last seconds. | 10000479, 10021113, 10268918 |
| On a link of 0.34 kbit/s, a stale upload or the download of an earlier version delays the fetch by 13 to 22 s. | 10004040, 10029666, 10223352 |
| The first election delays version 0 by 7 or 14 s. | 10069152, 10200086 |
| A restarted relay waits for its last outcome, or for the write of its boot query, after its fetch. | 10040768, 10045968 |
| A ground link loses frames, for which rule 1 has no allowance. | 10161685, 10222665 (rule 1) |
| On a lossy link, the upload takes 0.7 s more than its allowance. | 10310111 |
| A partition cuts a gateway off, and the cycle does not fit what is left after the exemption. | 10107602, 10364797 |

Of 1,012 geometries from 20,000, 13 are refused as input, 2 stop at `stop.max_commit_gap_s` without a violation, and 4 miss a deadline.

| Geometry | Late by | Cause |
|---|---|---|
| 20017 | 5 s | Three relays share a budget, and the one whose cycle is the ideal one asks last. |
| 20294 | A pass | A stale upload of 20 s delays the fetch. |
| 20658 | 0.4 s | A long round closes 3 s after its first upload. |
| 20519 (F1) | 8.5 s | A planned partition begins seconds after the offer, so the successor gets no quorum, and a replica takes over. An earlier start was over W/2 away. |
| 10145, from the earlier campaign | 0.9 s | The upload takes 1.5 s to the aggregator and the write 4 s, against 4 s for both. |

## After the three changes marked †

6 of 25,990 seeds miss a deadline: the first 4,948 to 5,420 from each multiple of 20,000 between 11,000,000 and 11,080,000. None is of P3 or F1.

| Cause | Seeds |
|---|---|
| The aggregator is slowed while it holds the only upload or the new version. | 11002603 (rule 1), 11062415 (rule 4) |
| The upload goes to a slowed gateway, and is sent again. | 11000138, 11021299 (rule 1) |
| The aggregator and its successor crash 15 s after an upload, part of which is sent again. | 11085273 |
| On a lossy link, an upload that spans two passes takes 2.6 s more than its allowance. | 11023263 |

## Changes after that campaign

Three of the seeds no longer missed once the changes marked † had shifted their timelines, so they were traced at 972395e, and their fixes have directed tests.
On the lab's fleet, with one sensor a relay, 20 versions take the same 4,689 slots, 46,108 link rows and 1,854 MB before and after, and have the same digest.

| Cause | Change | Evidence |
|---|---|---|
| The only holder had been cut off, so its timeout had grown eightfold, as for a busy link. | The longer timeout needs the reply to a probe. | 10291631 (P3), by a directed test only |
| A handoff probed two lost successors again, 9 s each, once their suspicion had expired. | A former suspect counts as silent until it replies. | 10388107 (F1), by a directed test only. Its first successor was also wrongly found slow, which remains possible. |
| A handoff could precede a planned partition by at most W/2. | No limit but the 3W in which a successor is chosen | Geometry 20519 (F1) |
| A commit waited 1 to 3 s for the write of a boot query or for a change of replicas. | It supersedes a write without a version or a sum, and ends a change itself. A replica gets its blobs although a write without blobs is outstanding. | `test_batteries.py` (rule 1), geometries 20658 and 116 |
| Replicas stayed where the first aggregator had been, four hops from the current one. | With gaps in coverage and fast crosslinks, each term moves a quorum to its nearest satellites. | Geometry 10145 |
| Missing bytes went again to the slow gateway that already had them. | They go to the gateway that reported them. | 11000138 |
| Bulk crossed a satellite that was known to be slow. | It is announced, and bulk is routed around it. | Directed tests only |
| A relay finished a stale upload of 20 s before it asked for the version. | It asks first if full rounds would have made the upload stale. | Geometry 20294 |

Wrong guesses:

- Acknowledging every archive query added four link rows to the lab's job, so only a source that has timed out is probed.
- Asking first whenever an upload *could* be stale cost geometry 7306 2.3 s: with rotations, every upload could be.
- Choosing the nearest replicas by index replaced others that were as near, and slowed geometry 116's next handoff by 2 s. Current replicas now win ties.

These were read and not fixed:

| Seed | Why it remains |
|---|---|
| 10043457 (F1) | Messages are dropped until 12 s before the aggregator sets, and the pending write's blobs need 25 s on one link. It no longer misses, but its kind can. |
| 10026548 (rule 1) | The aggregator's links run at a tenth of their rate, and the commit is 0.07 s late. Its queues drain within a control round trip, so nothing counts as slow. |
| 11021299 (rule 1) | Still 40 s late. The gateway is slowed during the upload, a lossy link of 1.8 kbit/s repeats about 9 s of frames, for which rule 1 has no allowance, and the second gateway's query takes 6 s. |
| Geometry 20017 | 4 s late. The upload misses its pass by the 1.5 s of its grant, and at the next pass two other relays have booked the budget. Sending without a grant would meet this deadline, but could cost a granted upload its pass. |
| One slow and two lost replicas | 3 of 48 directed jobs on a ring miss rule 2 and F1, and one of them P3, all with the slow satellite at 0.1 kbit/s. None of the 24 at 1 kbit/s does. The only quorum needs its vote, and one record takes most of a minute on its links. Tolerating three such faults takes seven replicas, and so more bytes in every write. |

Three geometries stop at `stop.max_commit_gap_s`, which is 6 h, without a violation:

| Geometry | Why no version commits |
|---|---|
| 20378 | Its only relay has no pass in that time. |
| 20311 | The only pass lasts 60 s, and an upload needs 80 s. |
| 10790 | The crosslinks form six groups of four, which join only briefly. The four remaining passes are by satellites outside the quorum's group, which exempts P4. A protocol that moved all replicas to the group of the next pass might commit; this one moves only the successor. |

## What no protocol can meet

Each argument is for the worst timing of its kind. It does not show that each seed above was impossible, and the checkers excuse none.

- **A returning gateway.** The cycle starts its fetch when the gateway returns. A gateway that was down before the commit has none of the
  version, and its first byte takes at least a slot more over a crosslink. Let the rest of the pass equal the cycle, and a gap of 3W follow.
- **Loss under rule 1.** The cycle is charged no loss, and a lost frame takes link time in any protocol. Let the sensors return one cycle
  before the deadline, and lose more link time than the cycle's round trips and write could save.

A slowed aggregator is no such case in general. A protocol that commits on several satellites at once might meet those deadlines. One with
a single aggregator cannot, because the cycle leaves no time to notice the slowdown.

## A commit that supersedes a write

An independent reading of 14f4e42 found no unsafe schedule: the superseding record keeps both replica sets, and replies wait for its quorum. It left two points.

- No test fails if that commit drops `old_members`, and so skips the joint quorum. `_write_record` should assert it, with a mutation to match.
- `has_restarted` is checked on `record.members`, but during a readmission the restarted incarnation is in `old_members`. So a commit superseded a
  readmission in 5 of 10 seeded cases, which delays it by a bulk transfer. [Both are fixed](bugs/superseding-commit.md).

## Seeds that moved

A seed with kills draws them by slot, so any change of the protocol moves them. Three misses are now pinned by scheduled faults on their seeds' fleets, without losses.

| Seed | Cause |
|---|---|
| 19007830 | The gateway returns from an outage 4.5 s before it sets. |
| 46020091 | A change of the replicas from 1 to 5 to 2 to 6 is under way when 4, 5 and 6 are cut off, so no joint quorum exists. `replicas_changed` is logged only when a change completes. The same outage 0.5 s later stalls as long, and is exempt. |
| 19009211 | The same, with two cut off and a third restarting. It is exempt if the next logged set happens to be the one that was under way. |

The last two are therefore false violations, in both checkers. Logging a change at its start would remove them; that was not built.
The checkers seemed to disagree on 46020091 only because one starts the first gap at 0 s and the other at 2 s.

| Seed | Finding |
|---|---|
| 4045020231 | F1: a partition ends 2.5 s before the setting, the known cause of 19002624. |
| 4045020148 | P4 and F2: each sleep costs the whole `round.step_timeout_s`. It is pinned. |
| 4500002156 | The same cause, but only `checker/` reports F2. `verify` starts attempts on a grid of W/16, which here misses a wake by 2 s. |

## A comparison with 15c6c52e

The 10,000 seeds from 52,000,000 ran at bc9ceea3 with `--checker`. The first 6,192 to finish, all below 52,006,203, also ran at 15c6c52e, and the `verify` of bc9ceea3 judged their P4 and F1.

| | Trials | P4 | F1 |
|---|---|---|---|
| bc9ceea3 | 10,000 | 1 | 3 |
| bc9ceea3, the seeds that both ran | 6,192 | 0 | 2 |
| 15c6c52e | 6,192 | 0, and 29 `partial` | 2 |

Such small counts show no difference. The checker is the same, but its evidence is not: format 4 has no availability log, so a commit gap without a real training is `partial`.
Each of those 29 trials has faults of sensors. The release's own `verify` passes 28, and reports 52005720 for rule 1, by 0.04 s.

| Seed | Promise | From the event log |
|---|---|---|
| 52001151 | F1 | A partition ends 11 s before the setting, and a replica restarts 3 s later. |
| 52003170 | F1 | With three satellites paused, the term begins 3.5 s before its setting. |
| 52009190 | F1 | The aggregator is cut off until 3 s before it sets. |
| 52009830 | Rules 2 and 3 | The aggregator and a replica are paused for 3W, and nobody takes over until they return. Why was not traced. |
| 52000664 | F2 | A relay restarts twice, once with an old disk, and a tenth of all messages is dropped. Only `verify` reports it, because it lets the two turns run during an exemption. |

That is the checkers' only disagreement. `checker/` does not judge F1's times.

## The general rules against format 5

A first campaign of 450 carrier seeds had 6 with a violation in format 5's release, and 11 with the general rules. An independent one used 450 other seeds, of which 100 are split.

| Protocol | `verify` | Seeds that miss P4 or F2 | Seeds with two outcomes of a payload |
|---|---|---|---|
| Format 5 | Format 5 | 12 | Not reported |
| Format 5 | Format 6 | The same 12 | 4 |
| Format 6 | Format 6 | 13, of which 9 are among those | 0 |

So the stricter checks added no miss, and the rules changed which seeds miss, but hardly how many. Nine of the 13 stop before F2's bound with a relay in no version.
Without the immediate close of an overdue late round, the four new misses pass and one repaired seed fails again. But any change of timing repairs seeds that were selected for failing:
removing the status before a departure also repaired three of them. So no rule was undone. That close is the first candidate for a campaign on unselected seeds.
