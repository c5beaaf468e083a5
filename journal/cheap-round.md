# A cheap round

The formula and the stages below were later replaced by a [predicted timeline](field-rounds.md). The three appends remain.

## Problem

Relays and their sensors' hosts took 27% of a sweep's CPU, about 12 ms a round, although they compute no tensor. The same
code takes a tenth of that in one warm process. Each wake-up finds cold caches, so the cost follows the wake-ups, and the
bytes and the distinct code that each touches. A relay and its sensors' host woke five times a round for each other alone.

The history limits any batching of those exchanges. A relay logs a gradient only after the sensor has logged its activations,
and the sensor logs the gradient's use only after that, so a kill at any point leaves two logs that agree. A batch writes
one log ahead of the other, and a kill in between leaves a false violation of F3, in whichever order they are written.

## The first attempt

Commit de03537 batched only where hosts fail together, on the guess that such a job replays from a checkpoint. The cell predicted
the remaining gradients and handed them out at once, and the unchanged trainer then had to send exactly those, so a round took two
exchanges.

The guess missed the cold start, which keeps the logs as the kill left them. Two small sweeps were killed 12 times each, and continued
with cold starts. In 3 of the 7 jobs that were judged, sensors had applied 21 gradients that no relay had logged. The independent
checker rejected those jobs, and `verify` could only call F3 `partial`. That was too much for a gain of 1% to 5%, so it was reverted.

A cell's hold also cost a wake-up of its own. Until a job's first fault, a sensor that never moves is certain to take every step,
so the hold can be the round's end. Four versions of the lab's fleet then took 9,542 wake-ups of nodes instead of 10,338. That was kept.

## Decision: a conditional row, and one commit point

No order of two unconditional appends is safe, so the relay's first row is conditional.

1. The relay computes the round's times, and logs `GradientsScheduled`: at these times it sends a gradient to those that accept.
2. The sensors' group takes all steps or none, and logs them with `ScheduleAccepted` in one frame. This commits the round.
3. After the reply, the relay logs its ordinary `GradientsSent` rows.

A reader drops both new rows. Where the third append is missing, it expands the schedule for the sensors that accepted. The
gradients' times and base version still come from the relay's log and the steps from the sensors', so F3 compares two writers.

| Alternative | Why not |
|---|---|
| One append, in the sensors' log, with both sides' rows | The relay's history would be written by another process, and F3 would compare a log with itself. A round with a visiting sensor spans two logs. |
| Recovery completes or retracts the rows | A killed job's history would be wrong until it resumes, and `verify` reads it before that. |
| Recognise acceptance by the first `StepSent`, without a row of its own | A refused schedule falls back to single messages, with the same tags at other times. A power loss could then make a reader invent early gradients. |
| Compact rows for the sensors' 90 steps and adoptions | Not built. By the profile, creating and encoding them is 0.3% of the sweep, and every reader would expand them again. |

- **A visiting sensor costs a second exchange.** It may have a later version and refuse, which changes every other sensor's times.
  So the one group that can refuse commits first. If several can, all first answer a probe that logs nothing. A round of the sweep has
  1.2 replies instead of over 5; with a probe for every visitor it had 1.3.
- **Sensors of different speeds** are scheduled too, by cohort. Losses, duty cycles, batteries, a timeout, a move or a fault
  before the round's end, and a refusal take the general path.
- **A group that dies before its reply** may have logged the round, so the relay keeps the schedule's times and leaves that group out
  of its plan. The history then shows gradients for steps that no contribution holds, as it does after a relay's crash.

## Evidence

| Check | Result |
|---|---|
| Both paths on 567 seeds with faults, kills, unequal sensors, timeouts and injected refusals (`test_round_schedule.py`) | The same histories, link logs, events and versions |
| `lab.toml` and `faults.toml`, 4 versions with `batch_size = 2`, in one process and in all, against ec8dc43 | The same history, link log and manifests |
| The logs after every append (`test_log_order.py`) | They agree |
| `interrupted_rounds.py`, 12 jobs: 72 real kills of a relay, the sensors' hosts or the whole job, half before the second append and half before the third, with 24 cold starts | No finding of `verify` or the independent checker |
| `kills.py` on the tiny fleet: 307 SIGKILLs, 176 SIGSTOPs, 4 cold starts. `sweep_kills.py`: 16 signals. | No failure |

The three campaigns passed again with the deferred reads and the ordered commits. Random kills seldom fall between the appends, so
the new campaign stops one side first. Without the reader's expansion, its first job fails with the first attempt's violation of F3.

A later run of the 567 seeds found one difference. An idle sensor logs its moves when its round expires, and a scheduled round had no expiry, so a
kill of the whole job lost a move that the general path had logged. The test now also compares the logged moves at each commit, and 8 of its 36 seeds fail without the fix.
With it, all 567 pass.

## Each change

The scheduled round alone (3629764 against its parent), on the whole sweep and 32 vCPUs of a busy host, alternately:

| | Wall, s | User and kernel, us a clip | Steal, us a clip |
|---|---|---|---|
| Before | 75.7, 68.8, 69.6 | 159.0, 157.6, 161.7 | 24, 16, 17 |
| After | 59.1, 82.0, 66.0 | 149.7, 157.9, 158.2 | 3, 43, 9 |

The wall times follow the steal time. The CPU time's medians differ by 0.7% and its means by 2.6%, which those runs cannot separate from the noise.

A machine's speed drifts by a third, so the other runs give the CPU time of the relays and the sensors' hosts over the workers' in the
same run. They are 16 of the sweep's jobs on 8 vCPUs, alternately with the commit before, under a sampling profiler.

| Change | Before | After | Also |
|---|---|---|---|
| The scheduled round (3629764) | 0.567, 0.567 | 0.465, 0.465 | Context switches a round: 23 to 16. The sensors' hosts halve. |
| The worker packs the payload (a1201a6), and attachments are mapped without NumPy (cfd84d2) | 0.473, 0.485 | 0.419, 0.428 | The workers do the packing now, which flatters the ratio by up to 1%. |
| Peers' frames are read only when needed (15ac49b) | 0.441, 0.441 | 0.416, 0.441 | Satellites: 0.334, 0.339 to 0.308, 0.332. Switches of both fall by 22%. The second run after it fell in a slow period. |
| A group: no hash of a version in each relay, no work for an idle cell, one encoding of a contribution, one append fewer, ordered commits (9260b62 to 643c2b5) | 0.417, 0.409, 0.408 | 0.389, 0.366, 0.378 | By the profile, the hash is half of it. |
| Unpacking into the final buffer, and no ranking of a single gateway (9003e07) | | | Not timed. Each removes work. |

With the other changes of the same period, to slots and to a job's start, on the same machine:

| | Relays and sensors' hosts, ms a round | Over the workers | Context switches a round | Wall, s |
|---|---|---|---|---|
| ec8dc43 | 8.5, 8.2, 7.5 | 0.579, 0.580, 0.532 | 23 to 24 | 68.9, 67.1, 62.5 |
| 80e12bf | 6.0, 5.8, 5.3 | 0.404, 0.406, 0.390 | 14 | 62.2, 59.9, 54.9 |

That is 30% less, where the goal was two thirds less, or 4 ms. The last ratios are above the group's. The profile shows the creation of the
relays' disk files taking seven times as long in a run there, with the same code; the cause was not found.

## What remains

A relay wakes about ten times a round. These times are from 8 jobs on a loaded machine, and include the probe's own 40 us or so.

| Wake-up | A round | us each |
|---|---|---|
| A version arrives, and the round is scheduled | 1 | 1,050 |
| The sensors' reply | 1.2 | 270 |
| The worker's result is written | 1 | 580 |
| The result's slot, which asks for an upload | 1 | 500 |
| The upload | 1 | 600 |
| The outcome | 1 | 390 |
| The request for the next version | 1.2 | 320 |
| A job's start, and its commands | 0.2 and 0.8 | 2,400 and 280 |
| Connections and syncs | 1.6 | 135 |

A slot that only sends a request costs 320 us in about 45 distinct functions, and no line of the relays has over 5% of their time.
Much less needs fewer slots, which is a change of the protocol.

## Not built, and wrong guesses

- **The worker sends the payload both plain and packed.** Warm, packing takes 50 us and unpacking 13, so sending only the packed
  form and unpacking it once is cheaper than copying half as much again through the dispatcher.
- **The payload stays packed up to the gateway.** The profile puts the gain at 0.4% of the sweep, and the unpacking would move to a satellite, in series.
- **The plan goes to the pool before the sensors reply,** and the reply is read with the result. That saves one wake-up, about 0.4% of the
  sweep, but a refusal would give two plans one key.
- **A hold at the schedule's end for unequal sensors** saves them a slot. It was dropped, because the two paths then have different slots, and
  the seeded trials draw their faults by slot, so the differential test could no longer compare them.
- The earlier count that most batches share their grant's wake-up (slot-cost.md) did not hold for relays: of their 3.2 batches a round, 2.3 woke them alone.
- The first profile, on a loaded machine, put the payload's `pwrite` first, at 8% of the relays. On an idle one it is 2%.
