# A sweep's start, order and end

## Problem

A sweep's cores were idle before its first job and after its last. `run_benchmark.py --timeline` and a trace of
the launcher's functions gave this critical path, for 16 lab jobs on a virtual machine of 8 cores.

| From, s | Step | Busy cores |
|---|---|---|
| 0 | The launcher's imports | 1 |
| 0.3 | The fork server's imports | 1 |
| 0.75 | The data set, over half of it page faults | 1 |
| 1.3 | The checks, nearly all of it their contact plans | 3 |
| 1.65 | The standing hosts' world, their forks, and each one's first job | 4 to 8 |
| 2.9 | Version 0. From here on 91% are busy, with dips to 60% where five jobs drain together. | 7.3 |
| 60 | The 16th job starts alone, and ends 3 s after all others | 3 to 8 |
| 68.8 | Its verification | 1 |
| 69.8 | The report, until 70.6 | 1 to 3 |

## Each change, by itself

| Change | Before | After | Measured as |
|---|---|---|---|
| Scenarios share the work on equal tables, and a seed is validated once | 3.7 s | 0.25 s | CPU to load 512 jobs |
| Contact plans are computed while the data set loads | 0.26 to 0.29 s | 0.09 to 0.11 s | The checks of one trace |
| The data set is converted in threads | 0.60 s | 0.40 s | One trace each |
| A verification runs without garbage collection | 0.42, 0.45, 0.50, 0.44 s | 0.32, 0.32, 0.44, 0.40 s | CPU, alternately |
| Figures are drawn beside the last verifications | 1.5, 1.4, 1.7 s | 1.1, 1.2, 1.1 s | From the last summary to the report |
| Jobs' pages are written in forked processes | 7.4 s | 1.7 s | The report process's own CPU, 512 jobs |

## Order and concurrency

Wall seconds of 16 jobs on 8 cores, with the pool of workers. Each column is one machine, and identical
runs on it differ by up to 10%.

| Jobs at once | Order | Last jobs | A | B | C | D | E | Idle us a clip |
|---|---|---|---|---|---|---|---|---|
| 3 | The file's | | 79.5, 74.9 | 71.8 | 64.7 | 71.4, 64.4 | 66.7, 69.2 | 8.2 to 13.7 |
| 5 | The file's | | 72.2 | 64.8 | 66.1 | 63.9 | 74.8 | 5.9 to 6.7 |
| 8 | The file's | | 77.0 | 68.0 | 65.4 | 59.8 | 67.1 | 5.0 to 6.6 |
| 5 | Costliest first | | 71.0 | 66.8 | 64.6 | 61.2 | | 5.8 to 8.1 |
| 5 | The file's | Start at once | | 67.4 | 65.9 | 65.0 | 66.0 | 5.4 to 6.6 |

The peak PSS was 5.0, 5.3 and 5.8 GiB for 3, 5 and 8 jobs, so 16 GiB does not limit 8 cores.

Five jobs on 8 cores stay, which is 1.6 cores a job. Starting the last jobs at once, on up to 1.6 times the cores (b576c79),
was removed again: three more alternating runs took 59.4, 59.5 and 56.8 s with it, and 61.2, 59.7 and 54.4 s without.
The new order is within the noise too. It stays, because an unfinished sweep then has results of every setting.

More jobs at once were expected to let a host handle several jobs' events in one wake-up, and hosts on few cores to keep the
interpreter in those cores' caches. Each row is one series of alternating runs of 16 jobs, on one machine of 8 cores.

| Wall, s | 5 jobs at once | 10 | 16 | 16, without `SCHED_IDLE` | 10, hosts on 4 cores | 10, hosts on 3 cores |
|---|---|---|---|---|---|---|
| First series | 61.0, 53.7, 57.1 | 57.1, 50.7, 49.0 | | | 60.0, 61.4, 59.7 | 62.2, 71.3 |
| Second series | 55.3, 50.3, 55.0 | 54.5, 56.2, 58.5 | 56.5, 58.4, 54.2 | 55.3, 58.0, 54.2 | | |

The first series looked like a gain of 6% to 14% for 10 jobs, and the second did not repeat it: the machine drifts by that much.
Confined hosts saved no CPU time, and doubled the idle time. A relay's host wakes about 17 times a second on 8 cores, so its
events rarely coincide with any number of jobs. Nothing was changed.

## On 32 cores

The whole sweep at b576c79, which has the overlapped start and end and the new order, alternately with its parent. The host became
quieter from run to run, so only the idle time compares: it fell by 1 to 6 us a clip, or about 2% of the wall time.

| | Wall, s | Idle, us a clip | User, us a clip |
|---|---|---|---|
| Parent | 75.6 (steal time), 65.9, 55.8 | 27.4, 21.1, 16.9 | 137, 136, 119 |
| b576c79 | 66.7, 54.5, 57.2 | 21.6, 18.5, 15.7 | 137, 114, 123 |

With the pool of workers, 12, 20 and 24 jobs at once took 71.7, 73.8 and 65.5 s, one run each, with 15.5, 15.8 and 12.8 us a clip idle. The
last run had the least steal time. In it the cores were 99% busy from the third second, so what is left is the start and the end, 4.9 s together.

## Fixed costs

These remove work, and are too small to time alone. Shares are of the sweep's CPU time, by sampling, before on 32 cores and afterwards on 8.

| Change | Before | After |
|---|---|---|
| A host maps a job's initial version instead of copying it, and unpickles the scenario once | 2.2% for all starts of jobs in hosts | 1.9% |
| A worker's halves pass the turn through pipes instead of MessagePack frames on a socket | 2.6% | 1.6% |
| A checkpoint builds no merger in each host | 1.9%, in a sweep whose every job saved one | None |
| `status.json` is rewritten once a second between versions | 0.4% | Not sampled |
| The data set is standardised in threads | 0.68 and 0.90 s in the main thread at cdc722c, on a loaded machine | 0.14 and 0.26 s |

## On 32 machines

512 jobs on 32 machines of 8 cores, and one more for the launcher. Each row is one run. Efficiency is relative to the sum
of the same machines' clips a second with 16 jobs each, alone and at the same code: 2,265,000 for the first row, and
2,410,000 for the others, which also have other speed work on the jobs themselves.

| With | First job, s | A job's start in the launcher, ms | Report, s | Wall, s | Efficiency |
|---|---|---|---|---|---|
| The fast load, workers that preload, and placement by measured speed | 2.8 | 51 | 2.9 | 88.2 | 70% |
| Also a lighter launcher | 2.4 | 23 | 2.5 | 73.6 | 78% |
| Also three of the last jobs to a machine, more unpacking at once, and tables in parallel | 2.3 | | 2.1 | 71.4 | 81% |

In the first row the launcher's process was the limit. It used half a core with no result arriving, because it estimated
every worker's jobs again at every poll, and 160 threads woke ten times a second. Its first 160 starts took 7 s, and
the last 10 s were a backlog of unpacking. The estimates are now cached, the threads wake twice a second, a result is received
without a copy, and a scenario is not validated again for its transfer.

The target of 90% is 64 s, and is missed. The efficiency is the former release's, 78% and 81% on other machines, at 1.3 times
its clips a second: faster jobs hide a fixed cost less. What is left, from the machines' busy shares:

- The machines end between 56 and 64 s. Jobs stop at their target, after an unknown number of versions.
  Moving a running job from its checkpoint would even that out, and was not built.
- The last result and the report take about 4 s, against 1 s alone.

Placement by speed was not timed alone on 32 machines. On three, together with the preload, it took 70.8 s against 76.1.

## Wrong guesses, and what was not built

- Starting the standing hosts during the checks. Once the checks took 0.1 s, that was all that it could gain.
- That fewer idle cores are a gain. Before the pool, starting the last jobs at once with the new order cut the idle
  time from 10.0, 11.1 and 10.1 to 8.4, 9.4 and 8.3 us a clip, but the wall times were 67.2, 69.0 and 67.0 s against
  64.0, 68.2 and 65.8: each clip took more CPU.
- Deduplicating a result's 4 KiB blocks for the transfer. It would take 15.9 MB only to 9.2.
- `syncfs` instead of a sync of each unpacked file: 20.6 results a second against 14.7 and 17.7, and 37.8 without any
  sync. It was not kept, because it waits for every other writer of the file system.

## Large sweeps and fleets

The first of 2,000 lab jobs started after 66 s on four busy vCPUs, because each job's world was built first. A check took 85 ms: 35 for the
partition, and 15 to import `numpy.ma`, which the fork server now does once.

| Option | Outcome |
|---|---|
| Check many jobs in one process, with caches | Not built. It gains nothing if the seeds differ. |
| Check only a sample, and let any other invalid job fail by itself | Not built. A bad combination of values would show after hours. |
| **Check up to 64 first, beginning with a job for each swept value, and the others beside the jobs** | The first job starts after 5.1 s. A late refusal comes within twice the former time, and keeps the started jobs. |

A plug-in that imports PyTorch made each job's check, coordinator and verification import it, for 1.8 s each. The fork server now does so once.

A fleet of 20,000 relays spent 7.3 s in its coordinator before the first slot: 3.4 for the plan's first hours, 0.9 for the nodes' directories and 0.6 for `run.json`.
Those hours are now computed in parallel, in 1.0 s. Version 0 comes after 6.4 and 7.2 s, against 7.6 for release 15c6c52e; directories are now the largest part, and one
directory's entries cannot be created in parallel. The fleet's 80 satellites had three of 24 processes, and did half of the work. With a third of the processes, one job took 179 s instead of 272.
