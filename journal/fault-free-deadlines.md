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

## What remains

- A transfer that spans two passes needs a second request and header, and the cycle counts one (839).
- A request's reply crosses the slow downlink, and the cycle charges the round trip at the uplink's rate (361, by 0.9 s).
  Charging both directions would have cleared nothing by itself, so the checker is unchanged.
- With `max_staleness_versions = 0`, a relay that finishes stale work in a gap cannot train again before its refusal (860).
  It could refuse the work itself, but an outcome would then have two sources, also after a rolled-back disk.
- A download is one message, so a later version cannot preempt it (seeded 2100994).
- A gateway that missed an announcement in a planned partition searches only after its query's timeout (876).

Geometries whose crosslinks never join, or whose first cycle needs more than `stop.max_commit_gap_s`, fail at that limit
without a violation. They are not refused: the limit is the user's, and the promises hold. Only a plan without five
linked satellites at the start is refused.

## Result

| Seeds | Refused | Failed without a violation | Violate P4 |
|---|---|---|---|
| 2,000 to 2,499 | 5 | 0 | 8 |
| 3,000 to 3,499, after a relay also used the last 3 s of a pass (which cleared 2170 and 2430) | 3 | 2 | 5 |

The target of none is missed. Of the last five, 3013, 3188, 3271 and 3470 have uplinks on which a contribution of 2.5 kB
takes 80 s, and 3462 has partitioned crosslinks. Their causes were not traced further.
