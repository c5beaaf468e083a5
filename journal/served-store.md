# A cluster's sweep on a served store

## The problem

With `--cluster`, every byte of a job passed through Dask and one Python process. [On 64 machines](scaling-to-64-machines.md), the median result waited 413 s for it.

## The design

With `ORBITSPLIT_CLUSTER_STORE=1`, the command serves [a store](store.md), and Dask only starts one [worker](sweep-log.md) process on each machine. The code is in `experiment/sweep/serving/`.

**The store is that of `--join`.** A store of its own would have had to be unpacked into `jobs/` before another kind of command could continue, which copies every running job.
Each command begins a generation with the jobs that the output lacks. So a job that the user has deleted or corrected, or that has failed, runs again, unlike with `--store`. A complete sweep deletes the store.

**A worker's process ends with its Dask worker, but not with its task.** Dask cancels the task in a partition too. A process that outlived its Dask worker would keep a machine that its user has taken back, and a restart loop would start a second one.

**A refused connection stops a worker, and a timeout does not.** The worker then keeps its jobs in its scratch directory. The next command has it upload them under their former epochs before any job is submitted, for up to 60 s.
A result that is stored in that way has no entry in the log. The job's next holder finds it, and publishes it without computing.

**The lease's timeout is at most 10 s**, since heartbeats have their own server process.

## Measurements

Four jobs of `week.toml` ran to 2,400 s on three workers of one core, each in its own network namespace, with TLS. With faults, one worker was cut off for 15 s, and another was destroyed.
Each figure is one run on a busy machine, so the times show only that neither path is much slower at this size. All four sweeps had the same versions and `metrics.csv`.

| | Dask's data path | Served store |
|---|---|---|
| Undisturbed, s | 115 | 108 |
| With the faults, s | 128 | 132 |

Those runs showed that the submitter polled without a pause once a deletion had ended, which took its whole core. That was fixed afterwards.

With the placeholder jobs of `benchmarks/log_benchmark.py`, 64 workers used 0.31 cores of the log's server process and 0.15 of the heartbeats', and no lease of 10 s expired.

`cluster_sweeps.py --served` passed the seeds 0 to 8. Seed 9 exceeded a limit of 200 s on a loaded machine, where its last command showed no job for 100 s and then ended without a violation.
The cause is unknown. The same seed then passed in 49 s.

## Why it is not the default

| Missing | Today's path |
|---|---|
| `watch`, `verify`, `report`, `history` and `recover` see no running job, because `jobs/NAME` appears with its result. | They read the launcher's copy. |
| A worker with a narrower instruction set is left out, and the first worker decides an unpinned set. | It computes if no wider one is left. |
| No job waits for room on the output's disk or on a worker's. | Both are checked. |
| A job whose disks a spread run has left on the cluster is refused. | It continues. |
| `run --cluster` with the root on a worker | It uses the Dask data path, which therefore cannot be deleted yet. |
