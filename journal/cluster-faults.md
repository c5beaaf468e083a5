# An independent check on several machines

## Problem

Speculation, deferred syncs and packed payloads had met machine faults only in their authors' tests. This check read the promises
afresh from README.md and docs/, and judged them from the clients' record.

## Method

Five virtual machines of 4 cores: a launcher with two Dask schedulers (plain and TLS), three workers, and one for sweeps. Each job had its own
seed of `fault_scenarios.py`: 30 relays, new geography, lossy links and scheduled faults. Up to seven commands ran at once, and each was repeated until it ended.

| Jobs | Versions |
|---|---|
| `compact`, root on the launcher, a model of 1.2 MB, speculation; then an extension and a fork | 16, 20 and 12 |
| `compact`, root on a worker, with and without `scaffold.py` | 40, and one of 120 |
| `compact` with TLS and that model | 24 |
| `spread` with TLS, with `scaffold.py` or that model | 30 or 10 |
| A sweep on the cluster, and sweeps on one machine that resume by replay or by cold starts | 16 or 24 |
| A run of cdc722c, killed at version 3 and continued on the cluster | 14 |

Three series of 4 to 5 minutes had 19 power losses, in which a disk dropped its unsynced writes. They also had a destroyed worker, two-way and one-way
partitions of 8 to 22 s, 3 to 5% packet loss with delay, pauses, and SIGKILL of launchers and coordinators.

A separate process copied each version's digest, and every 6 s each acknowledgement and refusal, to a disk without faults. After an interruption, those versions
had to be in `versions/`. Where the nodes' disks were local, `recover` had to find them, and `verify` had to pass. At the end, the versions, the three history
exports and `metrics.csv` were compared with the same job's on one machine. `verify` judged every job, and the independent checker those with payloads.

## Results

All 35 completed jobs without an unplanned fault or a cold start equalled their references. One more diverged at the same version as its reference.
No recorded version changed, every recorded acknowledgement is in exactly one version, and no recorded refusal is in any.

| Finding | Cause | Change |
|---|---|---|
| A spread job with TLS stalled in the first checkpoint after each of three resumes. | That checkpoint fills the socket's buffers. `send` gave OpenSSL a whole frame, and the repetition gave it 256 KiB, which it rejects. The connection dropped its backlog and stayed open. | Every TLS write has the same limit. Any write error closes the connection. |
| A job with a plug-in on a worker was "only partly checked": no version was recomputed. | `verify` resolved the worker's relative paths against the working directory. | It resolves them against the run's. |
| A failed spread job had a P3 violation for every version. | Its disks were still on the machines. | That is an omission until the job has finished. |
| The SCAFFOLD example fell to chance from version 13 on, on one machine too. | Its learning rate, 0.05. At 0.02, one of two seeds diverged by version 40. | The example has 0.01. The fault jobs kept 0.05. |
| Two of three workers of a spread job lost power at once, which left four old versions on one satellite or none. | It is beyond the promises. The job continued, lost no acknowledgement, and reported P3. | docs/cluster.md had promised that it fails instead. |

The checker's F2 failed in many jobs, for causes that lie in their scenarios. Under the diverged SCAFFOLD, or FedAvg with few contributions, an exclusive species
had a recall of 0. With rounds of 38 minutes, scheduled crashes and stale refusals kept one or two relays out of every version.

A partition of 185 s between two workers of a spread job, with a hang timeout of 15 s, cost only wall time. docs/cluster.md had promised a restart after ten timeouts, but the minimum is 600 s.

## Can a wrong speculation reach a result?

No path was found. The cache's key is the whole encoded request: the plan, with any relay state, and the SHA-256 of the base version, which
the dispatcher checks against the file. The balancer names rounds by a shorter key, but never gives one machine two rounds with the same key. The compared
jobs took over 4,900 speculated rounds, in forks and extensions too.

## A wrong assumption of the test

The first series' cold starts after power losses had 119 violations, all for absent history rows. The test's power loss keeps the kernel running, and `verify` excuses such
rows only after a reboot. From the second series on, the test replaces the watermark's boot id after each loss, as `power_loss.py` does. Those jobs then had omissions and no
violation. An unsynced marker could prove a loss without a reboot, but its survival proves nothing (power-loss.md), so none was added. The independent checker has no allowance
for lost rows, and rejects these jobs either way.

## After the last fix

The second series was repeated on `3c2e83c` with new seeds: 7 power losses, a destroyed worker, two partitions, a pause, packet loss and 7 kills, over 22 jobs.

| Judge | Result |
|---|---|
| The reference on one machine | All 16 jobs without an unplanned fault or a cold start are equal. |
| The separate record | 520 versions and 8,156 outcomes, none changed, lost or doubled |
| `verify`, 20 directories | 19 have no violation. One missed P4's rule 2, because SCAFFOLD had diverged and all 28 outcomes in the interval were refusals. |
| The independent checker, 14 directories | 4 pass, 7 fail only F2, and one has absent rows after a cold start. It stops with an `IndexError` on the two that diverged, because their training never stopped. |

## Not covered

Machines of different CPU types, a partition between two workers for over 600 s, and a power loss that tears a block.
