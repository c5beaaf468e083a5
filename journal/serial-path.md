# The serial path of a version, and its limit

## Problem

A version of the field job took at least 0.6 s however many machines trained it, and its coordinator waited 82% of that time for each slot's slowest host.
The target was one job 1.5 times as fast on 32 cores. **It is missed: no change of the clock can reach it while each node has its own process.**

## Method

Every host logged the wall and CPU times of each grant's start, report and flush, with the destination and arrival of each batch. The coordinator logged each slot.
The figures are for versions 8 to 28 of the field job on 32 idle vCPUs (AMD EPYC). Equal runs there differ by about 5%.

| A version has 436 slots and 2,370 grants | ms |
|---|---|
| Until the last host of each slot has read its grant | 176 |
| That host's work | 240 |
| The same, in the 47 slots in which it waits for a batch, often behind a sync | 71 |
| The same, in the two slots in which it waits for a round | 39 |
| Until the coordinator has its report | 46 |
| The coordinator between slots | 64 |
| All | 637 |

The slots' busiest hosts compute for 295 ms together, and the coordinator for 190. That work is flat. By samples of only those hosts, its largest parts are a round's prediction and
the logs with 9% each, hashes with 7%, and the scrubs and the commit with 5% each. Between slots, the availability takes 14 ms and a version's files 12.

## The limit

A model replayed one trace under several clocks. It had each grant's measured CPU time, 0.1 ms to read a grant, 50 us for a wake-up, 53 us of the coordinator for a grant and its report,
and the coordinator's longer steps as barriers. Training and syncs were free. The trace came from four busy vCPUs, whose CPU times were within 10% of those above.

| Clock | s a version | Gain |
|---|---|---|
| Today's barrier after each slot | 0.509 | |
| The same with a native coordinator of 13 us a grant | 0.475 | 1.07 |
| The same with free grants and wake-ups | 0.432 | 1.18 |
| A host runs one slot ahead of all but its neighbours | 0.434 | 1.17 |
| It runs as far ahead as its distance from each other host allows | 0.421 | 1.21 |
| An oracle: a host waits only for the messages that it will get | 0.321 | 1.59 |
| The busiest host alone | 0.159 | |

So the job is within twice the limit of any clock, and only an oracle would reach the target. The look-ahead was not built. Its gain is before its own cost in the coordinator,
and an observation can cause a crash or a stop in the very next slot, which a host that has run ahead would miss.

## Options

| Option | Without, s a version | With | Kept |
|---|---|---|---|
| Rounds are computed in the order in which they are due, on 32 vCPUs | 0.826, 0.665, 0.654 | 0.630, 0.668, 0.661 | Yes |
| The same on 8 vCPUs | 0.956, 1.065, 0.902 | 0.975, 0.944, 0.948 | |
| The same with four workers that sleep for each round: the waits for results, in two quiet pairs | 0.262, 0.201 | 0.131, 0.040 | |
| 16 workers instead of 32 | 0.630, 0.668, 0.661 | 0.704, 0.674, 0.726 | No |
| The coordinator polls for 5 ms | 0.649, 0.719, 0.637 | 0.702, 0.642, 0.628 | No |
| The run directory in memory, as a bound on the syncs | The same | 0.794, 0.755, 0.614 | |
| Detached bodies despite crash faults, and no trimming of the heaps | 0.630, 0.668, 0.661 | 0.640, 0.567, 0.668 | No |
| Each satellite's host stays on two cores | 0.630, 0.668, 0.661 | 0.584, 0.589, 0.630 | No |
| The same, in six later rounds. The first four had much steal time. | 0.936, 0.968, 0.910, 0.916, 0.830, 0.719 | 0.794, 0.928, 0.866, 0.797, 0.797, 0.705 | |
| Every host stays on four cores, in those rounds | The same | 0.689, 0.711, 0.830, 0.711, 0.706, 0.704 | Yes |
| The router keeps eight searches of a slot, not one | 2,703 searches | 2,526 | No |

The order of the queue costs two lines, and cannot lose. But real workers gain nothing measurable: on 32 cores the clock hardly waits for them, and on 8 the hosts probably need the cores that the overlap would use.

The groups of cores gain most while the hypervisor takes time from the vCPUs, and only 2% in the quietest round. The cause was not traced. They were measured only for the lab's model with one process
for each node, so `core_groups.py` applies them only to such jobs. Standing hosts were not tried.

## How many machines a job can use

A job of the lab took 1.00, 0.74, 0.64 and 0.65 s a version with 0, 1, 3 and 7 helpers of eight cores. A constant limit of three would slow `heavy.toml`, whose training [still fills seven](speculation.md).
So `JobSize.helper_core_count` is the number of cores on which the estimated training takes 4% of the estimated protocol's CPU time: 24 for the lab, 85 for `wide.toml` and 172 for `dense.toml`.
The estimate knows no helper's speed, and gave a small job a single helper, so it only raises the limit of three machines.
The 4% is fitted to that one series. FLOPs predict little for the user's code, so such a job keeps the former limits.

## Wrong guesses

- With unequal sensors, the first result that is due was expected to wait for the whole queue. It did, but the other results are due within about a quarter of the slots.
- A crash fault disables detached bodies in a single job, which looked like a large cost of the field job. It is 20 ms of the satellites' CPU time, after their reports.
- [Training ahead](speculation.md) was expected to remove the waits on one machine too. The dry run takes 0.7 s a version, which is longer than the job on 32 cores.
