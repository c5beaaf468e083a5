# One memory estimate, and a watch of the real use

## Problem

Jobs with default options were [killed for memory](bugs/killed-for-memory.md). The scheduler's estimate was 0.31 to 2.25 times the peak of 46 jobs, and `plan` added two terms of its own.

## Method

Each job ran once in a memory cgroup of its own, on five cores of a busy machine, with its verification and report. The peak is the cgroup's usage without the page cache, sampled every 30 ms.
The constants of `experiment/memory_estimate.py` were set from 57 such jobs, whose estimates are now 0.92 to 1.32 times their peaks. Three of them ran with 32 simulated cores. None ran on more than five real ones.

| Job | Processes | Peak, MiB | Former estimate | Present estimate |
|---|---|---|---|---|
| tiny.toml | 1; 52 | 256; 536 | 307; 742 | 338; 604 |
| The same, 200 versions | 52 | 850 | 742 | 806 |
| lab.toml, 6 versions | 1 (3 versions); 312 | 410; 3,047 | 462; 3,284 | 428; 3,429 |
| Its fleet with a toy model, 80 versions | 312 | 3,710 | 2,589 | 3,652 |
| 63 relays, a model of 1.3 MiB | 1; 135 | 314; 1,413 | 706; 3,005 | 377; 1,499 |
| The same with a median | 1; 135 | 684; 2,364 | 706; 3,005 | 772; 2,991 |
| The same with carriers | 1; 137 | 405; 1,603 | 713; 3,051 | 480; 1,701 |
| A model of 25 MiB | 1 | 1,363 | 2,138 | 1,590 |
| 300,000 sensors | 1; 52 | 380; 830 | 307; 742 | 456; 813 |
| 12 million clips over a season | 1; 52 | 496; 721 | 307; 743 | 550; 907 |
| 800 satellites linked by range | 1 | 759 | 312 | 736 |
| A data set of 190 MiB | 1 | 529 | 312 | 527 |

The former estimate counted a copy of the model for each node from 1 to 2 MiB, although such blobs are shared. That error hid the missing term of a median.
The pages that a process copies rose in a step about when the first checkpoint was due, so that term follows the square root of the versions.

A sweep's figure is the admission's own sum over the jobs that run at once. The launcher, PyTorch and each data set count once. week.toml still runs 5 jobs on 8 cores
and 20 on 32, in an estimated 9 and 23 GiB.

## The refusal

| Option | Result |
|---|---|
| Refuse when the estimate exceeds the memory | Not run: an estimate up to 1.3 times too high would refuse jobs that fit. |
| Allow 1.2 times, with a fixed cost of 270 MiB | 3 of 13 commands were refused although they fit. The fixed cost is 200 MiB. |
| Allow 1.2 times, with 220 MiB | A job was admitted to 191 MiB, and failed. |
| Allow 1.25 times of what exceeds the fixed cost | Chosen. See the campaigns. |

No threshold is exact. Between the two errors, a job that fails with a reason and can be resumed is better than one that can never be tried.

## The watch

It runs in the fork server, which is otherwise idle, can kill and reap a task at once, and is the same for `run`, `sweep`, `--join` and a cluster's worker.

- It asks for no checkpoint before a stop. Saving one takes memory and time, and the replay from the last one gives the same digests.
- A smaller budget for the estimate was rejected: where the estimate is far too low, several restarts would change nothing. A quarter of the real process count always does.
- The first version was blind for 1.3 s while the server imported Matplotlib, which is just when a job grows. A timer now interrupts such loads.
- The server still takes no sample while it waits for standing hosts to release a stopped job.

## Campaigns

`benchmarks/campaigns/memory_limits.py` runs random jobs and sweeps under a limit between half and twice their unlimited peak. Seeds from 1,000 served to set the constants.

| Seeds | Code | Finished with the same digests | Refused, and cannot fit | Refused, but fits | Failed | Killed |
|---|---|---|---|---|---|---|
| 0 to 99 | b21646e3 | 90 | 9 | 1 | 0 | 0 |
| 200 to 229 | 23d537fe, with a tenth of the constants for processes, nodes, sensors and rounds | 28 | 1 | 0 | 0 | 1 |
| 300 to 399 | 6e4e4e1d | 89 | 7 | 3 | 1 | 0 |
| 500 to 599 | 8970b986 | 87 | 9 | 2 | 1 | 1 |

- The wrong refusal of the first row had a limit of 211 MiB, and needs 205.
- The second row tests the watch: its estimates were as low as 0.19 of the peak. The killed sweep restarted and finished.
- The third row's wrong refusals had limits of 202, 383 and 230 MiB, and need 202, 377 and 206. Its failed job had finished, but its report inherited the data set.
  The server now releases that first, and the same command finishes in its 241 MiB. The campaign was not repeated after that.
- In the third row, `plan` gave 0.89 to 1.49 times the peak of 79 jobs, and 0.82 to 1.58 times that of 21 sweeps. One job and three sweeps were outside 0.9 to 1.5.
- The last row's wrong refusals had limits of 217 and 203 MiB, and need 205 and 197. Its [killed job](bugs/killed-while-loading-a-data-set.md) and its [failed report](bugs/report-processes-exhaust-memory.md) now finish. The whole campaign was not repeated.
  `plan` gave 0.85 to 1.66 times the peak of 82 jobs, and 1.01 to 1.80 times that of 18 sweeps. Four jobs and two sweeps were outside 0.9 to 1.5.
