# The pool's order, its starvation, and a sweep's time outside the hosts

## Problem

At full size, machines with one to three jobs left cores idle for 6% of all core time. A round took 14.4 ms in the pool, and the short sweep idled for 9%.

All figures are of `field.toml` on four vCPUs of a busy Xeon, whose speed drifts by over 10%. The workers were forced under `SCHED_IDLE`, as on eight cores.
A *span* is the time from the first round to the last. Its ratio to the rounds' CPU time per core removes most of the drift.

## Where a round's time goes

`kernel_benchmark.py` took 35.9 us a clip, or 11.5 ms for a round of 320 clips, without the loss and the optimiser. The sweep just before it took 12.5 ms a round, both at cut 1.
So neither preemption by the hosts nor the gathering of clips slows the kernels by much. The workers' samples in a sweep of both cuts, at normal priority:

| Native module | Interpreter | Linux | libc | SHA-256 | NumPy and zlib |
|---|---|---|---|---|---|
| 87.5% | 6.0% | 2.4% | 1.5% | 1.2% | 1.0% |

The same 200 rounds took 11.70, 11.35 and 11.33 ms in one process, and 12.02, 11.69 and 11.64 ms in two on one core. That boundary stays, because the sensors run the front layers.
No function of the interpreter's share has 0.05 ms. Nothing in a round was changed.

## The order of the queue

A job alternates between a burst of 200 rounds and a serial phase of uploads, the commit and the distribution. In order of arrival, two jobs' bursts end together, and their serial phases then coincide too.
The queue now serves all rounds of one job and base version before the next such group.

| Two jobs | In order of arrival | By group |
|---|---|---|
| Eight workers that sleep 45 ms a round, span in s | 42.5, 42.8, 43.4 | 41.4, 41.0, 40.3 |
| Their time without any round | 12.2%, 12.8%, 13.8% | 10.6%, 9.6%, 8.6% |
| With 18 ms, where the hosts are the limit, span in s | 31.4, 32.4 | 29.5, 34.2 |
| Four real workers and half the sensors, span ratio | 2.736 | 2.741 |

The first row stands for eight cores. On four, two serial phases nearly fill the machine, so the order does not matter.

## Workers that the sweep itself starved

A worker that gets under 5% of its core for two seconds exits, and the pool then runs at normal priority for 20 s or more. That protects against other programs, but a log of the workers' forks showed three causes within the sweep.
Normal priority left 4.5% and 6.2% of a span idle, against 2.4% twice.

| Cause | Change | Before | After |
|---|---|---|---|
| A follower's step computes for 3 s, and Linux leaves it on one core | It moves to the next core every 20 ms | Two jobs of 78 versions: 2 replacements of the pool, slowest round 2.8 s, span ratio 2.117 | None, 0.7 s, 2.076. One run each. |
| A short job's verification, likewise | The same | Eight jobs: slowest round 1.5 and 1.1 s, span ratio 2.020 and 2.023. A third run, on a busy disk, had 2 replacements. | 0.8 and 0.9 s, 2.009 and 1.990, with the hashing below |
| The standing hosts' start | The workers are forked at the first round | A replacement at the start in 2 of 3 runs | In none of 6 |

On four real machines of eight cores, with the follower's rotation and the late fork, no pool was replaced in ten minutes until the jobs' final verdicts. Their readers do not rotate.
Those machines idled for about 3% with two jobs, and under 1% with three.

| Option | Why not |
|---|---|
| Workers under `SCHED_IDLE` without a core of their own | Span ratios of 2.772 and 2.891, against 2.736 and 2.741. The slowest round was no faster. |
| The follower under `SCHED_IDLE` | Not built. Other programs would starve it, and it could not raise its priority for the verdict. |
| The dispatcher repeats a stalled round on an idle worker | Not built. The user's code would run twice at once. |
| The job with the lowest version first | Not built. A new job would starve an old one. |
| The follower and the evaluator wait for an empty queue | Not built. They have one thread each, and the queue is empty for too little of the time. The estimate was 0.5% of a sweep. |

## A job's end

[Format 6's final check](record-checksums.md) hashed a job's files in threads. Most are a few KB, so the threads contended for the GIL.
It now uses threads only if the mean file has 128 KiB. For 571 files, 0.35 to 0.39 CPU-s became 0.07 to 0.11, and 0.26 to 0.29 s of wall time became the same.

`check_resolved_inputs` runs only when a job is continued, and `describe_run` takes 0.05 s. Neither explains [format 6's cost](format-6-cost.md).

| No gain, for a job of ten versions | With | Without |
|---|---|---|
| Four readers for its verdict, wall s | 1.15, 1.13, 1.02, and 0.4 to 0.6 CPU-s more | 1.34, 1.39, 1.01 |
| Four readers for the summary's traffic | 0.19, 0.17, 0.17, and 0.1 to 0.2 CPU-s more | 0.37, 0.38, 0.32 |
| Evaluation in batches of 32 or 16 clips instead of 64, CPU-s | 0.103 and 0.109 | 0.100 |

The readers would shorten only the last job, and cost every job their CPU time.

## What remains

- **The start** takes 3.0 s for two jobs: the launcher's imports 0.3 s, the fork server's 0.6, the data 0.2, the checks 0.2, and then the hosts' forks and the jobs' starts.
  Without cached bytecode, as in an editable installation under `PYTHONDONTWRITEBYTECODE`, the imports take 1.7 s instead of 0.9.
- **The end** takes about 3 s after the last round: the drain 0.4 s, the summary's traffic 0.3, the final check and sync 0.2, the verification 1.1 to 1.6 beside the figures, and the report 0.3.
- **A lone job** has no round for 26% of its span. A tenth of that phase is the coordinator's work between slots, whose largest parts are the availability and the version's files, with 10 ms a version each. The rest is the slots.
- **The verifier's profile is flat.** Its largest function has 5%. An evaluation is 85% kernels.
- **A job's start in its 312 hosts** takes 0.9 CPU-s, of which unpickling is 0.4.

## Wrong guesses

- The hosts' preemptions were expected to evict the kernels' data. The halves' turns explain only 10 of a round's 30 context switches, but the kernels' time is about the benchmark's.
- A first trace showed 8 idle core-seconds beside a filled queue. It had counted the repeated rounds of replaced workers as queued.
