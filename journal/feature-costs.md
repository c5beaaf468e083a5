# What each feature of a scenario costs

## Problem

The fast paths were measured only on the clean benchmark. No feature should cost over 1.3 times the plain job, beyond its own arithmetic.

## Method

`benchmarks/feature_benchmark.py` ran `lab.toml` on the lab's data for 1,400 simulated seconds, in 312 processes on four cores of a busy machine, with
verification and the report. `benchmarks/features.toml` has the settings; `tle` used 76 real element sets instead. Each figure is one run's CPU time over the
median plain job's, which was 34.6 s through the command line and 36.6 s through the Python API.

The plain job itself varied by a tenth. About half of its time is fixed, so a long job's excess can be twice that shown.

| Feature | Contributions | Command line | Python API |
|---|---|---|---|
| `unequal_sensors` | 600 | 0.96 | 1.06 |
| `stragglers` | 561 | 1.11 | 1.25 |
| `step_timeout` | 600 | 0.95 | 1.01 |
| `loss` | 600 | 1.09 | 1.00 |
| `high_loss` | 600 | 1.05 | 1.16 |
| `duplicates` | 600 | 0.95 | 0.99 |
| `late_messages` | 600 | 1.05 | 1.00 |
| `hourly_wakes` | 600 | 0.97 | 0.94 |
| `daily_wakes` | 459 | 0.86 | 0.83 |
| `batteries` | 600 | 0.99 | 1.04 |
| `mobility` | 600 | 1.04 | 0.99 |
| `contact_failures` | 596 | 1.09 | 1.00 |
| `short_slot` | 600 | 1.01 | 1.04 |
| `quantization` | 600 | 0.98 | 1.02 |
| `codec` | 600 | 1.16 | 1.07 |
| `strategy` | 600 | 0.95 | 0.92 |
| `policies` | 600 | 1.05 | 1.05 |
| `commit_buffer` | 1,772 | 2.19 | 1.97 |
| `commit_all` | 800 | 1.13 | 1.22 |
| `rotation` | 790 | 1.14 | 1.11 |
| `local_epochs` | 600 | 1.03 | 1.00 |
| `payloads` | 600 | 1.02 | 0.94 |
| `tensorboard` | 600 | 1.05 | 0.84 |
| `no_lookahead` | 600 | 1.11 | 1.02 |
| `no_shared_memory` | 600 | 1.18 | 0.96 |
| `satellite_crashes` | 600 | 1.00 | 0.87 |
| `old_disks` | 601 | 1.13 | 1.01 |
| `relay_crashes` | 601 | 1.02 | 1.01 |
| `triggered_relay_crashes` | 600 | 1.33 before its fix, 1.12 after | 0.95 after |
| `outage` | 560 | 0.96 | 0.95 |
| `partition` | 600 | 1.20 | 0.96 |
| `pause` | 600 | 1.10 | 0.93 |
| `forced_moves` | 600 | 2.52 before its fix, 1.34 after | 1.14 after |
| `balloons` | 539 | 0.95 | 0.88 |
| `tle` | 439 | 0.92 | 0.72 |

`commit_buffer` trains three times as many contributions, and commits 30 versions instead of two.

## Fixes

The [predicted round](field-rounds.md) and the [prompt relays](control-traffic.md) came before this table. It then showed two more.

- **Forced moves.** Every host applies every forced move, and each took 35 us in NumPy for one random value. A fault's values are now drawn together, which leaves 8 us.
  After the runs above, hosts of satellites alone stopped applying them, which are a quarter of the hosts. Applying them only on demand, by region, was not built.
- **An armed trigger.** A crash of one relay that awaited its trigger stopped every cell from running ahead. The horizon now names the relays that it limits.

## What remains

A triggered fault that can hit any relay, or a sensor, still stops all cells while it is armed. If that is nearly always, as in the
row above, it costs what that row did before its fix. Its victims would have to be drawn when it is armed.

## The later features

The same method, for 2,400 simulated seconds on one core, through the command line only. The plain job took 43.5, 43.5 and 44.3 CPU seconds for 1,000 contributions. The metrics by region cannot be turned off, so they are part of it.

| Feature | Over the plain job |
|---|---|
| `solar` | 1.12 |
| `seasons` | 1.03 |
| `local_head` | 0.98 |
| `privacy` | 1.10 |
| `median`, `trimmed_mean`, `krum` | 1.34, 1.40, 1.38 |
| `ground_core` | 0.77, for 495 contributions |
| `split_core`, for 14,400 s | 1.9, for 2,081 contributions |

The robust merges miss the goal, and their own arithmetic is only about 0.04 of that. Five replicas store each round's 43 MB of payloads. In a profile of the median, half of the excess was in the kernel, for new pages and copies, a fifth in Python and an eighth in CRC-32.
A replica reads every blob of its record again at each write. Leaving the payloads to the scrub would save about 0.06, but a corrupt copy would then count towards a quorum for W instead of a tick, so that check stays.
