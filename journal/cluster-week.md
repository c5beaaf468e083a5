# A week's sweep on separate machines

## Question

One machine with network namespaces has no spare cores for 16 workers, one disk, equal CPUs and a network without limits. So it cannot answer these:

1. Does `week.toml`, cut to one simulated day, keep 85% of the summed rates of 16 machines of 8 cores? Its 40 jobs do not divide by 16, and the machines differ in speed.
2. Do the loss of one worker, a restart of the scheduler and a launcher that is cut off for two minutes together cost at most 10% beyond the lost capacity, with equal digests?
3. Does `models.toml` run there, with TLS?

The smallest cluster for that has the 16 workers, a launcher, and a scheduler from which the launcher can be cut off.

## Method

Virtual machines with AMD EPYC cores, shared with other tenants, and round trips of 3 ms through tunnels that use the machines' own cores. The commands are the manual's, with TLS.
Each machine first ran four of the jobs (both cuts and both constellations) for half a day, alone. That took 262, 266, 278, 284, 303, 308, 316, 327, 337, 349, 359, 398, 408, 417, 426 and 493 s.
The summed rate is 0.0956 simulated days a second, so 40 days need 418 s, and 85% is 492 s. Those runs include a start and an end, so they understate the rates by a few percent.
The rates drifted: the hypervisor took up to 1,500 of one machine's 4,800 core-seconds in one run, and a different machine's in the next. So one run of each kind cannot resolve 5%.
All of it took 112 core-hours.

## 1. Efficiency: 70%, a miss

| Build | First job ends, s | 39th ends, s | Wall, s | Workers' CPU, s | Launcher's CPU, s |
|---|---|---|---|---|---|
| A job moves only if its worker has two more jobs than another | 338 | 563 | 601 | 56,800 | 1,140 |
| Moves by remaining time, and no [second verification](bugs/launcher-repeats-verification.md) | 463 | 542 | 595 | 58,900 | 380 |

The two changes were not run apart. Of the second run's 177 s above the ideal:

| Part | Seconds, about | Evidence |
|---|---|---|
| More CPU time than alone: 58,900 s against 50,500 | 70 | Not profiled. It includes the tunnels, TLS, Dask, the checkpoints' copies, at least 23 moves, and any drift of the cores' speed. |
| One job on the machine that had fallen to 3 effective cores | 49 | It was alone there, so no rule moved it. Pools computed 4,958 of its rounds. |
| The last 40 s of the others, with 11 GB of results on their way to the launcher | 25 | The workers' load fell from 7 cores to 1 between 480 and 540 s. |
| The start, the report, stolen time and gaps | 33 | The rest |

A job now also moves to a worker that has been twice as fast for a job of its size. That was added afterwards, and has not run on these machines.
The next gains would be to send a result without the versions and logs that the checkpoints' copies already have (a third of its 277 MB), and to move less: the first build used 2,100 fewer core-seconds.

## 2. Faults: 1% or 11% beyond the lost capacity

A worker with 6.2% of the rate was destroyed at 90 s. The scheduler was killed at 180 s and started 5 s later. The launcher was cut off from 300 to 420 s. The sweep exited with 0 after 637 s.

| Undisturbed time, s | With the lost capacity, s | Cost beyond that |
|---|---|---|
| 595, as measured | 628 | 1.4% |
| 546, without its one late job | 576 | 11% |

The run with faults had no such late job, so the second row is the fairer one, and the limit of 10% is within the noise. All 40 digests were those of both undisturbed runs.

- The restart left the workers idle from 183 to about 218 s. The launcher had a scheduler and workers again at 200 s, and each job then crossed the network twice. Continuing a job in its own retained directory would save half of that, and was not built.
- The workers stayed at full load through the partition. Two jobs lost their attempts in it, apparently while they were being sent to another worker.
- `status` named the destroyed worker, and none of the 15 that had returned with new ports. No file was left on the workers.

## 3. Users' models

`models.toml` took 78 s with the first build, of which 10 were checks. Eleven jobs had ended after 50 s. Pools computed 194 to 669 of each job's rounds, for those with the user's algorithm too, and no machine was excluded.
Each job had the digest of a run on one machine.
