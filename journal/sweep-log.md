# One log and one kind of worker

## The problem

On 64 machines, `--join` took 7.5 times the kernels' limit. Every command read three files of every other, which made 16,400 requests a second with two jobs left.
Each command also looked at every result's installation. Its journal needed a file system, so no sweep could use a bucket, and no command could add a job.

## Decisions

**The state applies the fence, not the writer.** The former journal relied on each writer to check its entry. Now `SweepState.apply_commit` skips an entry that the state refuses.
So a commit can carry several entries without a copy of the state to test them on, which would cost time in proportion to the jobs. A writer still builds its entries again after each lost race, which replaced the claim's `result_epoch`.

**A worker follows the state, and no append's return value.** A create that raises an error may have succeeded. So a worker adopts any lease that the log gives it, and drops a job when the log has its result. `choose_action` is a pure function of a job's phase and its lease, in place of five booleans.

**A move, a cancellation and a new limit are one mechanism.** Each revokes the lease: the holder saves a checkpoint, stores it and releases the job. `Claimed` and `Assigned` name several jobs, for a cohort.

**There is no entry `Staged`.** The plan had a result's manifest, then `Staged`, then the installation, in every mode.

| Mode | What is done instead | Why |
|---|---|---|
| `--join` | The holder copies its result to a staging directory, and `Published` names that. | A manifest would write each byte twice and read it once more. A result that is published but not staged would also need a second kind of lease. |
| `--store` | The submitter stages and installs under the output directory's lock. | No other installer exists. An entry for each output would forbid installing a job again that the user has deleted. |

**Shares come from the log.** `Claimed.has_room` replaced a flag in each heartbeat, so only the planner reads heartbeats' contents. The others list the keys, at an interval that grows with the number of workers.

**Each commit has two copies in its object.** A damaged commit cannot be skipped, because its earlier readers have applied it.

**A repeated `sweep --store` does not retry a failure**, unlike the other modes. The workers have exited by then, so the command would wait for a day.

**An exit on the same machine is found by the process id**, with the boot id and the PID namespace, since a bucket has no lock. A reused id costs only the lease's timeout.

## Many workers

`benchmarks/log_benchmark.py` runs real workers as threads, with two placeholder jobs of 15 s each and 30 ms for each request. These runs had four cores of a busy machine.

| Workers | Change | Last first job, s | Duration, s (limit 30) | Listings of heartbeats for each worker and second | Creates in the log for each commit |
|---|---|---|---|---|---|
| 16 | | 2.8 | 33.7 | 1.16 | 3.7 |
| 128 | | 61 | 86 | 0.14 | 11 |
| 64 | A loser reads three commits at once | 10.4 | 41.7 | 0.46 | 8.1 |
| 128 | The same | 82 | 112 | 0.12 | 15 |
| 128 | It also backs off | 70 | 88 | 0.14 | 8.3 |

The listings fall in proportion to the workers, so the listed keys grow linearly. No worker was expired.
The runs of 128 used two to three minutes of CPU time, and so measure the cores more than the log. They do not show that reading ahead gains anything.
In a repetition of the last row, a request took 64 ms, the last first job began after 50 s and the sweep took 68 s. That is about three round trips for each commit.
The log takes at most one commit in each round trip, and every worker reads every commit. A start needs two commits from each worker, which merging `Joined` with the first claim would halve.

## A repeated sweep with nothing to do

The target was 20 CPU-s for 5,000 jobs of one version, and it is missed by a factor of five. The wrong guess was that the table and the progress display cause the cost. They matter only while jobs run, and now scan only the open jobs.
A repetition spends its time in reading each job. One parse of `scenario.toml` instead of three, and no search of the disks for temporary files, cut 400 jobs from 13.5 to 9.9 CPU-s. Format 7's checksums of the launcher's files probably cost as much as that saved:
1,000 jobs took 21.2 CPU-s, and 23.3 at a5a638b3 (one run each, on a busy machine). A third of the rest is the digest of the verdict's 77 files, a quarter is `read_stored_job`, and the remainder has no part above a tenth.
Only a cache keyed by the files' stamps could reach 4 ms a job. It would stop noticing a record that the disk has damaged, so it was not built.

## What failed

- An observer took its own heartbeats for late by the observed worker's interval. A command without `--join` writes one a second, and so never expired a lease of 2 s. Two of twelve schedules of `joined_sweeps.py --storage` hung.
- A checkpoint of format 6 has no `scenario.toml`, so its inputs lacked this release's new keys, and its job started again. Only a sweep that the real release had interrupted showed that.
- Every release with other kernels was refused by the libraries that `sweep.json` pins. The first worker now pins those of an earlier format's sweep.
- obstore runs no signal handler during a call, so a hung server delayed the exit after SIGTERM to 29 s.

## Not built

- A local sweep has no log, and is not yet a worker that runs in place.
- The destination of a move does not prefetch the job's packs. The planner measures each move's delay, and so moves less.
- Heartbeats carry no rows of `metrics.csv`, since a reader can miss one. `--join` copies that file for `watch`, and `--store` shows no curve until a job is installed.
