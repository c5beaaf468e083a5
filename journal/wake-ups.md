# How often a host wakes

## Problem

A contribution of `week.toml` cost 10.6 context switches of relays, 9.3 of satellites and 4.6 of its coordinator, and 13 ms in those processes and the
sensors' hosts. Dividing the two gave 0.55 ms a switch, so removing half of them was expected to halve that time.

## Counts

One process traced every node's slots in 18 versions of `field.toml`, which include one crash of two satellites. A contribution has 2.0 slots.

| A relay's grants a contribution | Cause | Sends |
|---|---|---|
| 1.0 | Its timer, for the next version's request | Yes |
| 1.0 | The version, which starts the training | Only to its sensors |
| 1.0 | The result, and the upload's request | Yes |
| 1.0 | The upload's grant | Yes |
| 1.0 | The outcome | No |
| 1.1 | Timeouts and repeats, most of them during the crash | Half |

| The satellites' grants | Cause | Sends |
|---|---|---|
| 4.7 | Forwarding, serving relays, replication | Yes |
| 0.4 | An upload is only queued | No |
| 0.4 | The scrub of a disk | No |
| 0.2 | An announcement | No |
| 0.2 | An upload's part at the aggregator or its successor | No |
| 0.6 | Statuses, requests that wait, idle timers | No |

The standing hosts of two jobs of 14,400 s then counted their own switches, on 4 vCPUs (AMD EPYC) of a busy machine.

| Switches a contribution | Relays | Satellites | Sensors' hosts |
|---|---|---|---|
| Grants | 5.8 | 6.9 | |
| A sensors' batch, or its reply | 1.0 | | 0.9 |
| A round's result | 1.0 | | |
| A batch that arrives after its grant | 0.1 | 0.4 | |
| A blocking read of a scrub | | 0.5 | |
| A sync's completion | under 0.1 | 0.1 | |
| Commands, starts and ends | 0.5 | 0.2 | 0.1 |
| Preemptions, which are no wake-ups | 2.4 | 1.8 | 0.1 |

Half of a relay's preemptions are in the wake-up that stores its result.

**What a contribution needs.** A slot that sends is on the path of another process, and the start of a training must not wait. That leaves
4.5 grants and the result at a relay, and 4.7 grants and the scrubs at the satellites: about 11 of 16.5 wake-ups.

## Method

Two sweeps at the same time on the same cores differ by up to 2%. So a change of the hosts ran in those of odd index, and then in those of even index.
The square root of the two runs' ratios of odd to even CPU time is the gain. Unchanged relays gave ratios from 0.997 to 1.006.
These runs had `batch_size = 2`.

## Each change

| Change | Measure | New over old | Kept |
|---|---|---|---|
| A batch of small messages travels in the report and the next grant | Hosts and coordinators, in three pairs of simultaneous sweeps | 0.966, 0.975, 0.980 | Yes |
| A standing host submits a predicted round before its sensors reply, and reads the reply with the result | Relays, odd against even; 1.0 fewer wake-ups | 0.985 | Yes |
| About ten fewer calls for a grant | Relays, and satellites, likewise | 0.990, 0.990 | Yes |
| All three | Hosts and coordinators, in one pair of sweeps to 4,800 s | 0.950 | |
| The next fault times are computed when the schedule changes | Their share of a coordinator's samples | from 2.9% to under 0.1% | Yes |
| A relay handles its acknowledgement late, with its next request | Relays, odd against even | 0.972 | No |
| Bulk is sent before the report | Satellites' turns that find no batch | 1.32 against 1.23 | No |

Every kept change, and the late acknowledgement, gave the same versions, events, history rows and link rows.

**Small messages.** The coordinator used to carry only times and counts. It now passes these batches on, and still holds no protocol state. The sender writes its history and link rows first, so a report carries nothing that a direct send could not. A slot with a sync still
reports first and sends directly, and so does a host on another machine, whose sends wait for the root's acknowledgement.

**The early plan.** Only the death of the sensors' host can change a predicted plan, and that ends a standing host's job. A changed plan fails the job;
none of 33,907 changed in 866 seeded trials. The result is stored after the reply's rows, as before.

**The late acknowledgement** was a patch of 40 lines. A relay reported that it only awaited its outcome, and the gateway stated the time of the next request.
The coordinator then skipped the arrival's slot. That saves 0.13 ms, or 0.6% of a sweep. But the history lacks the acknowledgement for up to a round, which a
killed job keeps; the status counts the relay as uploading; and the coordinator has to know a rule of the protocol.

## Not built

At 0.13 ms each, all 3.5 silent grants are 4% of the hosts' time, and each kind needs its own proof of silence.

| Idea | Why not |
|---|---|
| A queued upload runs late | Its slot also completes the transfers that await a poll, and reports their losses. Only the receiver knows those. |
| An idle satellite scrubs late | That delays the detection of damage. |
| A node runs ahead to its next send | No relay can exclude a late duplicate or a satellite's fault, so it would need a rollback. |
| A result is read with its grant | The sync would then be on the clock's path, and its completion would be the wake-up. |
| One wake-up for several jobs | Two or three jobs rarely need one host at the same time. [Four in lock-step](slot-cost.md) saved 8%. |
| A coordinator that wakes once a slot | It wakes 1.7 times. The rest needs a counter that the hosts share, and so a second way to notice their deaths. |

## Wrong guesses

- A wake-up does not cost 0.55 ms. Its fixed part is 0.13 ms after a pause, and 0.09 ms soon after the last. The rest is the slot's work, which is cold wherever it runs.
- A fifth of the satellites' grants seemed to wake their host before their batch. But the next turn of the loop had the batch without a switch in between,
  probably after a new connection or the rest of a long payload.
- The calls in a grant's path had 15% of the samples, and removing a third of them was expected to save 5%.
