# Past figures of speed and size

These tables stood in the manual at be2a8d70. They are of that commit or of earlier ones, and those of release 8374605 say so.
[Performance](../docs/performance.md) defines the workloads, and has the current figures.

## Cohorts and the native round, at c5f945ee

Three alternating pairs with a5a638b3 on 32 vCPUs, with default settings and the recordings. Every verdict was clean, and the final digests were equal in all six runs.
The host was contended during the first pair: its vCPUs waited 1,713 and 485 s, against 67 to 133 s in the others.

| Workload | a5a638b3, wall s | c5f945ee, wall s | Ratio of the medians | Aim |
|---|---|---|---|---|
| `week.toml` to 4,800 s | 198.2, 121.8, 129.3 | 144.6, 111.5, 117.7 | 1.10 | 1.3 |
| Its CPU seconds | 4,560, 3,559, 3,769 | 3,701, 3,158, 3,202 | 1.18 | |
| One job of `field.toml`, 100 versions | 132.9, 84.6, 91.7 | 83.5, 85.0, 82.7 | 1.10, but 0.99 in the quietest pair | 1.5 |
| A lab job of three versions | 9.3, 6.5, 6.7 | 6.7, 6.8, 7.1 | 0.99 | 2 |

The sweep's CPU time fell by more than its wall time, so its cores were idle for longer: 88% and 85% busy in the two quiet runs, against 91% before.
The likely cause is that 20 cohorts have a longer tail than 40 jobs, and do not train ahead. That was not traced.
The short job's faster report did not show in its total, and the job used about 10% more CPU time.

One run each of `tuning.toml` at an earlier commit of the same work took 97.6, 78.7 and 86.7 s in cohorts of 2, 4 and 8, the first on a contended host.
Cohorts of 8 had the least CPU time, but their two serial paths left 28% of the cores idle.

## Changes at 98fd0328

The last measurements replaced three figures below. Each pair is from different virtual machines, so it does not separate the code from the host.

| Figure | Before | After |
|---|---|---|
| `week.toml` to 4,800 s, over 15c6c52e on the same machine | 2.7 | 2.5 at edfc6fe9; 2.6, 2.8 and 2.3 by pair |
| The sweep over the pool | 4.5 to 5.4 in release 8374605 | 4.0 to 4.7 |
| Seconds a version of `lab.toml` | 0.47 to 0.49 in release 8374605 | 0.58 to 0.61 |

`week.toml` took 4,134, 3,183 and 3,607 CPU seconds, against 6,550, 6,059 and 5,703. The host was not contended during the third pair, so contention does not explain its ratio of 2.3.
A version of `lab.toml` takes 7.7 CPU seconds, of which 2.6 are not training. The cause of its longer wall time was not investigated.

## The sweeps

    orbitsplit sweep benchmarks/scenarios/week.toml --set data.path=wildlife30.npz --set stop.max_time_s=4800 --output OUTPUT

Wall seconds from a cold start, with verification and the report, run alternately with release 15c6c52e:

| Sweep | This release | 15c6c52e | Ratio of the medians |
|---|---|---|---|
| `week.toml` to 4,800 s: 360 versions | 122, 112, 113 | 332, 310, 298 | 2.7 |
| `sweep.toml`, to its target: 181 versions | 61.4, 55.1, 51.0 | 68.3, 48.1, 50.3 | 0.91 |
| The same with `--processes 1` | 49.4, 46.4, 45.0 | 75.7, 63.9, 62.7 | 1.4; 1.1 against that release's default |
| `models.toml`: 72 versions | 109, 110, 117 | 312, 245, 255 | 2.3 |

The first three rows are from a machine with AVX2 (Zen 3). The host was contended during the first run of 15c6c52e in each row. Only `week.toml` takes the second `--set`.
Its peak PSS, sampled every 15 s, was 9.9 to 10.1 GiB with 20 jobs at once, against 5.6 to 5.7 GiB with three.
On that machine, the training kernels alone take over half of the time of `sweep.toml`; the journal has the rest.

The next table, the figures under "One job" and "Fleet size", the first table of commands and those for one job on a cluster are of release 8374605, which lacks some checks and syncs and was 4% to 9% faster than 15c6c52e.
In `make benchmark BENCHMARK_ARGUMENTS="--repeats 3"`, the pool runs after each `sweep.toml`, and only its steady state is timed.

| | Run 1 | Run 2 | Run 3, with `--pss` |
|---|---|---|---|
| Wall time, 40 of 40 jobs to their target | 55.9 s | 49.4 s | 51.9 s |
| Clips per second | 206,800 | 233,900 | 222,500 |
| Ratio to the pool (38,500 to 51,900) | 5.4 | 4.5 | 4.8 |
| Share of the rate of training alone | 57% | 60% | 51% |
| User, kernel and idle time, us a clip | 127, 16, 11 | 115, 13, 9 | 115, 13, 14 |
| Peak total PSS | | | 7.7 GiB |

The host was busy. A quiet host speeds up the pool more than the sweep, so expect a lower ratio there; it is not measured.
On 8 vCPUs, with its memory sampled, the sweep takes 137 to 159 s and at most 5.2 GiB of PSS. `long_sweep.toml` takes 71 to 77 s on 32.

## One job

    python benchmarks/job_benchmark.py benchmarks/scenarios/lab.toml --versions 12

The first version takes 1.9 to 2.0 s, and each later one 0.47 to 0.49 s, in 3.0 GiB of PSS.
Learning has other models.

## Settings that trade speed

With a lower `--processes`, a job needs less memory, but a scenario's crash is no real SIGKILL. That changes no result.
A finer `links.slot_ms` does, slightly: the journal has those runs.

## Fleet size

On 8 vCPUs, the tenfold job takes 5.9 s a version in 24 processes (one run of `job_benchmark.py --versions 100`, without a violation).
Its PSS is 2.6 GiB at version 50 and 3.2 GiB at version 100. `benchmarks/scaling_benchmark.py` measures other fleet sizes.
Several machines has the figures for clusters.

## Job length

`benchmarks/growth_benchmark.py` ran `long_job.toml` (10 relays, 5,000 versions) once, with `--processes 1` on one core of a busy machine.
For the times, the first and the last tenth ran at once on that core.

| | Versions 1 to 500 | Versions 4,501 to 5,000 |
|---|---|---|
| CPU time a version | 0.43 s | 0.45 s |
| PSS at the end | 266 MB | 310 MB |

The run directory was 5.0 GB. A fork at version 4,900 took 106 s, where the job had taken 2,478 s.

`season.toml` is 90 days of 50 relays with sleeping sensors, 12 satellites and a model of 11,278 parameters. In the same way, its first 2,100 versions took 1,493 s and at most 377 MB.
It was then killed. The resume, the last 60 versions and the verification took 190 s, kept every promise, and gave the versions of an uninterrupted fork. The run directory was 740 MB.

## Commands

    python benchmarks/command_benchmark.py benchmarks/scenarios/many_versions.toml

Wall seconds of single runs on 8 vCPUs (AMD EPYC), with the target turned off. `run` and `sweep` include the verification and
the report. All rows use built-in data.

| Input | `plan` | `run`, `sweep` | Again, when complete | `verify` | `report` | `history` | With `--links` | `recover` | `evaluate` |
|---|---|---|---|---|---|---|---|---|---|
| Lab, 12 versions | 2.1 | 20 | 3.9 | 1.9 | 3.3 | 1.2 | 0.5 | 0.7 | 4.6 |
| `many_versions.toml`: 37 relays, 300 versions | 1.8 | 123 | 5.8 | 10 | 7.2 | 5.1 | 1.6 | 1.5 | 3.2 |
| `many_jobs.toml`: 200 jobs of 3 relays | 2.9 | 45 | 8.4 | 2.8 | 9.6 | | | | |

`--help`, `init` and `status` take
at most 0.5 s. With 16-bit WAV files at 22,050 Hz, `import-audio` takes 6.3 s for 3,000 files of 3 s, and `predict` 22 s for one of 3 hours.

`plan` is slowest near the size limits, and prints the elapsed time every 10 s. In single runs on a busy machine, it took 23 s for 10,000 satellites in a grid, 48 s
for 20,000 relays, 122 s for 5,000 satellites with `range` crosslinks, and 143 s for 9,000 relays under 1,584 satellites.

A simulated week of 20,000 sensors and 200 relays has 1,260 versions and 30 million history rows, and its run directory has 1.24 MB a version.
These are single runs on 4 vCPUs of a busy machine. The memory is the peak PSS of all processes.

| Command | Wall seconds | CPU seconds | MiB |
|---|---|---|---|
| `verify` | 37 | 119 | 485 |
| `report`, with the saved verdict | 18 | 45 | 340 |
| `report`, after the records or the checker changed | 56 | 166 | 530 |
| `history` | 109 | 216 | 493 |

The job itself had its summary 12 s after its last version, its verdict 14 s later, and its report after another 14 s.

## One job on a cluster

The machines are virtual, with AMD EPYC cores and 4 GiB for each. Their speeds differ by up to a factor of 2. The
network is slow: round trips take 1.6 to 3.0 ms, and a connection carries 60 to 270 MB/s. The
figures are for `--set data.path=wildlife30.npz`; without it, the commands use the built-in data.

These figures are of release 8374605. They are seconds a version, over versions 2 to 12, on machines of 8 cores. The root counts as a machine. One machine is the mean of the same eight, each alone,
which lie within 28% of it. Each row has one digest.

```sh
python benchmarks/cluster_benchmark.py job benchmarks/scenarios/heavy.toml local ADDRESS \
    --set stop.max_versions=12 --set stop.target_macro_recall=0 --set runtime.span_machines=always
```

| Scenario | One machine | 8 machines | Speed-up | 16 machines | Speed-up |
|---|---|---|---|---|---|
| `heavy.toml` | 10.3 | 1.60, 1.52, 1.54 | 6.6 | 1.32, 1.25, 1.42 | 7.8 |
| `dense.toml` | 3.7 | 0.81, 0.80, 0.84 | 4.5 | | |
| `wide.toml` | 5.6 | 1.92, 1.91, 1.88 | 2.9 | | |
| `tenfold.toml` | 6.5 | 3.98, 4.04, 3.98 | 1.6 | | |

On 8 machines, the command takes another 6 to 20 s for its start, version 1 and its end. With `span_machines = "auto"`, three or four workers
were on average at most 8% slower than one, also for a job of 1 s, with a worker of 2 cores, or with round trips of 20 ms at 100 Mbit/s.

A job of `heavy.toml` on 8 machines had twelve faults, 13 s apart, and the digest and history of a run without them. The table has the
seconds that it fell behind that run in the 13 s after each fault, and the part of them that the missing machines' capacity explains.

| Fault of one worker | Seconds lost | Explained by capacity |
|---|---|---|
| Paused for 6 s | 2.4, 0.9, 2.1 | 0.8 |
| Cut off for 6 s | 1.3, 1.5, 1.8 | 0.8 |
| Slowed tenfold for 6 s | 1.7, 2.2, 2.1 | 0.7 |
| Destroyed, one after another | 0.6, 3.2, 5.1 | 1.6, 3.3, 4.9 |

That job saved a checkpoint every 10 s. The journal has the faults of the root.

- The launcher's machine stores all results of a sweep, at up to 350 MB/s, or 17 to 19 jobs of `lab.toml` a second. A result of 2.6 GB
  takes 9 s to arrive and 11 s to unpack.

## Checkpoints

With all nodes in one process, on one core of a busy machine:

| Fleet | Wait for one checkpoint | Size after a commit |
|---|---|---|
| The default: 200 relays and 20,000 sensors | 0.9 s | 5 MB |
| 2,000 relays and 20,000 sensors, with a tiny model | 0.9 s | 8 MB |
| 20,000 relays and 40,000 sensors, with a tiny model | 8 s | About 60 MB |

## Data

CPU time on one core of a shared AMD EPYC machine, single runs:

| Work | Cost |
|---|---|
| Generate and standardise the synthetic calls | 0.2 to 0.6 s |
| Partition for 200,000 sensors: `iid`, `species`, `dirichlet` | 0.1 s, 0.5 s, 0.9 s |
| Partition file with 20 million rows | 7 s, 1.3 GB at the peak |
| Trace with 20 million rows | 19 s, 2.0 GB at the peak |
| Mobility in 250 processes, per 480 simulated seconds: 6,000 sensors with a mean dwell of 600 s | 0.03 s in total, and 1.7 MB of cache per simulated hour |

| Training of the default model | Macro recall at version 30 | Versions to 0.54 twice in succession |
|---|---|---|
| Central, 10 epochs of Adam | 0.82 at the end | |
| 200 relays, `partition = "iid"` | 0.80 | 3 and 2 |
| 200 relays, default skew | 0.80 | 3 and 3 |
| 200 relays, 2 species a relay and 1 a sensor | 0.80 | 4 and 3 |

The federated rows use the default strategy, ideal links and two seeds, whose recalls are averaged.
With `seed = 1` as the only line of `default.toml`:

    python benchmarks/strategy_search.py default.toml --scenario --seeds 1 2 --versions 30 --full \
        --variant data.partition=iid --variant "" \
        --variant "data.species_per_relay=2 data.species_per_sensor=[1,1]"

## Carriers

| 200 relays in five regions | Every relay is merged | Longest commit gap | Verdict |
|---|---|---|---|
| Walker 80 in eight rings | By 6.3 h, when the last region has had a route | 41 min | Passed |
| The same with two stations | Within 20 versions, 2.7 h | 8 min | Passed |
| Spire, crosslinks of 2,000 km | Within 20 versions, 2.9 h | 15 min | Passed |
| Spire, 1,000 km | Within 20 versions, 5.4 h | 76 min | 5 misses of P4, across gaps in the quorum |

| 200 relays, 8 simulated hours | MB on the stations' links: off, on | Merges per relay and day: off, on |
|---|---|---|
| Walker without crosslinks, 6 stations | 1,667, 886 | 88.0, 88.0 |
| Rings, 2 stations | 2,610, 1,104 | 171.7, 171.7 |
| Stations' links of 100 kbit/s | 665, 553 | 35.9, 43.5 |

It takes 2 to 3 ms for each contribution on one core (AMD EPYC). A day of the lab's 200 relays took 48 s with six stations, and 73 s with crosslinks, in single runs on a busy machine.

## The estimates of `plan`

In six short jobs on one core of a busy machine, to which it is fitted, the CPU time was within 20% of the estimate. The final disk of two jobs of over 2,000 versions
was within 15%. Memory was within 5% for the default fleet and processes, and overestimated up to 1.9 times with one process or a wide model.

## The contact plan

| On one core of a shared AMD EPYC | 80 satellites, 200 relays | 1,584 satellites in a grid, 2,000 relays |
|---|---|---|
| Contacts in one hour | 9,300 | 902,000 |
| File for one hour | 0.5 MB | 34 MB |
| Computing the first four hours | 0.2 s | 4.3 to 4.6 s |
| Route to one random satellite | 0.12 ms | 0.9 to 1.2 ms |
| Routes to all satellites | 0.3 ms | 4.9 to 6.6 ms |

To time the plan of another scenario:

```sh
python -m timeit -n 1 -r 3 -s '
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.fleet.relays import build_relays
from orbitsplit.scenario import load_scenario
scenario = load_scenario("scenario.toml")
' 'build_contact_plan(scenario, build_relays(scenario)).prepare_until(4 * 3600 * 10**6 - 1)'
```
