# Seasons, idle drain and solar charging

## Problem

Every sensor held its clips from time 0, so a long job repeated memorised clips. A battery only paid for rounds. Both had to change without
leaving the [scheduled round](cheap-round.md), in which a relay computes a round's timeline without an exchange for each step.

## Clips

| Question | Options | Choice |
|---|---|---|
| Which clips a full sensor keeps | A reservoir sample, or the latest | The latest. The held clips are then one range of the sensor's arrivals, so any process finds them by bisection, and a round's plan needs only its time. A sensor that has a clip never loses its last one. |
| What a season generates | New clips at a rate for each species, or times for the partition's clips | Times. Every skew setting keeps its meaning, and a job without seasons has the same clips. |
| Evidence for `verify` | The relay's word, or the sensor's | The sensor logs the range that it holds when it accepts a round, and `verify` compares that with `arrivals.safetensors`. No record shows the clips of each batch. |
| Ordering 25.6 million arrivals | `lexsort` by sensor and time, or one sort of a combined key | One key. With `lexsort`, tenfold.toml took 1.32 times the plain job's CPU for two versions. |

## Batteries

| Question | Options | Choice |
|---|---|---|
| Integrating the sun | Continuously, or in fixed periods | Periods of 300 s. The sensor, its relay, the coordinator and `verify` advance from different times, and must get the same charge. |
| A sensor that cannot pay for a round | Write off its remaining charge, or keep it | Keep it. Writing it off would lose up to one round's energy at every dusk. |
| A round's cost for a sensor with a panel | The worst case, or the mean | The mean. What a round costs beyond the charge is a debt that the panel repays. |
| The sun's position | pvlib, or NOAA's equations | The equations, which need neither pandas nor SciPy. Against pvlib 0.16.2, the zenith differs by at most 0.006 degrees and a day's energy by 0.03%. |

## Cost

CPU seconds on four cores of a shared machine. The seasons have 128 clips for each sensor, of which it keeps 32. The batteries have 5 mW of drain and 100 mW panels.

| Job | Plain | Seasons | Batteries | Both |
|---|---|---|---|---|
| The lab's fleet, 8 versions, two alternating runs | 58.4, 56.2 | 54.6, 57.9 | 59.1, 59.6 | 59.9, 58.3 |
| tenfold.toml, 2 versions, one run | 122.6 | | | 156.5 |

With batteries that never run out, the digest is the plain job's.

## Campaigns

The first 200 seeds from 4,500,001,000 had three failures of the harness: its contact plan ended during a night, or it went on after the stop. The profile now has a polar day for plan files.
Two more missed P4, by 1.1 s (a commit after an upload, with a handoff) and by 2.2 s (a slow sensor); these were not fixed. Then 400 seeds from 4,500,002,000 had no violation.
`checker/` disagreed on one, with a duty cycle and a step timeout. It judges neither arrivals nor discharges.

Ten of the 1,000 seeds from 4,577,000,000 miss P4. The table gives their last three digits.

| Seeds | Cause | At ce4b07bf |
|---|---|---|
| 988, 985, 428 | The only sensor falls asleep during a step, and the relay waits for `round.step_timeout_s` = 60 s. | 988 has the same miss. |
| 188 | The relay invites the first usable sensor, and faster ones follow within 5 s. The commit is 0.01 s late. | The same miss |
| 000, 283 | The only relay with a cycle crashes, and loses its result. | No miss, with other random kills |
| 288, 896 | The relay trains 13 to 18 s late after an outage of its sensors. | Not run |
| 099 | Two satellites are paused just after the close. | Not run |
| 088 | A false violation: a sensor that cannot pay is logged as depleted only when it is invited, and counts as usable until then. | Not run |

## Cost when the features are off

`cProfile` ran three versions of the plain lab job in one process, which took 32.2 CPU-s under the profiler. Calls into the modules for arrivals, batteries, solar charge, local tensors,
robust merges and privacy took 5 ms together, nearly all of it in `battery_reports.py`. That omits the tests of a setting in their callers. The region metrics cannot be turned off.
