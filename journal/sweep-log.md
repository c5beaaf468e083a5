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

## Not built

- The destination of a move does not prefetch the job's packs. The planner measures each move's delay, and so moves less.
- Heartbeats carry no rows of `metrics.csv`, since a reader can miss one. `--join` copies that file for `watch`, and `--store` shows no curve until a job is installed.
