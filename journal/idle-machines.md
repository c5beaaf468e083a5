# Idle machines of a sweep

## Problem

A job stayed on the machine that began it. Sweeps with a few long jobs left 34% to 64% of the core time of four workers idle.

## Pools for each job

| Option | Verdict |
|---|---|
| One pool on each machine for all jobs, like the standing workers | It needs each job's learner, which is a pickle, and cannot run the user's code. Not built. |
| Restart the last jobs as single jobs that span machines | It gives up the standing hosts, and its dry run takes a core. Not built. |
| **A `pool` task for each job and machine** | Kept. It builds its world from the scenario and proves its identity by a trial step, exactly as for a single job. |

Each job has its own secret, so a port that another job's pool has reused admits no round. The dispatcher that a sweep's jobs share has a balancer for each job, which is
bypassed until a pool has joined. In a sweep, the root trains however short its queue is, and a round gets a second copy a second later than otherwise, because no core is free.
A machine serves up to three jobs, since one requests nothing while it uploads and commits. Those three values were chosen by that reasoning, and not tuned.

The first version of `--join` listened on the machine's own address by default. That sent weights in the clear over a network that the user had not named, so it now takes `--host`.

With `--join`, secrets and addresses pass through a file of each command with mode 0600, and one that another user owns is ignored. Jobs with the user's code get no pools there, because nothing would carry their artifacts back.

## Moves

The guess was that pools suffice. But in the jobs below, a version costs 0.75 CPU seconds of training and 0.56 of hosts, coordinator, evaluator and Dask, which all stay on the root.
Two long jobs on one worker were therefore bound by its two cores. So a job also moves, by the path that collects a retained attempt. That takes about 3 s for these jobs.

The first rule compared numbers of jobs, and so waited until a worker was idle. On [machines of unequal speed](cluster-week.md) it was replaced by one that compares remaining times, and that by [a forecast of each worker's end](move-planner.md).

## Measurements

Four workers of two cores, in network namespaces. A job has 20 relays, and 6 or 60 versions. The ideal time is the busy time of the 8 cores, divided by 8. The target is 1.2 times that. One run each.

| Sweep | Wall, s | Ideal, s | Ratio | Other programs' share of the busy time |
|---|---|---|---|---|
| Two long and six short jobs | 44.6 | 34.6 | 1.29 | 1% |
| The same, with both long ones on one worker at first | 48.1 | 37.1 | 1.30 | 5% |
| Three long jobs | 54.1, 79.2, 69.6 | 46.9, 63.4, 58.1 | 1.15, 1.25, 1.20 | 19%, 29%, 31% |
| The three with `--join` | 77.9, 66.2, 66.8 | 58.4, 51.1, 50.5 | 1.33, 1.30, 1.32 | Not measured; similar |

Only the first two rows are valid, because other programs' time counts as busy. They miss the target, with 23% of the core time idle. With pools alone and an unknown share of other programs, they had 1.27 and 1.41.
Every long job had one digest in all the runs that printed it.

Of the 10 s above the ideal, about 4 are the start and the end, in which one to four cores work. The rest is that a job alternates between training and its protocol, so two jobs keep 6 of 8 cores busy.
Speculation would overlap the two, but its dry run repeats the protocol on the root, whose two cores are the limit. Running the short jobs in those gaps, instead of first, would need the jobs' lengths before they start. Neither was built.

A sweep of two ground jobs with crashes and memory-mapped data, on a cluster that two more workers joined, had the digests of one machine in all versions. Pools computed about 850 rounds of each.
