# Admission at a gateway

## Problem

On `burst.toml`, 200 relays share satellites that take 128 kbit/s each, so about 85 contributions
fit into a version. Thirty relays in one region have 24 kbit/s up and 32 kbit/s down, and alone hear
four species. A satellite is in view for minutes, so a gateway cannot keep a queue for long. And a
relay that trains and then waits for its turn uploads stale work.

## Decision

Three rules, all in `protocol/gateway.py`:

1. **Longest unserved first.** The request carries the time of the relay's last acknowledgement, so
   the order survives handoffs and crashes with no shared state.
2. **Whole transfers, booked at most half a tick ahead.** A relay that asks later but has waited
   longer still goes first. A transfer books the shared budget at the satellite's rate and runs at
   the relay's own, so a slow relay does not block the link. What does not fit the pass resumes at
   the next gateway.
3. **Just in time.** A gateway holds downloads back while the uploads that it expects would take
   longer than one training plus four ticks. The relay waits before it trains, on a later version.

## Each rule by itself

`burst.toml`, 60 versions, seeds 1 to 3; each cell is the range over the seeds. The two mixed rows
use `admission.factory` with `orbitsplit.protocol.policies:FirstCome` or `:LongestUnserved`.
Staleness and recalls are means over the last ten versions.

| Order | Just in time | Longest wait (versions) | Slow / other inclusions | Uploads accepted | Mean staleness | Macro recall | Exclusive species' recall |
|---|---|---|---|---|---|---|---|
| First come | no | 39-48 | 2.12-2.17 | 98% | 1.59-1.68 | 0.588-0.594 | 0.89-0.96 |
| First come | yes | 12 | 1.42-1.44 | 100% | 1.00-1.06 | 0.580-0.601 | 0.86-0.96 |
| Longest unserved | no | 4 | 1.10-1.12 | 100% | 2.14-2.19 | 0.575-0.596 | 0.89-0.95 |
| Longest unserved | yes | 5 | 1.09-1.12 | 100% | 0.94-0.98 | 0.574-0.591 | 0.86-0.96 |
| Ample links | | 1 | 1.00 | 100% | 0 | 0.577-0.591 | 0.87-0.96 |

The order gives the fairness, and training just in time halves the staleness. It costs one version
of the longest wait and about 1% of the contributions (84.4 a version against 85.2, seed 1).

## Wrong guesses

- **That first come starves the slow region.** It favours it. On seed 1 the slow region's relays were
  in 45.5 of 60 versions on average, the middle region's in 31.3, and the eastern region's in 8.4,
  some of them in 3. The slow region is the westernmost, and these satellites move eastward, which
  would let it ask first at each pass; we did not move the regions to confirm that. So the same
  relays do always lose, but geography picks them, and the exclusive species are not at risk.
- **That staleness would show in the final recall.** Under the default strategy every row ends within
  the seeds' spread of ample links. It shows in speed: on seed 1, macro recall first reached 0.54 at
  version 9 with both rules, at 12 and 20 with only just-in-time or only the order, and at 15 with
  neither. Seeds 2 and 3 of the mixed rows agree (6 and 10 with just-in-time, 15 and 14 without).

## Not built

Sharing the budget evenly among all waiting relays. With 200 relays at 128 kbit/s, a 216 KB upload
would need 45 minutes, and none would finish within a pass. This was rejected by arithmetic alone.
