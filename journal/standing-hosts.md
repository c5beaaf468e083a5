# Standing hosts, and the sweep's speed

## Problem

The release ran three lab jobs at a time, since each had 312 processes of its own. A job is mostly serial, so
over a third of the cores were idle, and every job paid for its forks, page faults and exits.

## Decision

A sweep starts one process for each satellite, relay and sensor group, which serves that node in all its jobs.
Each job keeps its own coordinator, nodes, disks and logs. A job whose scenario kills nodes [at first](shared-jobs.md) got processes of its
own. A standing host that dies is not replaced: all are killed, and their jobs continue from a checkpoint or start
again, which gives the same result.

With 20 jobs, hundreds of processes can train at once and evict each other's activations. A round therefore takes one
of three permits a core, and hosts run under `SCHED_BATCH`, so that a wake-up does not preempt a round.

## Each change

32 vCPUs, wildlife30. The host was busy: the training ceiling was 86 to 100 us a clip, against 50 on a quiet one,
and identical runs differed by up to 40%. Rows with one figure are one run. Differences under 10% are not established.

| Whole sweep | Wall, s |
|---|---|
| Standing hosts alone, median 7 versions | 164, 145 (35 GB written) |
| The same with `SCHED_BATCH` and `nice` | 151 |
| The same with 3 cores reserved for satellites | 146 |
| The same on tmpfs | 118 |
| With the batched cut, [fused rounds](fused-rounds.md), the [new disk](node-disk.md), no round past the target and the [adaptive step](adaptive-strategy.md), median 5 versions: 16, 10 and 8 jobs at once | 112 (much steal time), 91, 86 |
| 20 jobs at once, 1.5 permits a core | 73 |
| **20 jobs, 3 permits a core, `SCHED_BATCH`** | **67** |
| 40 jobs at once, 67 sensor groups | 71 |
| `--processes 1`; `--processes 43` | 66; 67 |

Four changes of the fifth row were later timed against their parent commits: the sweep's 16 jobs of seeds 1 and 2, alternately, on
8 vCPUs. Each row has a machine of its own, so rows do not compare.

| Change | Parent, s | With it, s | Clips, millions | Gain in the median |
|---|---|---|---|---|
| The batched cut (7c49689) | 217.6, 199.1, 198.3 | 215.0, 203.3, 197.4 | 8.24 to 7.98 | None |
| Fused rounds (b05964d) | 98.2, 86.6, 88.7 | 83.5, 81.1, 85.8 | 4.85 to 4.91 | 6% |
| The new disk (a533de8) | 83.1, 74.6, 75.0 | 68.0, 69.2, 67.4 | 4.85 | 10% |
| The stop at the target (2fcfe82) | 152.6, 152.8, 118.6 | 130.2, 131.8, 130.4 | 8.30 to 7.28 | 17%, from fewer clips; one run of the parent was faster |

| 12 jobs of 4 versions | Without, s | With, s | Kept |
|---|---|---|---|
| 1.5 permits a core (tmpfs) | 29.4, 21.8, 19.9 | 22.7, 19.6, 19.7 | Yes |
| `SCHED_BATCH`, added to those | 22.7, 19.6, 19.7 | 21.0, 19.6, 19.0 | Yes |
| Control messages inside grants and reports (84bc146) | 31.1, 26.4, 24.6 | 29.4, 25.9, 26.4 | No |
| Bulk envelopes by reference to shared memory (53b1559) | 31.1, 26.4, 24.6 | 30.6, 25.5, 25.4 | No |
| Grants and reports in shared memory (6ae7194) | 22.2, 20.1, 20.0 | 22.7, 20.4, 19.9 | No |

A relay now takes a download at the poll after its last byte, which its transmission time gives in advance (e04a45b).
That cut a version's slots from 484 to 407 and its wake-ups from 2,707 to 2,554. The sweep gained nothing. A job alone took
0.96, 0.78 and 0.94 s a version, against 1.09, 0.98 and 0.97.

## Failures and wrong guesses

- Standing hosts alone were expected to fill the idle cores. They moved the wait to the disk, and gained nothing until
  the nodes wrote a third of the bytes.
- System calls were thought to dominate a wake-up. Removing sockets from the path changed nothing, because the cost is the
  interpreter's cache misses in a process that last ran milliseconds ago.
- A coordinator that spins instead of blocking: 0.84 and 0.78 s a version, against 1.04 and 0.79.
- Huge pages for the heaps left the interpreter's share as it was, and doubled the kernel's time.
- Nor did it help to apply `MADV_COLLAPSE` to the seven or so ranges of 2 MiB in which a host had copied pages, inherited objects included. TLB misses were
  the suspect. In three alternating sweeps of 16 jobs on 8 vCPUs, the interpreter took 0.69, 0.68 and 0.67 of the kernels' time without it, and 0.68, 0.70
  and 0.64 with it, for 2.8 GiB more.
- Starting jobs with identical timelines together, so that a host's wake-ups coincide: no gain.
- Filling pymalloc's pools before the fork did not reduce the 5.5 MB that each process copies.
- A sync still blocked its host process, and so that node in the other jobs, until [syncs were deferred](syncs.md).

## Result

Release 5a3c2b2 and a99700c, alternately on the same machine. The release's benchmark also samples PSS, which costs it some time.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| The release's wall time, s | 180.0 | 169.9 | 163.9 | |
| Now | 65.8 | 66.1 | 65.3 | |
| Jobs per hour, over the release's | 2.73 | 2.57 | 2.51 | 2.2, met |
| From more clips a second | 1.62 | 1.52 | 1.49 | |
| From fewer clips: 11.7 million instead of 19.8 | 1.69 | 1.69 | 1.69 | |
| Clips a second, over the pool's | 4.18 | 3.72 | 3.98 | 4, missed in two |
| `--processes 43`, over the pool's | | 3.96 | | 5.5, missed |
| 8 jobs on 8 vCPUs, over the release's | 2.00 | | | 2, at the limit |
| One lab job, over the pool's | 2.02 | 1.92 | 1.97 | 3, missed |
| Its PSS, GiB | 3.37 | 3.36 | 3.38 | 2.5, missed |
| `faults.toml`'s CPU a clip, over the lab's | | 1.28 | | 1.3, met |
| Busy share | 0.83 | 0.81 | 0.83 | 0.9, missed |

The sweep runs at 41% to 48% of training alone. To try next, by expected gain: forwarding and link accounting in native code or
in arrays, since the interpreter takes about 45 us a clip; the first and last 5 s of a sweep, which are mostly idle; syncs in a thread.
