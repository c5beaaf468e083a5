# Overdue rounds on a connected constellation

## Problem

[Earlier campaigns](deadline-misses.md) missed a deadline once in about 4,800 seeds. At that rate, showing that a change halves it takes over 100,000 trials, so special cases were added
for single seeds without a measurable effect. About 1,800 `scheduled` and `fault_free` trials with long gaps in coverage had only 3 misses.

## Trials without slack

`tests/seeded/tight_scenarios.py` has four kinds, by `seed % 4`, in which a deadline allows only the ideal cycle. The causes were read from the 39 misses of the 1,000 seeds from 5,070,000,000.

```sh
python -m tests.seeded --first-seed 5080000000 --seeds 1600
```

Those 1,600 seeds had not been run before. Both columns were judged by this release's `verify`. No trial violated anything but P4.

| Kind, 400 seeds each | Protocol of ce4b07bf | With the rules below |
|---|---|---|
| All sensors are down for over 3W | 26 | 2 |
| The same, and a satellite's fault | 34 | 11 |
| No fault, and a transfer takes 0.2W to W | 7 | 6 |
| Gateways return with 0 to 12 s to spare | 12 | 8 |
| All | 79 | 27, of which 23 are among the 79 |

That is a third, and the goal was a quarter. The last two kinds did not improve significantly. Two of the six misses without a fault were then traced and fixed, so the table precedes that change.
After it, 7 of 600 other seeds without a fault miss, against 15. They are every fourth from 5,085,000,002, and those 7 were not read.
Of 650 ordinary seeds with `--checker`, from 63,000,000, 2,063,000,000 and 4,063,000,000, none has a violation or a disagreement. Seed 62000066 missed F1 during the work and did not before: a rotation's commit on slow crosslinks outlasted the pass after a replica was paused. [That is fixed](bugs/failed-offer-began-a-commit.md).
The rate of the ordinary seeds was not compared, for the reason above. These trials weight the causes differently, so the third does not carry over to them.

## The rules

They were added in two groups, and measured together. The first 1,000 seeds had 39 misses before, and 15 after the first group. The second cleared 5 of those.

| Rule | Bug | Seeds that showed it |
|---|---|---|
| An overdue training waits for no optional sensor. | [Moved and slow sensors](bugs/overdue-training-waits-for-optional-sensors.md) | About half of the 39 |
| An urgent upload waits for no single gateway, query or other upload. | [Urgent uploads](bugs/urgent-upload-spends-slack.md) | About 7 |
| Nor for a poll. | [Polls](bugs/overdue-upload-waits-for-a-poll.md) | None: their fleets are too small to be polled |
| A heartbeat names the next one, and the timeout follows from that. | [The failure timeout](bugs/failure-timeout-outlasts-the-deadline.md) | None, but two pinned cases |
| An unfinished download's version follows its relay. | [Restarted downloads](bugs/later-version-restarts-a-download.md) | 2 of the 4 without a fault |
| A gateway without an aggregator asks with its search. | [Returning gateways](bugs/returning-gateway-gets-its-version-late.md) | 6, of which 1 was cleared |

They replace no earlier special case, and add about 190 lines. Each earlier one is pinned by a seed of another cause, and none was removed on trial.
`field.toml` has the same versions after 1,200 s, in 18.5 s and 19.0 s of CPU time before and after, in one run each. That was one seed: 10 of `week.toml`'s 40 jobs had other digests at 1,200 s after these and that period's other changes.

## Wrong guesses

- Every satellite forwarded each misdirected version query, and each search carried one. That cleared no more of the pinned seeds than the present rule, and changed the fault-free `field.toml`: 1,798 merges for 1,799.
- A restarted relay sent its upload before its boot query. That delayed the adoption of a version, so both now go together.
- Splitting an urgent upload caused a new miss (5070000149), until one upload had priority.
- The short timeout first ignored the configured delay of late messages. With half of all messages W/2 late, seven jobs commit 3.4 versions in 1,000 s with or without that allowance, against 3.8 before. Whether that is noise was not determined.

## What remains

| Cause | Seeds | Why |
|---|---|---|
| A gateway returns with under about 2 s to spare. | 8089839, 5070000519, 5070000707 | Asking takes a round trip to the aggregator, where the cycle allows one slot each way. If the last hop repeated the whole version until the gateway returned, only a slot would be left, which [no protocol can save](deadline-misses.md#what-no-protocol-can-meet). That costs a version's bytes every second of a fault, and was not built. |
| The aggregator is slowed during the upload or the commit. | `aggregator_is_slowed`, `aggregator_fault_after_gap`, 5070000225 | The deadline leaves only the time of a write, and a takeover needs that too. A protocol that commits on several satellites at once might meet it. |
| On links of about 20 bytes a second, requests, headers and outcomes exceed the cycle's 256 bytes. | 1007100221, 5070000786, 5080000838 | Shorter messages would help. They would change every job's bytes, and were not tried. |
| A relay finishes the download of a version that is already stale. | 5080001194 | Not attempted |
| Two slow satellites split a ring of five. | `test_slow_link_limits.py` | At 300 bit/s a commit's bytes need about 640 s of the 5,400 s allowed, so it was not shown to be impossible. Four takeovers follow without a commit. Not attempted. |

`run` now warns, as `plan` does, if two losses could split every quorum. It examines only the first hour.
