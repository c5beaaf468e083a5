# P4 without faults

## Problem

After a coverage gap, some interval of 3W just fits an ideal cycle, so rule 2 leaves no slack: every second that the
protocol adds is a violation in some geometry. In seeds 500 to 999 of `tests.faults.geometries`, 9 jobs violated P4.
Most had uplinks of 0.25 kbit/s, on which a request takes 3 s.

## Causes and changes

They were measured in groups, so the geometries name the case that showed each cause, not each change's own gain.

| Cause | Change | Geometry |
|---|---|---|
| A relay asked for an upload's second part early. The request preempted the first part, which then missed the end of the pass and was lost whole. | One grant covers a part and a tail. | 759 |
| The outcome of a resumed upload went to its assembler, which had set. | It returns through the gateway of the last part. | 552 |
| A stale relay waited for a tick's write, then asked for the version. | An empty round writes at once, and the gateway serves the prefetch of every stale relay. | 495, 303 |
| The staleness query took longer than the upload. | A short upload on an idle link skips it. The grant carries 8 bytes of the digest. | 528 |
| A download was to resume after a gap, but the next gateway had only a later version. | The forecast restarts a download at the next close. | 210 |
| Without `round.handoff`, the round closed at the handoff, whatever followed. | It closes at the last safe time before it. | 623 |
| On slow crosslinks the outcome went to a gateway that had set, and the relay's timeout was 2,171 s. | The relay asks at its request timeout, and uploads again only after the long one. | The handoff cases |
| `verify` excused a late handoff for a planned partition only at the instant of setting. | W/2 before it counts, as an injected partition does. | 1096 |

The two handoff cases without faults, with FedAdam and 12 versions, where the refusal is at 12 kbit/s:

| kbit/s | Jobs that violate, before | After |
|---|---|---|
| 70 | Not run | 0 of 2 |
| 50 | 1 of 2 | 0 of 2 |
| 35 | Not run | 0 of 2 |
| 25 | 2 of 2, with commit gaps of up to 3,965 s | 2 of 2: late handoffs, and rule 4 by 62 s |

At 25 kbit/s the round with FedAdam's state takes 347 s of a 468 s pass on one link, and commits keep that link busy.

## A second pass

Each row names the geometries (under 10,000) and seeded trials that passed after it. Rows of one group were run together.

| Group | Cause | Change | Cleared |
|---|---|---|---|
| 1 | An upload over two passes paid for two requests, two grants and a margin, and an early request preempted its part. | Where all relays together cannot fill a satellite's uplink, a relay needs no grant and sizes its part to end with the pass. | 361, 839, 3271, 3470, and 6 of 11 seeds |
| 2 | A term was announced once, and a satellite without a route within W never heard of it. | The aggregator tells it at a tick once it has a route. | 3013, 3462 |
| 2 | The end of a download was estimated without its header, so the gateway sent it twice. | The estimate includes the header. | None by itself |
| 3 | During a commit's write, a gateway began the old version's download. | The reply says that the commit is due. | 2100994 |
| 3 | Without a scheduled close, a gateway took a version as current for a round trip and a tick. | The aggregator sends it any commit in that time. | 4022075, 4024655 |
| 3 | A close left just enough of a pass for one fetch, and a lossy link lost it. | The close prefers time for two. | 4035112, 4036573, 4042650, 4062276, 4064164 |
| 4 | Lossy links still needed grants. | They no longer do. A lost message then hits another transfer, so some of these passed by chance. | 4001241, 4015594, 4024707, 4037588, 4055220 |
| 5 | A download stopped 2 s before the end of its pass. | An uncontended one fills the pass. | 4048947 |
| 6 | Without `round.handoff`, a relay delayed its prefetch until a close that was only a guess. | It asks at once. | 2048705 |

Wrong guess: 2100994 seemed to need a download that a later version preempts. It needed only to wait 2 s more.

Rejected: sending the whole rest of every transfer, now that a link delivers the bytes that had crossed. The relay's request to
the next gateway leaves before it learns how many did, so that gateway would send or take the wrong range. This was not measured.

## What remains

- On crosslinks that take tens of seconds for a write, a resumed upload goes through its assembler and commits a few
  seconds late (2106213, 4003813, 4067967), and a version reaches a gateway behind the replicas' copies (4013154).
- With `max_staleness_versions = 0`, a relay that finishes stale work in a gap cannot train again before its refusal (860).
  It could refuse the work itself, but an outcome would then have two sources, also after a rolled-back disk.
- A lossy link can lose more than the mean that the cycle allows (2071026).
- A transfer fits its pass by under a second in the cycle, and not in the protocol (876, 2113926, 3188, 4039760). These were
  not all traced.
- At 25 kbit/s, a commit is always due before a handoff can start, so one term lasted 3,239 s. The refusal stays at 12 kbit/s,
  because no higher bound was shown to hold for every protocol.

Geometries whose crosslinks never join, or whose first cycle needs more than `stop.max_commit_gap_s`, fail at that limit
without a violation. They are not refused: the limit is the user's, and the promises hold. Only a plan without five
linked satellites at the start is refused.

## Result

| Seeds | Refused | Failed without a violation | Violate P4 |
|---|---|---|---|
| 2,000 to 2,499 | 5 | 0 | 8 |
| 3,000 to 3,499, after a relay also used the last 3 s of a pass (which cleared 2170 and 2430) | 3 | 2 | 5 |
| 5,000 to 5,499, after the second pass | 6 | 3 | 2 |

The target of none is missed. 5124 and 5169 allow no staleness and train for longer than W, like 860.

5093 violated P5 in that run: the drain counted a relay's contacts in a planned partition, and gave its work up as lost.
It is clean now that the drain does not count them. The other 499 were not run again after that change.
