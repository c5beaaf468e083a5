# Where the time of the full-size sweep goes

All figures are of commit ce4b07bf, and of `benchmarks/scenarios/week.toml`: 40 jobs of a simulated week each.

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

## Questions for real machines

1. Do the incremental copy and the planner of moves behave on machines of unequal speed, with a slow output volume, as they do in namespaces?
   Four workers and ten jobs of a tenth of the week answer that, with the full size's 2.5 jobs for each machine.
2. How long does all of week.toml then take on 16 workers, where does its time go, and do the launcher and the scheduler stay within 4 GiB and 1 GiB?
   One machine cannot hold its 72 GB, or show 16 senders on one launcher.
