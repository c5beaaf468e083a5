# What `verify` may exempt

## Problem

The promises excuse a late commit only after a partition or a third loss. Reading `verify` against them
found wider excuses, and violations that no check looked for. Each row now has a planted test.

| Passed before | Rule now |
|---|---|
| P4: any cold start, so also a quorum lost within the fault budget | Only a resume, or a cold start within 3W of a fault beyond the promises |
| P4: two crashes and a pause of one second, without a time limit | A paused or cut-off satellite counts as lost only while it is silent |
| F1: any term that was followed by one with the cause `start` | A cold start must be recorded, and the transmissions must have ended before the setting |
| F1: any delay, given any loss rate, latency or satellite fault since W before the term | The fault must lie within W of the setting, and no such cause excuses more than 3W |
| F1: a reported setting after the job's end, or a false "over no region" | Both are compared with the contacts |
| P1: a version adopted before its round closed | Violation |
| P2: one training merged under two ids | Each id needs its own training and payload |
| P5: trained work that was never sent; `crash` as a step's reason after any earlier crash | It must be sent or recorded as lost; the crash must lie in that round |
| F2: an adopted version or merged upload that no link carried | Bytes are compared for each relay, in jobs without unplanned faults or cold starts |
| F3: tags from before a move, or a version that the sensor had not adopted | Violation |

Restricting F1's fault excuse to the aggregator and its replicas was rejected: a dead candidate or
a dead satellite on the route also delays a handoff, and the record names neither.

## Calibration

32 tiny jobs of 30 versions (16 settings of loss, geometry and faults, 2 seeds each), `faults.toml`
and the independent checker's job. With a fault or loss as the cause, no handoff was more than
0.64W late, so the bound of 3W leaves room. The same jobs exposed three faults of the product:

- With a coverage gap above W, the aggregator found no successor and set with the round: 11 of 26
  handoffs at `min_elevation_deg = 40`. It now searches up to 4 hours ahead, and none is late.
- A crash between training and the first request destroyed the work without an outcome. It is now
  recorded as lost.
- At `min_elevation_deg = 60` and `min_pass_s = 30`, P4 was violated 12 times in 30
  versions, without faults, although `plan` calls it feasible. A relay could finish a cycle within its
  pass, but the round closes after the pass, and the next comes too late for 3W = 519 s. The
  aggregator would have to close before the gap, and relays and gateways assume that no round
  closes early. sparse-coverage.md has the repair.

Still taken from the run on trust: W and the training duration in `run.json`. A relay's wait is
reported but not compared with a bound. verdict-rules.md replaces the rows on P4, and adds P3 through time.

## Cost

CPU seconds of `verify_run` on a lab job of 6 versions, 5 alternating runs on 8 shared cores:

| BLAS threads | Before | After |
|---|---|---|
| Default, as in `orbitsplit verify` | 1.27 to 1.50 | 0.59 to 0.66 |
| One, as in a sweep | 0.49 to 0.63 | 0.54 to 0.80 |

The guess that a sweep pays several seconds a job was wrong: that was idle BLAS threads, which only
the command had. Reading `contacts.csv` fell to 25 ms once a decimal in an ignored column no longer
forced the slow parser, and the new checks spent the gain. Disabling the garbage collector gained
nothing. The largest parts now are F3 (0.2 s) and decoding the logs (0.14 s).
