# When a sweep's job moves

## Problem

[The full-size sweep](full-size-sweep.md) made 97 moves of about 45 s, and 49 attempts gained at most 10 versions. The workers were idle for 12% of the time, and the last ended 488 s after the median one.
The rule compared sums of remaining times. It knew a worker's speed only to a factor of two, counted no cost, and took [a restore's stall](bugs/moved-job-moves-again.md) for the job's speed.

**Why the last job never moved.** At 3,762 s it was alone, near version 1,136, on a worker that had lost 2.5 cores. Its speed was the mean since its start, so the estimate was 205 s, and it took 500.
A move had to gain a tenth of the job's time so far, which was 187 s. But no worker counted as more than twice as fast, so the gain could not exceed 103 s. That follows from the recorded attempts and the rule, since no estimate was logged.

## The rule

- **Rates** (`pooling/rate_model.py`). A job's rate is its cores, times its worker's speed, over its cost. A ridge regression of the logarithms separates speed from cost, because jobs that differ only in their seeds cost nearly the same.
  Samples decay in a quarter of the remaining time, and one that is short for that time counts little.
- **Cores.** Jobs that request `x` times a machine's cores use `tanh(x)` of them. That gives 66%, 92% and 98% for one to three jobs; the recorded idle times suggest 65%, 95% and 98%.
- **Moves** (`cluster/rebalancing.py`). The forecast of a worker's end includes each move's measured delay, and 2% of the job's past work, which its new worker verifies again (1.5% was measured).
  A job moves if the sixth-power mean of both workers' ends falls by 5% and 3 s.
- **The copy.** The job runs on while its records go to the destination. The gain is then computed again, and the move is cancelled if none is left.

## The simulator

`benchmarks/move_simulation.py` runs the planner's own code. Its workers differ in speed, drift, and lose cores for periods in which one job cannot use the rest. It has no pools, and no limit at the launcher.

It reproduces the recorded run only roughly. Release ce4b07bf's planner is bistable there: once a restore stalls for about as long as its measurement of 4 s, jobs move until the end. Each row is the mean of 12 seeds.

| | Training ends, s | Moves | Futile ones | Idle | After 90% of the workers |
|---|---|---|---|---|---|
| Recorded | 4,262 | 97 | 49 | 12% | 5.5% |
| Simulated, with a stall of 2 s | 4,176 | 58 | 12 | 16% | 4.2% |
| 2 s, and 1 ms for each version | 4,992 | 109 | 39 | 27% | 7.0% |
| 2 s, and 30 ms for each version | 5,924 | 155 | 127 | 29% | 22% |

The real stall was at least 6 ms a version, so the simulator is harsher to that planner than the machines were. The comparison below is therefore with the former rule after the stall's fix (44dfbd5c), and with equally cheap restores.
These are means of six seeds that no constant was tuned on.

| Case | No moves, s | Former, s | New, s | Tail, %: former, new (worst) | Idle, % | Moves |
|---|---|---|---|---|---|---|
| `week` | 5,487 | 3,650 | 3,532 | 1.8, 0.8 (2.5) | 10, 8 | 62, 31 |
| `slow-moves` | 5,487 | 3,876 | 3,599 | 4.2, 1.0 (1.4) | 13, 10 | 83, 25 |
| `equal` | 4,145 | 3,536 | 3,352 | 2.4, 0.1 (0.2) | 8, 5 | 42, 44 |
| `unequal` | 8,676 | 3,647 | 3,343 | 1.1, 1.1 (2.1) | 21, 17 | 340, 42 |
| `costs` | 8,431 | 4,614 | 4,146 | 5.6, 2.9 (8.7) | 27, 22 | 125, 34 |
| `costs-lockstep` | 8,389 | 4,914 | 4,083 | 15.1, 6.8 (14.8) | 24, 17 | 166, 46 |
| `no-replicates` | 6,083 | 4,286 | 3,844 | 7.0, 3.4 (8.7) | 19, 14 | 102, 33 |
| `5-on-2` | 3,825 | 3,314 | 3,283 | 0.0, 0.0 (0.0) | 7, 6 | 4, 3 |
| `5-on-8` | 2,887 | 2,906 | 2,071 | 0.0, 0.0 (0.0) | 69, 64 | 101, 6 |
| `16-on-16` | 3,365 | 2,746 | 2,396 | 4.6, 1.8 (6.4) | 48, 46 | 180, 21 |
| `70-on-16` | 3,833 | 2,931 | 2,834 | 2.2, 1.0 (2.3) | 5, 3 | 62, 27 |
| `200-on-16` | 5,068 | 4,057 | 4,018 | 0.4, 0.3 (0.7) | 3, 3 | 72, 28 |
| `200-on-64` | 3,566 | 2,289 | 2,119 | 5.7, 2.4 (4.4) | 8, 5 | 424, 95 |
| `day` | 863 | 544 | 521 | 2.3, 1.1 (1.8) | 12, 10 | 74, 18 |
| `short` | 104 | 70 | 72 | 1.7, 1.8 (3.9) | 25, 26 | 12, 6 |
| `target` | 1,768 | 1,754 | 1,400 | 13.7, 6.2 (12.8) | 43, 35 | 41, 27 |
| `lost-worker` | 5,641 | 3,918 | 3,640 | 2.9, 0.6 (2.2) | 11, 8 | 100, 30 |
| `late-worker` | 5,516 | 3,767 | 3,610 | 2.4, 1.0 (1.9) | 10, 8 | 90, 30 |

The targets were a tail of 2% and 5% idle. `week` meets the first and misses the second. With 2.5 jobs on a worker, 3.5% is idle under any placement, and a slow worker often holds only one.
`short`, whose jobs take a minute, is 3% slower than before.

## Options

| Option | Result in `week`, 18 seeds, with the slower moves of the first simulator |
|---|---|
| Wrap-around: move once the job's remaining work fits the destination, unless a later move is better (e08d3a31) | 3,716 s with 29 moves. The moved job always shares a worker with two others, so it lags, and ends alone. `costs` took 11% longer than with the power mean. |
| The same, without waiting for a better time | 3,659 s with 45 moves. That showed that exchanges keep the jobs level. |
| **A power mean**, with exponent 4 or 8 | 3,673 s with 29 moves, or 3,652 s with 46 |
| Also swaps of two jobs | 3,657 or 3,638 s, for three times the forecasts. Not kept. |
| Exponent 2 | 3,827 s with 13 moves |
| A lagging job gets more of its worker | 3,743 s against 3,716 with wrap-around, and 3,654 against 3,659 without the wait. Only simulated. |

The guess that one move for each worker suffices was wrong: it balances the ends, but not the jobs. A hysteresis of 3%, 5% and 7% gives 41, 32 and 27 moves, and the same time within 0.2%.

`--join` uses the same rates to choose its pools, but still hands a job over by counts. Its commands claim free jobs by themselves, so none can send a job to a chosen other.

## Real workers

Six jobs of 16 relays and 120 versions, with `--processes 1`, on Dask workers in network namespaces. They had 2, 2 and 1 cores, and the second was stopped for 45% of the time. The runs alternated on a loaded machine, and all had the same digests.

| | Wall, s | Moves |
|---|---|---|
| The former rule | 132, 148, 135 | 10, 15, 9 |
| The power mean, with a hysteresis of 3% and no copy ahead (1aed1814) | 153, 137, 135 | 3, 4, 3 |

So there is no gain in time where a move costs a few seconds. With a negative hysteresis, that sweep made 77 moves and kept its digests. The next version was reported 6 to 12 s after each stop.
With the 200 relays of `field.toml` on a stopped worker, it was 12 to 22 s in five moves, and 84 s in one. That one did not recur, and its cause is unknown. The forecast takes the lower median of the delays, so that one such move does not prevent all later ones.

Ten jobs of a fifth of the week on four virtual machines made 14 moves, with a median of 4 s on no machine. The workers were 4.7% idle, and ended between 642 and 674 s. Two of the moves came from [noise](bugs/move-on-part-of-a-version.md).

## A restore, and a job's end

For a job of `field.toml` with 493 versions, on six cores, a restore took 9 s of the coordinator's time: 3.0 for the past contacts, 4.7 to unpack and check the copy and to extract the disks, and 1.3 to check the checkpoint again.
The contacts now travel with the copy. The evaluations are in the checkpoint, and the live verification runs beside the job.

After the last of 499 versions, the verdict took 7 s under a profiler, in six checks of at most 1.3 s each. None was changed.
