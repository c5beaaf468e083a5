# The roofline of a sweep

[kernel-roofline.md](kernel-roofline.md) continues this entry, and has later figures.

## Problem

`sweep.toml` was no faster than in release 15c6c52e. The targets were 1.25 times, and 1.6 with `--processes 1`.

## Where the time goes

`perf` sampled eight lab jobs on five vCPUs of a busy Zen 5 machine, with each process named by its role. One run, in percent of the samples:

| Role | Training kernels | Interpreter | Linux | Other libraries | All |
|---|---|---|---|---|---|
| Workers, both halves | 33.4 | 3.9 | 1.1 | 2.0 | 40.4 |
| Relays | | 12.9 | 4.6 | 2.5 | 20.0 |
| Satellites | | 10.0 | 3.6 | 2.6 | 16.2 |
| Coordinators | | 2.4 | 1.6 | 0.9 | 4.9 |
| Sensors' hosts | | 1.8 | 0.5 | 0.3 | 2.6 |
| Verification | | 1.3 | 0.3 | 0.8 | 2.4 |
| Evaluation, dispatcher, launcher, forks and report | | | | | 5.8 |
| Idle, and Linux's workers | | | | | 7.7 |

By Python's stacks, the nodes' own code is 16% of the CPU time. Sockets with `epoll` are 6.1%, logs 3.4%, disks 3.2%, the starts of jobs in hosts 3.3% and SHA-256 2.1%. No other line has 0.7%.
A version has 1,187 slots of relays and 1,272 of satellites. In the field scenario it has 1,508 and 1,802, and a checkpoint costs 1.3 CPU-s.

That machine overstates what the hosts cost. On 32 saturated vCPUs of a Zen 3 machine, with AVX2, one run each in us a clip:

| | Training kernels | Other user time | Linux | Idle, I/O and steal | All |
|---|---|---|---|---|---|
| Default | 94 | 50 | 16 | 16 | 176 |
| `--processes 1` | 96 | 33 | 9 | 21 | 160 |

The first two columns divide the user time by `perf`'s samples. The kernels take 33 us a clip on the five vCPUs. So one process for each job saves 40% of the CPU time there, and 13% here.
Probably two vCPUs share a core, where a host's stall lets its sibling train.

**The kernels alone limit that machine to 1.85 times the default's rate.** For 1.25, all else must shrink by 43%. For 1.6 with one process, by 78%.

## Why a host is slow

`choose_gateways` takes 2.7 times as long in a relay's own process as in a shared one, and all node code 1.7 times. A ring of forked processes on one core
ran the same calls of the standard library twice at each wake-up:

| Processes | 1 | 2 | 4 | 12 | 40 | 200 |
|---|---|---|---|---|---|---|
| First run, us | 88 | 96 | 66 | 169 | 270 | 306 |
| Second run | 84 | 89 | 56 | 58 | 86 | 95 |

So a switch costs little, and the penalty is one of capacity. Reference counts and inline caches give each process its own copy of every object that it touches.
A dependent load from memory takes 180 ns there. With huge pages for the whole heap, the penalty of 40 processes was 120 to 156 us against 146 to 192, for 86 MB a process.
With the interpreter's text in a huge page it was 133 to 153. That agrees with [the prefetches](wake-up-cost.md), and neither was built.

## Changes

| Change | Gain by itself |
|---|---|
| A worker's empty turn is one byte without a buffered stream, and the child's CPU time is read once a round. Views and settings are built once a round. | With the next: the workers' time outside kernels fell from 0.182 to 0.164 of the kernels', or 0.7% of the sweep. One pair. |
| Fewer passes pack a payload | 55 to 33 us, with warm caches |
| The launcher imported NumPy before it started the fork server | 0.09 s |
| Disks are compacted in threads | 0.31 and 0.33 s of a job's end became 0.18 and 0.26, under more load |
| Jobs sync their logs at different intervals. All had done so together, with 53% to 70% of the cores busy for half a second. | Not timed |
| Frames are parsed from one `bytes`; heaps are trimmed every 10 s and collected after eight jobs; only holders confirm copies; a pass is joined only in a plan file | None measurable: relays 0.534 to 0.541 of the kernels' time, satellites 0.451 to 0.443 |

The versions and link logs of eight lab jobs are unchanged.

## Result

15c6c52e and 1fc995ac, alternately on 32 vCPUs of Zen 3. The later commit also has new features, so no ratio is of these changes alone.
The first run of 15c6c52e had the most steal time.

| Wall s | 15c6c52e | 1fc995ac | Ratio of the medians | Target |
|---|---|---|---|---|
| `week.toml` to 4,800 s | 332, 310, 298 | 122, 112, 113 | 2.7 | 2.5, met |
| `sweep.toml` | 68.3, 48.1, 50.3 | 61.4, 55.1, 51.0 | 0.91 | 1.25, missed |
| With `--processes 1` | 75.7, 63.9, 62.7 | 49.4, 46.4, 45.0 | 1.38, or 1.08 against the former default | 1.6, missed |

The week's earlier ratio, 2.4, is from another machine, and the changes above explain at most a few percent of the difference.
In the two quieter pairs, `sweep.toml` took 123 and 116 us a clip of user time, against 109 and 115. With one process it took 107 and 103, against 96 and 95.
So a clean job needs more CPU than in that release. Both ran four lab jobs with `--processes 1` at once on the same four vCPUs, with sampled stacks. In one such pair:

| CPU s | 15c6c52e | Now |
|---|---|---|
| Training | 45.8 | 45.4 |
| Sockets: such jobs now share a pool of workers, and a result crosses two | 0.1 | 2.1 |
| Compressing the logs, packing their steps, and decompressing them | 0 | 1.8 |
| Starting rounds, with their prediction | 1.2 | 2.5 |
| Hashes and disks | 5.4 | 3.6 |
| All | 75.2 | 81.4 |

The other 3 s are spread over dozens of files. So no single change returns the difference.

## No gain

| Option | With | Without |
|---|---|---|
| 40 jobs at once, on 32 vCPUs, s | 72.6, 61.7 | 74.7, 58.2 |
| Each host on one core | 61.4 | 58.2 |
| 20 jobs of one process at once, instead of 40 | 60.2, with more steal time | 57.7 |
| Readers in parallel for the verdict of a job of five versions, s | 0.69, 0.55 | 0.63, 0.64 |

All were patches of one line. With 40 jobs at once, most outlast `runtime.checkpoint_interval_s` on that machine, and save a checkpoint.

## Not built

| Option | Expected gain | Why not |
|---|---|---|
| A native poller and parser of frames | 2% to 3% | TLS and shared blobs need the Python one too. |
| mypyc for the backends | 8% | A compiled module would shadow its source in every checkout, and need a wheel for each Python version. |
| Uploads that stay packed up to the aggregator | 0.6% to 1.2% | Links slice them, and checkpoints and carriers store them. |
| Small log frames without compression | 0.8% | 100 kB more a version |
| Link rows that are written in batches | 0.9% | A kill would lose rows. |
| Detached bodies with failed contacts | 1.5% of `week.toml` | A redundant copy is nearly always lost, and the destination cannot know that. It would have to keep the body of every packet that took a detour. |

## Wrong guesses

- Shorter Python paths in the transport were expected to save 1%. The cost is in the first touch of each object, system call and library, not in the lines between them.
- Five cores were taken for a model of 32.
