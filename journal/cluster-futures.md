# One job on many machines, with rounds as futures

## Problem

One job gained little from more machines, and a lost machine changed its learning curve. Every relay trained on the
machine of its host, so nearly every slot crossed the network. Once a round was a future (round-futures.md), its
arithmetic could move without its relay. The goals on 8 machines were 6 times one machine for `heavy.toml` (10 times
on 16), 4 times for `dense.toml`, and 3 times for `wide.toml` and `tenfold.toml`.

All machines have 8 virtual cores of one CPU type. The same round takes 0.35 to 0.63 s on them, and a machine's speed
drifts by 20% within minutes. Round trips take 2 to 3 ms, and the network's tunnel uses the same cores.

## Roofline

A version's rounds cannot start before it commits, and it cannot commit before the slots that follow the last result. So a
version takes at least (training / cores) + (those slots), and never less than all of its slots.

| Scenario | Training (core-s) | On 64 cores (s) | Slots | Slots after the last result (s) | Packed bytes into the root | Bound on 8 machines (s) |
|---|---|---|---|---|---|---|
| `heavy.toml` | 90 | 1.4 | 665 | 0.7 | 49 MB | 2.1; on 16, 1.4 |
| `dense.toml` | 27 | 0.4 | 472 | 0.55 | 22 MB | 1.0 |
| `wide.toml` | 32 | 0.5 | 437 | 2.6 | 197 MB | 3.1 |
| `tenfold.toml` | 28 | 0.4 | 881 | 4.1 | 218 MB | 4.5 |

The times are from a trace of one version of each, and the bytes from packing one round of version 0, which halves it. The
bytes do not bind: all of `wide.toml`'s results had arrived after 1.3 s of 3.9, and the tunnel and the dispatcher took 1 core-s. The slots do.
With a root of 8 cores, only `dense.toml`'s goal and, barely, the first of `heavy.toml` lie within these bounds.

## Design

| Question | Choice | Why |
|---|---|---|
| Where is the root? | On a worker, as a sweep's job is | The job is then one worker's job plus help, whatever the launcher's machine is, and a lost root continues from the launcher's copy of its checkpoint. `span_machines = "always"` keeps it on the launcher's machine. |
| When does a job span? | Always, and each round is placed from measured times | A timed round before the start would delay the job by a world's construction, and would not see the network or a later change. |
| What does a remote pool speak? | The protocol between a host and its dispatcher | The root is one more client. The pool asks once for a version that it lacks. |
| Another CPU type or build? | Excluded | Which machine gets a round depends on timing, so with mixed rounding no run could be replayed. Equal results of a trial step do not prove equal kernels for other batch sizes, so they only add to the test. |
| A round that raises on another machine? | That machine is excluded | Only the root's own exception is certain to be the job's. |
| Cancelling a round's other copies? | Not built | A machine holds at most two rounds a core, and a late one gets no more. |
| `spread`? | Kept as an option, with each machine's pool serving its own hosts | It was slower for every scenario here, `tenfold.toml` included, so only a lack of memory or of a worker of the root's type selects it. |

The former `compact`, with the satellites on one worker and the relays on all, and the thresholds of 400,000 clips and four workers, are deleted.

## Results

Seconds a version, without the first. The goals were missed: docs/cluster.md has the ratios. The release ran versions 2 to 3 on one machine and 2 to 4 on
the cluster, with a ninth machine as its launcher. The others ran versions 2 to 6, with the root among the 8 or 16.

| Scenario | Release, each of 8 machines alone | Release, 8 machines | Each of 7 machines alone | 8 machines | 16 machines | `spread`, on 8 and 16 |
|---|---|---|---|---|---|---|
| `heavy.toml` | 10.2 to 13.5, mean 11.8 | 10.5 | 11.3 to 15.4, mean 13.4 | 3.10, 2.82, 2.76 | 2.26, 2.24, 2.22 | |
| `dense.toml` | 3.8 to 5.1, mean 4.5 | 5.4 | 3.9 to 5.2, mean 4.4 | 1.46, 1.00, 1.20 | 0.96 | |
| `wide.toml` | 6.2 to 8.1, mean 7.0 | 20.2 | 5.3 to 8.0, mean 6.3 | 3.98, 3.36, 3.66 | | |
| `tenfold.toml` | 7.0 to 18.0, mean 10.4 | 12.3 | 7.9 to 11.0, mean 9.5 | 7.7 | | 8.8, 9.3 |

The two sets of single machines have only one in common, on which `heavy.toml` took 13.5 s in the release and 14.8 s afterwards. The release and the
new code were not timed alternately. On 16 machines, a traced version of `heavy.toml` had all results after 1.2 s and ended after 2.0 s.
Further gains need cheaper slots, or a root with more cores.

Whole commands with the root on a worker, in seconds, without verification and the report:

| Job | One worker | Several workers |
|---|---|---|
| `lab.toml`, 4 versions; 4 workers | 10.2, 10.6, 11.3 | 7.8, 8.7, 8.9 |
| Its fork at version 2 | 13.7, 14.1, 15.2 | 9.1, 10.6, 10.6 |
| Its extension to 6 | 16.8, 17.0, 17.3 | 12.4, 13.8, 14.4 |
| `heavy.toml`; 8 workers | 77 to 110, without Dask | 26.5, 27.1, 25.5 |
| `dense.toml`; 8 workers | 25 to 34, without Dask | 13.5, 13.6, 11.2 |
| `lab.toml`, 6 versions; 8 workers | 7.4 to 11.1, without Dask | 9.9, 11.2, 6.6 |

The first three rows alternated. Only the last three rows' clusters had the workers' `SCHED_IDLE`, which is newer than all other figures here.

## What each change gained

Seconds a version on 8 machines, one run each, with the same root:

| The root's own workers | `heavy.toml` | `dense.toml` | `wide.toml` |
|---|---|---|---|
| Take what the other machines have no free core for | 3.24 | 1.44 | 3.88 |
| The same, under `SCHED_IDLE` | 2.90 | 1.10 | 4.92 |
| Take nothing | 2.82 | 1.14 | 3.58 |

The differences are near the noise, but the root's rounds never helped: they take up to twice their CPU time, and delay the hosts. With few
machines they must help, so the root trains only while the others would need over 0.4 s for the queue. It then takes 4% of `heavy.toml`'s rounds and
almost none of the others'.

An evaluation of `heavy.toml` takes 1.9 to 2.4 s of one core, which on 16 machines is longer than a version. A job with several machines now
divides it among up to half of the root's cores. On 8 machines, the time from the last version to the end of the command fell from
3.5, 3.5 and 3.2 s to 2.0, 1.9 and 2.0 s.

The root is the worker that runs a fixed Python loop fastest. That choice's gain was not measured.

## Faults

A pause or a partition lasted 6 to 9 s. A slowed machine ran nine busy loops a core for 7 to 9 s. `verify` passed every run.

| Placement | Job | Faults | Independent checker | Result |
|---|---|---|---|---|
| `compact` | `heavy.toml`, 36 versions, 6 machines | Three each: pause, partition, slowing, destruction | No payloads | The digest and history of a run without faults; 137.5 s against 114.7 s. Until the destructions, a version took 3.0 to 4.2 s against 2.7 to 3.7 s. |
| `compact` | `heavy.toml`, 50 versions, 9 machines | The same | Passed | The digest of a second run. Recording the payloads bound its speed. |
| `compact`, TLS | `dense.toml`, 30 versions | One of each | Passed | The digest of a run without faults |
| `compact` | The same | The launcher's machine: three power losses and two kills | Passed | The same digest, no cold start |
| `compact`, TLS | The same | The launcher's machine: a power loss and two kills | No payloads | The same digest and history |
| `spread` | The same | The launcher's machine: three power losses and three kills | Passed | The same digest and history, no cold start |
| `spread`, three jobs, and one with TLS | `lab.toml`, 24 versions, 5 to 7 workers | Each job: at least one pause, partition, slowing and destruction | Passed | 3 to 5 machines fenced and no cold start. With `hang_timeout_s = 6`, a fence cost 10 to 17 s. |
| `compact`, root on a worker | `dense.toml`, 30 versions | Seven kills of the root's worker | No payloads | The last five came before any new checkpoint, so the job failed, as it does after five such attempts. `--resume` gave the same digest and history. |

## Wrong guesses

- `tenfold.toml` was expected to need `spread`. On 16 machines that took 9.3 s a version, and on 8, 8.8 s.
- The network was expected to limit `wide.toml`. Its satellites' hosts do: they use 6 core-s a version, half of it in the kernel,
  while 45% of the root's cores are idle.
- The first comparison of histories hashed the logs in file order, and found a difference. Two runs on one machine differ in the same way:
  a log of sensors interleaves several relays' rounds in the order of wall time. The comparison now sorts the rows.
- A job with `record.payloads` first had its root on a worker too. Its 30 versions of `dense.toml` ended after three kills of the root, but their
  2.6 GB had not reached the launcher 110 s later, and each kill returned it almost to its start. Such a job's root is now the launcher's machine.
- A pool first served any number of roots. It asks one client for a missing version, so a root that fell silent at that moment would have
  blocked its successor. A pool now drops its former root.

## Cells and sensors on every machine

This design would move each cell's timeline and its sensors off the root. Its upper bound was timed by an experiment: one run recorded
every round's plan and end, and later runs took them from a table, with no cell, no sensor and no history of either. The digests stayed the same.
Seconds a version on 8 machines, in the order of the runs:

| Scenario | With cells | Without | Gain | Hosts' core-s a version, with and without |
|---|---|---|---|---|
| `tenfold.toml`, versions 2 to 4 | 4.07, 3.95, 5.07 | 3.68, 3.87, 4.68 | 7% | 13.7 and 12.5 in version 4 of the quietest pair |
| `wide.toml`, versions 2 to 9 | 2.14, 2.11, 2.05 | 2.00, 1.98, 1.90 | 7% | 3.7 and 3.3 |

Cells and sensors are a tenth of the hosts' CPU. A real implementation would add a network round trip to each round's start, send the
histories back, and make a lost machine a fault of the fleet. It was not built. The first run with cells also wrote the table, and
the last three runs of `wide.toml` had 7 machines.

## Placement from timed rounds, against one worker

Whole commands in seconds, without verification and the report, alternately. Each comparison has the same root. "Mixed" adds a
worker of 2 cores and one or two of 7, and "small" only the former. The slow links have a round trip of 20 ms and 100 Mbit/s.

| Job | Links | One worker | Mixed | Small |
|---|---|---|---|---|
| `tiny.toml`, before the fix | Fast | 3.7, 3.9, 3.9 | 4.2, 4.4, 4.4 | 4.1, 3.7, 4.3 |
| `tiny.toml` | Fast | 4.0, 4.3, 4.2, 4.0 | 4.2, 4.2, 4.4, 3.8 | 4.3, 3.9, 4.0, 3.7 |
| `lab.toml`, 4 versions, before the fix | Fast | 8.2, 9.0, 9.8 | 8.1, 8.3, 9.0 | 11.0, 10.1, 11.3 |
| `lab.toml`, 4 versions | Fast | 9.6, 9.8, 9.5 | 7.4, 8.8, 8.8 | 9.6, 8.3, 9.2 |
| `wide.toml`, 2 versions, before the fixes | Fast | 18.5, 18.5 | 14.9, 14.7 | |
| `tenfold.toml`, 2 versions, likewise | Fast | 28.3, 38.8 | 25.8, 40.6 | |
| `tiny.toml`, likewise | Slow | 3.2, 3.0, 3.0 | 2.9, 3.3, 3.3 | |
| `lab.toml`, 4 versions, likewise | Slow | 8.0, 7.6, 7.6 | 8.0, 7.9, 8.2 | |
| `wide.toml`, 2 versions, likewise | Slow | 17.9 | 19.2 | |
| `tenfold.toml`, 2 versions, likewise | Slow | 16.9 | 17.7 | |

The measurement found three faults:

| Fault | Cause | Fix |
|---|---|---|
| A tiny job took 13% longer | The command's end waited for the pools' threads, which polled twice a second | They poll 20 times a second, and the pools stop once the job is computed. |
| A worker of 2 cores made the lab's job 20% slower | The root left it any backlog under 1 s, which was half of the rounds | That threshold shrinks with the square of the others' share of the workers. |
| A dead machine delayed the next command by 29 s | The scheduler still listed it, and the launcher waited for its profile | One wait of 5 s, unless the job needs all workers |

## A large result, and a lost root

A lab job of 30 versions with `record.payloads` has 2.6 GB. One run of each, on two pairs of machines:

| Seconds | Compression and transfer | Unpacking and syncing |
|---|---|---|
| One message, and a checkpoint's copy that it waits for | 92.6 | 49.9 |
| Parts of 32 MiB, eight at once | 9.0 | 11.1 |

A checkpoint of `heavy.toml` in the middle of a round stopped the job for 0.5 to 0.7 s, because 200 relays held a contribution. At a commit it takes 0.25 to 0.36 s. So a job on
several machines saves at commits, within 4% of its time. `heavy.toml` then saved 16 in 163 s, which took 5.8 s. By their costs, `wide.toml` saves every 18 s and `tenfold.toml` every 25 s.
The first idea, an eighth of the interval at any slot, would have cost a tenth of the time.

Five attempts without progress protect a sweep's other jobs from one that destroys its machines. A single job has no others, so the loss of its machine now has a limit of 50.

## Results with speculation

At f14c846, alternately with release cdc722c on the same machines. Seconds a version: versions 2 to 12 now, and in the release 2 to 4 on one machine
and 2 to 3 on several. One machine is the mean of one run on each of the eight. speculation.md has the mechanism and the new bound.

| Scenario | Machines | Release, one | Release, all | Now, one | Now, all | Over one now | Over one in the release | Goal |
|---|---|---|---|---|---|---|---|---|
| `heavy.toml` | 8 | 12.1 | 8.66, 8.53, 9.17 | 10.3 | 1.60, 1.52, 1.54 | 6.6 | 7.8 | 6 |
| `heavy.toml` | 16 | | 9.43, 9.12, 9.63 | | 1.32, 1.25, 1.42 | 7.8 | 9.1 | 10 |
| `dense.toml` | 8 | 4.5 | 3.69, 3.62, 3.94 | 3.7 | 0.81, 0.80, 0.84 | 4.5 | 5.5 | 4 |
| `wide.toml` | 8 | 7.6 | 11.16, 11.96, 11.96 | 5.6 | 1.92, 1.91, 1.88 | 2.9 | 4.0 | 3 |
| `tenfold.toml` | 8 | 10.1 | 9.50, 8.63, 9.51 | 6.5 | 3.98, 4.04, 3.98 | 1.6 | 2.5 | 3 |

Over versions 2 to 6 alone, the four ratios on 8 machines are 6.7, 4.7, 2.6 and 1.6, and over 7 to 12 they are 6.6, 4.4, 3.3 and 1.6. A job of 100 versions of `heavy.toml` took 1.62 s for each.
The root of `heavy.toml` and `dense.toml` was the slowest of its eight machines. The three misses are bound by the root's slots: `tenfold.toml` never waits for a result.

| Job | Faults | Result |
|---|---|---|
| `heavy.toml`, 100 versions, 8 machines | Three each: pause, partition, slowing, destruction | The digest and history of a run without faults, and `verify` passed. 208.9 s against 174.9 s. The longest version took 3.5 s. |
| `dense.toml` with payloads, 40 versions, 5 machines | One of each, then a kill and two power losses of the launcher's machine, which was the root | The digest and history of a run without faults, and no cold start. `verify` and the independent checker passed. The first power loss came while the resume still waited for the destroyed worker. |
| Two jobs of `dense.toml` at once, 30 versions, roots on workers (just before that commit) | Their roots' workers killed a second after each start, for a minute | 16 and 18 restarts, with no new checkpoint. Both had the digest and history of a local run. |
| A third | One kill, at version 24 | The same records. It resumed after 4 s, and repeated 12 s of work. |

TLS and `spread` were not repeated on real machines. Their loopback tests pass.
