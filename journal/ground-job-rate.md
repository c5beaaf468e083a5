# The rate of a single ground job, and of `plan --simulate-s`

## Problem

A ground job should train at least 70% as many clips a second as `lab.toml`. Single jobs had reached 49 to 66%, on four cores. `plan --simulate-s` should size a constellation in seconds.

## Where a ground job's time goes

Slots were counted in the dry run, and CPU time by process in real jobs.

| | `lab.toml` | Walker, 6 stations | Spire, 2 stations |
|---|---|---|---|
| Slots for each contribution | 1.8 | 3.0 | 5.1 |
| Contributions in a version | 200 | about 96 | about 37 |
| CPU seconds before the first slot | 0.3 | 2.9 | 2.7 |

**Wrong guess:** that the core's heartbeats are the worst cost. Slots with nothing but a tick, a heartbeat or its replies are 15% of Spire's. A longer tick would also slow every takeover, so it was not built.

**The start** computes 39 hours of the plan, for the staleness limit and the forecast. SGP4 was half of that: each station propagated the same six hours, the relays and the crosslinks the same two,
and a plan without crosslinks searched for them too. `Orbits.sample_positions_km` now keeps the samples. Every contact of the first 40 hours is unchanged.

| CPU seconds to build the world, one run each | Before | After |
|---|---|---|
| Walker, 6 stations | 2.85 | 1.64 |
| The same with rings | 2.91 | 1.86 |
| Spire, 2 stations | 2.67 | 2.12 |
| 40 satellites as clients, whose forecast also no longer samples three days of their permanent links | 1.48 | 0.87 |

## Result

Jobs of about 5,000 contributions, with their start and without verification, alternately on three cores of a loaded machine:

| Job | Clips a second | Of `lab.toml` in the same round |
|---|---|---|
| `lab.toml` | 36,300, 32,300, 35,800 | |
| Walker, 6 stations | 29,100, 25,900, 28,600 | 80%, 80%, 80% |
| The same with rings | 31,900, 27,900, 30,700 | 88%, 86%, 86% |
| Spire, 2 stations | 22,200, 21,000 | **61%, 65%** |

Most of the difference from the earlier figures is the core count, not this change: Walker had 84% on three cores before it, in one shorter pair. With more cores the ratios will fall, because the slots are serial.

Spire misses. For the same clips it commits, replicates and evaluates five times as many versions, and its workers idle while few relays train, so it uses 2.3 of three cores.
Training ahead of the clock, as a cluster's job does, would overlap the two. It was not tried: its dry run needs a core of its own.

## The simulated plan

It is the speculator's dry run with another observer, so its figures equal a job's. A second, coarser model would be faster, but the forecast of `plan` already is one, and ignores contention.

A day of the lab's fleet takes 47 CPU seconds with six stations, and 72 with crosslinks: 2.6 and 2.0 ms for each contribution. The profile is flat. The sensors' predicted steps take about 30%, the hashes of payloads 5%,
the garbage collector 4% and the strategy 3%. The orbits' cache and rarer collections were applied. Replacing a relay's training by its planned duration would save the 30%, but moves, sleeps and losses change that duration, so the figures would no longer be exact.

## A second look

The profiles of seeds and of the simulated plan were sampled again. Both are still flat: no function has over 5% of the time.

| Part | Share of a seed | Share of a simulated day |
|---|---|---|
| The core's ticks: heartbeats, writes and their routes | About 35% | About 5% |
| The verdict | 11 to 13% | |
| The sensors' steps | About 4% | About 28% |
| A drifting core's schedule | 10% of a split seed | |

Only the schedule had avoidable work. It scored equal candidates repeatedly, and tested membership with `numpy.isin`.
Fifteen periods of Spire at 1,000 km now take 0.23, 0.21 and 0.19 CPU seconds instead of 0.44, 0.48 and 0.45, with the same groups.
A tick's messages are also dispatched first. Whole seeds gained less than the noise of a shared machine, about 5%, and their histories are unchanged.

Spire with two stations trained 17,700 clips a second against `lab.toml`'s 36,100, or **49%**, in one pair on five cores of a loaded machine.
It kept 2.0 cores busy against 3.0, and used 35% more CPU for each clip. As predicted above, the ratio falls with more cores.
