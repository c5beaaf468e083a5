# Whole weeks: what still grew, and what a week costs

## Problem

The targets for long jobs had been measured in one process or on shortened jobs. Memory rose 1.17 times over 5,000 versions, `verify` and `report` grew with
the run, and a week's verdict and report took 24 s. `plan` had no figure for a sweep whose jobs run at once.

## The field sweep

The eight jobs of seed 1 of `week.toml` ran with default settings at be2a8d70, before the changes below: for 15 minutes on 8 cores, and then on 11 that other work shared.
Five ran at once and finished, with every promise kept. The other three were stopped near version 100, for lack of time.

| | Measured | `plan` | Ratio |
|---|---|---|---|
| CPU seconds of a job | 6,947 to 7,134 | 8,010 | 1.14 |
| Disk of a job | 1.84 to 1.86 GB, or 1.456 to 1.479 MB a version | 1.91 GB | 1.03 |
| Eight jobs on 8 cores | 2.3 h, at the rate of the first 15 minutes | 4.1 h before, and 2.2 h now | 0.97 |
| Peak PSS of five jobs | 9.2 GB | 3.6 GB for one job before, and 6.6 GB now | 0.72 |

No constant was fitted to this run. The sweep's time is the jobs' CPU time over the cores. A further job's memory is the scheduler's figure for a job in one process, and the 3.4 MB that each process copies is from the first 200 versions of `long_job.toml`.
The form of both terms was chosen with the sweep's first 20 minutes in view.

The PSS was 4.8 GiB at version 11, 6.9 GiB at version 220 and 8.5 GiB at the end. About 1 GiB of the rise was in the five followers. Twenty jobs at once were not run.
They take 10 GiB at version 10, so the same rise would bring them to between 13 and 24 GiB, depending on how much of it is in the shared hosts and how much in each job.

## What grew

| Cause | Size | Change |
|---|---|---|
| Each relay's log kept its first adoption of every version. | 37 kB a version for 200 relays | They are merged across the logs. |
| Rows of disks, handoffs and losses were objects. | 13 kB | They stay encoded until a check reads them: 3.6 kB. |
| Byte ranges were tuples in a dictionary for each log. | 5 kB | Arrays: 1.3 kB |
| A snapshot parsed all of `metrics.csv`. | about 7 kB, and a copy at each use | It keeps the text. |
| The follower's records of each step are in reference cycles, and a job's heap is not trimmed. | Its RSS rose from 119 to 262 MB over a week, after the changes above. | A collection and a trim after each step: from 92 to 107 MB |
| khugepaged filled the ranges of freed NumPy arrays in each host, one process after another. | 6 MB in each of 100 processes, from about the 25th minute on | The inherited heap is excluded before the fork. |

Wrong guess: that the last one was each host's first full garbage collection. A census of live objects had shown only 3 kB a version in all hosts. `smaps` then showed whole huge pages.
It depends on wall time, so no short run had it.

`long_job.toml` then ran with default settings, in 126 processes. Its PSS was 1,761 MiB at version 500 and 1,950 MiB at the end, or 1.11 times, which just misses 1.1.
A version took 0.78 CPU seconds in the first tenth and 0.86 in the last, or 1.10 times. The tenths between took 0.72 to 0.82, and followed the machine's load.
Before the last two changes, it had 1.19 times as much by version 2,000. Most of the remaining rise is in the satellites' hosts, which copy ever more of their inherited pages.

## The verdict and the report

The report now draws its figures beside the pass over the logs, each in a process that alone holds its rows. Its timeline has a path for each 1,000 bars, and a job's own command does not hash the records a second time.
The verdict counts inclusions with arrays. For a finished week, the verdict, `measures.json` and all figures but the timeline's images were unchanged.

| After a week's end | Wall seconds | CPU seconds |
|---|---|---|
| Verdicts of the five jobs, before these changes, beside the other jobs | 20 to 39 | |
| Verdict from a finished follower, on 20 cores that other work filled | 12.6, 15.2 | 38, 41 |
| Report, likewise | 8.7, 7.9 | 43, 46 |

That is 21 to 23 s, so the goal of 15 s is missed under load. No idle machine was measured. With 12 readers, `verify` had a peak PSS of 677 to 711 MiB, and `report` of 483 to 534.

The index is still 14 kB a version for 200 relays: moves 6, encoded rows 3.6 and manifests 2.3. A larger index therefore starts fewer readers. By those sizes, `verify` stays below 1 GiB for about 20 weeks; only one week was measured.

| Not built | Why |
|---|---|
| Rare rows in a temporary file | Its offsets, for each log, type and step of the follower, would be half of what they save. |
| The links' budgets in the follower | They are about 18 of the verdict's 35 CPU seconds, but parallel, and need `contacts.csv` before it is complete. |
| The report reuses the summary's pass over the logs | It saves 33 CPU seconds, but the run directory would hold a cache that decides the measures. |

## Continuing a week

CPU seconds at be2a8d70, against the job's 7,044. Each continuation trained for one or two versions and then ended.

| | Until it trains anew | With its summary, verdict and report |
|---|---|---|
| Extension of a finished week | 31, or 0.4% | 275, or 3.9% |
| Fork at version 1,248, the worst case: it replays 48 versions | 315, or 4.5% | 538, or 7.6% |

Spans of 32 versions would give about 3.1% and 6.3%. A checkpoint has 7 MB, so the directory would then exceed 1.5 MB a version, and the spans stay at 48.

## Ninety days

`season.toml` ran with `--processes 1`, because `plan` gave 5,100 CPU seconds for the default settings. It was killed at version 2,100, after 1,557 CPU seconds. The resume, the last 60 versions, the verdict and the report took 196.
Every promise was kept, and its 2,161 digests and `metrics.csv` equal those of an uninterrupted fork from version 2,040.

`plan` gave 0.75 of the job's CPU time, 0.95 of its disk, and 0.83 of its memory until the kill. That run lacked the follower's collections.
With 12 readers, the passes at its end took 756 MB, which `plan` does not count.
