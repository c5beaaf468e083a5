# Closing rounds under sparse coverage

## Problem

`tests/scenarios/tiny.toml` with `min_elevation_deg = 60`, `min_pass_s = 30` and 30 versions gave 12
P4 violations without a fault, although `plan` called it feasible. A round closed a fixed time after
the last one, often in a coverage gap, so its version reached a relay about 800 s after the previous
one; 3W was 519 s. A contact plan file that ended during the job gave the same violation after its
last pass.

The checker was right. In those intervals half of the relays had contact, and a relay needed 18 s
to fetch, train, upload and fetch again. The checker is unchanged.

## Decision

`protocol/closing.py` chooses each close from the contact plan. Relays and gateways had computed the
close from `round.duration_s`; they now read it from the aggregator's replies, so no message is added.
Where some region always has a satellite in view, the close is as before and no forecast is computed.

Closing "before the gap" is not enough. If the version arrives when the pass has time for a cycle
without requests and commit, but not for a real one, the next interval is eligible and is missed.
So a close must also leave the next round either enough time or no eligible interval.

| Job | Before | After |
|---|---|---|
| The sparse scenario above | 12 violations | 0 |
| A plan exported for 900 s | 1 violation; "ends at 5,400 s", its last crosslink | 0; fails with the end of the last relay contact, 1,420 s |
| `lab.toml`, 12 versions | 2,400 contributions, 28,738 transmissions | the same, with the same close times |

## Search

`python -m tests.faults.geometries` runs fault-free jobs of 10 versions on random geometries, rates,
sensors and round settings. It found no hang. Seed 315 violated P5: the drain gave up after
`stop.max_commit_gap_s` on relays that were only waiting for a pass. It now continues, for up to 48 h,
until each such relay has had 3W of planned contact. All other violations were of P4. The table
counts jobs with a violation among those that `plan` called feasible.

| Step | Seeds | Jobs |
|---|---|---|
| First schedule, with two round trips from close to reception | 0-159 | 10 of 124 |
| One round trip; up to three receivers; version 0 is no commit; a relay skips a gateway's outdated cache | 0-159 | 7 of 124 |
| Close at the first contribution if busy relays could miss the deadline; `plan` reports tight periods | 160-359, not used for tuning | 1 of 121 |
| An acknowledged relay waits for an imminent close | 200-359 | 1 of 101 |

The changes within a row were not measured separately. The last one took the jobs with a violation
in seeds 200-359, feasible or not, from 14 to 14 and their violations from 26 to 24.

- A larger margin was a wrong guess. With two round trips the version arrived so early that another
  ideal cycle fitted the pass (seeds 34 and 78).
- One receiver was too few: the relay that the forecast counted on was training on an older version.
- Replaying the schedule as one chain of closes predicted 4 of the 7 failing jobs, with 4 false alarms
  among 117, because real closes diverge from the chain. Looking for any period of more than 0.3 W in
  which no close is safe predicted 6, with 7 false alarms. `plan` uses such periods, from W / 4. It is
  stricter if `max_staleness_versions = 0`, which wastes older work, and without handoffs, where the
  aggregator's setting forces the close (seed 81 is reported, not kept).

## What remains

- If training or an upload outlasts a pass, an interval can be eligible only because its ideal cycle
  ends milliseconds after the next rise. No commit is that fast: seed 270 is late by 7 s.
- `plan` is an estimate. Of 25 jobs that it reported as tight, 12 had no violation. It misses seed 210.
  There the relays drew slow sensors, and a download of 47 s began again after a gap, because the next
  gateway did not hold the version that the relay had in part.
- A close at the end of a pass has no reserve for a takeover.
- Rounds before a gap are shorter, and some hold one contribution. The sparse scenario ends at the
  same macro recall, 0.625.
