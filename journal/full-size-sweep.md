# Where the time of the full-size sweep goes

All figures are of `benchmarks/scenarios/week.toml`: 40 jobs of a simulated week each. They are of commit ce4b07bf, up to [the second run](#the-second-run).

## The main job at full size

The question for real machines was whether all of week.toml finishes right, and where its time goes. It had never been run whole.

It exited with 0 after **4,801 s**, with 40 clean verdicts and 72 GB of results. That is one run, with the commands and TLS of docs/cluster.md and no override, on 16 workers and a launcher of 8 AMD EPYC cores each. They were shared virtual machines, whose kernels' rates differed by a factor of 1.9.

| | Seconds | How it was counted |
|---|---|---|
| Measured | 4,801 | From the command's start to its exit |
| The limit: the kernels alone | 1,450 to 1,714 | 3.18 billion clips, over the summed rate of `kernel_benchmark.py` on all 128 cores at once: 2.20 million a second before the run, and 1.86 after the last verdict. Their mean gives 1,570 s. |
| Today's CPU time, spread perfectly | 3,381 | The workers' 432,779 CPU-s over 128 cores |

| Phase ends, s | Half of the machines | 90% | Last |
|---|---|---|---|
| Start | 10 | 10 | 10 |
| Training | 3,774 | 4,026 | 4,262 |
| Verification | 3,790 | 4,054 | 4,282 |
| Transfer and installation | 4,628 | 4,786 | 4,786 |
| Report and exit | | | 4,801 |

The transfer's row partly measures the output volume. No machine's disk held 72 GB, so it was striped over six further machines, and wrote at most 271 MB/s. That also slowed the moves. One result alone took 24 s. The hypervisor stole 20% of the launcher's time. From 4,365 s on, during the transfers, the idle workers also ran the second benchmark and a test of `--join`.

| The workers' time until 4,026 s | Share |
|---|---|
| Computing: training | 44.4% |
| Computing: hosts of satellites, relays and sensors | 12.5%, 11.5% and 2.5% |
| Computing: coordinators; verifiers and evaluators; Linux's threads | 3.1%; 3.4%; 2.7% |
| Sending: Dask, TLS, copying and the network | 3.2% |
| Waiting for the disk | 0.1% |
| Stolen by the hypervisor | 5.6% |
| Idle with no job, one job, and more | 5.4%, 3.6% and 2.7% |

The shares add up to 101%, because process times and `/proc/stat` are separate counters.

**Why the last were last.**

- The last job stayed on a worker that lost 2.5 of its 8 cores to the hypervisor, and ended 236 s after every other. Why it never moved was not traced.
- The two before it had moved 12 and 6 times. There were 97 moves of 24 jobs, each leaving its job on no machine for about 45 s. A restored job first recomputes its past contacts, and that stall is then taken for its speed. Adding `contacts.partial.csv` to the copy made the small case pass, in one trial.
- At the last verdict, 31 results were not yet installed. The checkpoints' copies (24 GB) are discarded, and each whole result is stored as parts, read back, unpacked and hashed.

| The launcher at, s | Busy cores | Its RSS, GB | The scheduler's, GB | Output, GB |
|---|---|---|---|---|
| 240 | 1.1 | 2.9 | 0.3 | 2 |
| 2,160 | 2.1 | 8.9 | 2.5 | 17 |
| 3,906 | 2.4 | 20.2 | 4.7 | 72 |
| Its peak | | 20.8 | 4.9 | 89 |

The launcher wrote 243 GB in all, and the workers 1.7 TB. Training has little left to gain: 228,787 CPU-s, against 186,000 to 219,000 for the kernels alone. No host's profile has a hot function.


## Method

- The cluster was the manual's: a Dask scheduler on the launcher's machine, one worker on each other machine, and TLS.
- A sampler on each machine read `/proc` every 4 s: each process's user and system time by its role, `/proc/stat`, memory, disk and network bytes.
  It took 0.1% of the machines' time. So each phase's end is exact only to 4 s.
- A machine has finished a phase when its last job has. The shares are CPU seconds over the 515,557 core-seconds that the workers had until 90% of them had trained.
- The limit divides the sweep's clips by the kernels' rate on the same machines, with all cores busy. It counts no protocol, sync, hash or verification.
  The measured time is 3.1 times the mean limit.
- The job has no single requests, so there is no table of latencies.

## On one machine

week.toml with `stop.max_time_s = 4800`, on 32 idle vCPUs (AMD EPYC), twice each, alternately. A plain PyTorch pool trained 91,000 clips a second there, in one run.

| | Wall, s | Clips/s | User, s | System, s | Idle, s |
|---|---|---|---|---|---|
| Default | 88.4, 84.7 | 289,000, 302,000 | 2,220, 2,124 | 343, 327 | 245, 253 |
| `--processes 1` | 64.3, 59.9 | 397,000, 426,000 | 1,754, 1,655 | 147, 143 | 144, 114 |

So the process for each node costs a factor of 1.4, which bounds what cheaper plumbing alone can gain. [Wake-ups](wake-up-cost.md), [field rounds](field-rounds.md), [compiled modules](compiled-modules.md) and [the kernels' roofline](kernel-roofline.md) have what was tried.

## What to change

The kernels are near their limit. The time is lost in three places:

| Where | Measured | Kind | Remedy |
|---|---|---|---|
| The hosts | 26.5% of the machines' time | Machines were busy | Fewer wake-ups for a contribution |
| The results' transfer | 504 s after the last verdict; 243 GB written for 72 kept | Tail | Send and write each byte once |
| Moves and the last job | 97 moves of 45 s; 488 s from the median machine to the last | Tail and waiting | Count a move's cost, and move or repeat a slow machine's last job |

## The second run

The questions for real machines were written down first:

1. Do the incremental copy and the planner of moves behave on machines of unequal speed as they do in namespaces?
2. How long does all of week.toml then take, where does its time go, and do the launcher and the scheduler stay within 4 GiB and 1 GiB?

Ten jobs on four workers answered the first. A fifth of the week took 683 s, or 2.3 times its limit, with 4.7% idle and 4 s on no machine for a move. A shorter trial on a striped volume agreed.
They showed [moves on start-up noise](bugs/move-on-part-of-a-version.md), and hid that forty jobs saturate the launcher.

The whole sweep then ran once at f1971969, with the same method and sizes of machines. The output volume wrote 239 MB/s. It exited with 0 and 40 clean verdicts.

| | ce4b07bf | f1971969 | Target |
|---|---|---|---|
| Wall time, s | 4,801 | **3,632** | |
| Jobs an hour | 30.0 | 39.6 | |
| The kernels' limit, s: before, after, and by their mean rate | 1,450, 1,714, 1,570 | 1,541, 1,608, 1,574 | |
| Wall time over that limit | 3.1 | **2.3** | 2, missed |
| The CPU time, spread perfectly, s | 3,381 | 3,156 | |
| Start: half of the machines, 90%, last, s | 10, 10, 10 | 9, 13, 13 | |
| Training | 3,774, 4,026, 4,262 | 3,377, 3,573, 3,597 | |
| Verification | 3,790, 4,054, 4,282 | 3,397, 3,593, 3,617 | |
| Transfer and installation | 4,628, 4,786, 4,786 | 3,416, 3,604, 3,623 | |
| From 90% to the last, in training | 4.9% | 0.7% | 2%, met |
| From the last verdict to the exit | 10.8% | 0.4% | 2%, met |
| Moves, and their job-seconds on no machine | 97, 3,844 | 16, 1,064 | |
| The hosts' CPU-s | 136,647 | 117,594 | Half, missed |
| The launcher's RSS | 20.8 GB | 2.4 GiB at 2,685 s, and growing | 4 GiB, peak not recorded |
| The scheduler's | 4.9 GB | 1.05 GiB at the end | 1 GiB, missed |
| A worker's peak disk, GB | 18.9 | 7.8 | |
| Bytes written for each one kept, with checkpoints' states | 3.4 | 1.7 in the first 1,661 s | 1.3 without them, not separated |

| The workers' time until 90% had trained | ce4b07bf | f1971969 |
|---|---|---|
| Computing: training | 44.4% | 49.5% |
| Computing: hosts of satellites, relays and sensors | 12.5%, 11.5%, 2.5% | 12.2%, 11.4%, 2.2% |
| Computing: coordinators; verifiers and evaluators; Linux's threads | 3.1%; 3.4%; 2.7% | 3.4%; 3.7%; 2.6% |
| Sending: Dask, TLS, copying, the network and other processes | 3.2% | 3.2% |
| Waiting for the disk | 0.1% | 0.2% |
| Stolen by the hypervisor | 5.6% | 3.7% |
| Idle with no job, one job, and more (target: 5% in all, missed) | 5.4%, 3.6%, 2.7% | 4.5%, 2.0%, 2.1% |

**The launcher's samples after 1,661 s, and `results.csv`, were lost**: the machines were released before their copy was checked. The workers' samples are complete, and the jobs' ends were read from the launcher's output during the run.
So the limit uses the first run's count of clips, and the two runs' digests were not compared. They are equal for the first 4,800 simulated seconds. The launcher was also profiled for 15 s, and the scheduler's heap inspected twice, during the run.

**Why the last were last.** [The launcher was saturated](incremental-copy.md) by periodic checkpoints, at 25 MB/s and 1.25 cores. A moved job committed its next version after 12 to 346 s, where the trials took about 4.
The planner counted that cost and moved little, so half of the machines had finished 220 s before the last. The three last jobs had each been on no machine for 52 to 164 s.
The first results took up to 150 s to install. The fixes of that saturation and of both heaps, and checkpoints at commits, came after this run and are not measured at full size.

### On one machine

30283b74 and ce4b07bf, alternately on 32 vCPUs (AMD EPYC), in wall seconds. The last two rows are of 55b9df0a, on another such machine. The host was contended in each first run of ce4b07bf.

| Sweep | Now | ce4b07bf | Ratio of the medians | Target |
|---|---|---|---|---|
| week.toml to 4,800 s | 117.0, 116.8, 105.5 | 139.6, 115.2, 117.8 | 1.01 | 1.2, missed |
| sweep.toml | 53.0, 46.6, 48.2 | 59.6, 50.5, 47.8 | 1.05 | 1, met |
| models.toml | 118.4, 108.2, 115.7 | 129.2, 108.3, 114.9 | 0.99 | 1, within the noise |

No difference exceeds the noise. The first row [had been 4.6% slower](format-6-cost.md). The digests of the first two are the release's. Those of models.toml already differed before these changes.

### What stands in the way

The workers' CPU time alone, spread perfectly and with nothing stolen, is 2.0 times the limit. So no schedule reaches the target: without idle time, this run would have taken 2.1 times the limit.

| Part | CPU-s over the kernels' 201,500 | Why it stays |
|---|---|---|
| Training | 1.12 | [Seven eighths of it are the kernels](pool-order.md). |
| Hosts | 0.58 | [A wake-up's fixed cost is only 0.13 ms](wake-ups.md), and two thirds of them are needed. The rest is the interpreter's [cache misses](frame-cost.md) in [hundreds of small functions](node-cost.md), and [syncs, hashes and logs](cell-and-disk-cost.md). |
| All others | 0.30 | No part exceeds 0.08, and the profiles of the coordinators, verifiers and evaluators are flat. |

Those entries have each change's own gain, and the options that failed. Halving the hosts needs fewer messages, which changes simulated times, or fewer processes.

## The third run

The questions for real machines were written down first:

1. After the fixes of the launcher's saturation, do the launcher and the scheduler stay within 4 GiB and 1 GiB for all of week.toml, and what does a move then cost? One machine cannot run forty such jobs at their real rate.
2. If one worker is destroyed and the launcher is cut off, does the sweep end with forty clean verdicts, and with the digests of undisturbed jobs?

A short trial on three workers first checked the scripts and both faults. It hid the stall below.

The whole sweep then ran once at 509c1578, by the same method. One worker was destroyed at 528 s, and an empty one joined at 616 s. The launcher's machine, which has the scheduler, was cut off from all workers from 742 to 804 s.
It exited with 0 and 40 clean verdicts. A 17th machine ran two of the jobs undisturbed, without Dask: one of the destroyed worker's, and one that had moved. **All their versions and their `metrics.csv` are byte-identical.** The other 38 were not compared.

| | ce4b07bf | f1971969 | 509c1578, with both faults | Target |
|---|---|---|---|---|
| The launcher's peak RSS | 20.8 GB | Over 2.4 GiB | **1.26 GiB** | 4 GiB, met |
| The scheduler's | 4.9 GB | 1.05 GiB | **0.18 GiB** | 1 GiB, met |
| A worker's peak memory; disk, GB | 18.9 of disk | 10; 7.8 | 10.8; 8.0 | |
| The output's peak; final size, GB | 89; 72 | 71 at the end | 75.1; 75.1 | The check's 86 covers it |
| Bytes written for each one kept, with checkpoints' states | 3.4 | 1.7, in part of the run | 1.54 | |
| Wall time, s; jobs an hour | 4,801; 30.0 | 3,632; 39.6 | 3,465; 41.6 | |
| The kernels' limit, s: before, after, by their mean rate | 1,450, 1,714, 1,570 | 1,541, 1,608, 1,574 | 1,076, 1,131, 1,103 | |
| Wall time over that limit | 3.1 | 2.3 | **3.1** | 2, missed |
| Start: half of the machines, 90%, last, s | 10, 10, 10 | 9, 13, 13 | 18, 18, and 650 for the new one | |
| Training | 3,774, 4,026, 4,262 | 3,377, 3,573, 3,597 | 3,278, 3,326, 3,354 | |
| Verification | 3,790, 4,054, 4,282 | 3,397, 3,593, 3,617 | 3,298, 3,350, 3,378 | |
| Transfer and installation | 4,628, 4,786, 4,786 | 3,416, 3,604, 3,623 | 3,390, 3,447, 3,453 | |
| From 90% to the last, in training | 4.9% | 0.7% | 0.8% | 2%, met |
| From the last verdict to the exit | 10.8% | 0.4% | 2.5% | 2%, missed |

Until 90% had trained, the workers spent 38.3% of their time on training, 28.4% on hosts, 11.2% on coordinators, verifiers, evaluators and Linux's threads, and 2.8% on sending and other processes.
They waited 0.2% for the disk, lost 0.3% to the hypervisor, and were idle for 18.8%. Those shares omit the destroyed worker.

- **The wall times are not comparable.** These machines' kernels were 1.4 times as fast, but the hosts took as long as before, 119,931 CPU-s. So the run would have taken 2.7 times the limit even without the stall.
- **The destroyed worker** cost the job that was followed 17 versions, and 70 s until it had passed its former version.
- **The cut-off of 62 s cost about 450 s of the whole cluster**, by its idle time beyond the usual 3.3%. Every worker restarted, and the launcher then [collected and sent all forty jobs at once](bugs/idle-cluster-after-a-partition.md).
- **Moves.** There were 45. A moved job committed its next version after 13 to 33 s before the cut-off, 68 to 278 s during the recovery, and 19 to 83 s afterwards.
- **The tail** grew from 15 to 87 s, because the launcher now [reads each copy back](incremental-copy.md) before a worker deletes its own. The last machines were last only by the planner's error, 76 s after the median.
- **The launcher is not bounded in the jobs' length.** Its RSS rose from 0.3 GB at 240 s to 1.1 GB at 3,038 s. It keeps a digest for each file of a running job, but that was not shown to be all of the growth. At that rate, forty jobs would pass 4 GiB in their fifth week.

The restart from a worker's own files, the deferred read of archives and the inputs' blocks came after this run.

A further trial asked whether [that restart](bugs/idle-cluster-after-a-partition.md) works on real machines. Ten jobs ran on four workers, and the launcher was cut off for 62 s after 475 s.
Every worker was busy again 25 to 29 s after the heal, and the sweep ended with ten clean verdicts. It is one run, with no run of the former code beside it, and ten jobs do not saturate a launcher.
