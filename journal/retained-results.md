# Results that outlive their launcher

## Problem

A worker deleted each file of a result as it packed it, and the whole session when Dask cancelled the launcher's tasks.
With a launcher cut off for 120 s, workers finished their jobs and then deleted them, and the command exited with 1.
A full disk on the launcher's machine lost a result in the same way.

## Decision

An attempt that ends with a result or a new checkpoint is renamed to `retained-ID`, by whichever comes first: its own thread,
its session's end, or the next worker process in that directory. Only a launcher deletes it, once the job's summary is synced there.
A normal result and a collected one take the same path, so there is no recovery code that only faults exercise.

A worker lists its attempts when a launcher first probes it. Each new attempt first collects those with its key, and a running one is
abandoned if a returning worker has more. An earlier launcher's attempt that still runs is stopped by a file, because it may belong to
another worker process.

| Option | Why not |
|---|---|
| Dask's published data sets or futures | They are in the memory of the scheduler and of a worker, which are the processes that restart. |
| A key of the settings alone | A second output directory would take and release the first one's result. A job that the user deleted to get rid of a cold start would get it back. So the key has the directory's path and the records at the attempt's start. |
| A random token in the job's directory | It survives a move, but not the loss of the launcher's disk, which is when the workers' copies matter most. |
| Expiry by age or size | It would delete the only copy. The manual says how to remove abandoned jobs. |

None of these was built.

The launcher learns which files a factory has read only from the worker's outbox. So it collects that first, and takes no result or checkpoint
if a file's content differs. Comparing only at the job's end was wrong: the continued attempt logged the new hash over the old one, and a mixed model
passed. A new or deleted file is still found at the end. A sweep then moves the result to `superseded/` and runs the job again, and a single job fails.

## The connection

Dask's client gives up after its connect timeout of 30 s, and one that reconnects sooner has lost its futures and subscriptions.
Longer timeouts would delay the error for a mistyped address, and do not cover a restart. `SchedulerConnection` replaces the client
in a thread, so that a job whose root is local continues meanwhile. Every worker is then probed again.

A Dask worker exits when it loses the scheduler, and tells its nanny to exit too. Overriding `Worker.close` would depend on Dask's reason
strings, and leave workers in a batch queue for a scheduler that never returns. The manual has a restart loop instead.

## Jobs that outlast a partition

At first every job saved a checkpoint and stopped when Dask cancelled its task, because a worker could not tell a partition from SIGKILL, after which no process
should remain. A launcher that was cut off for two minutes then left all workers idle for 90 s, and each job crossed the network twice more.

| Way to tell them apart | Verdict |
|---|---|
| The age of the launcher's last heartbeat at the cancellation | A launcher that is paused and then killed looks cut off, and leaves its jobs running. Not built. |
| The worker connects to the launcher's address: a refusal means that the machine is there | Behind NAT or a tunnel, that is some other machine's address. Not built. |
| The scheduler's reason for dropping the client | It records none, and a plug-in would need orbitsplit there. Not built. |
| **An idle connection from the launcher to each session** | Kept. The kernel closes it at any exit, and nothing arrives in a partition. It has the direction and the authentication of the other connections. |

Dask's cancellation therefore no longer stops a job; a call of `cancel_attempt` or the end of the session does. The launcher keeps its attempts while it has no scheduler,
and its new tasks wait for the replies of the old ones. If that fails, the job is collected like any retained one.
Jobs do not outlast their Dask worker, so a scheduler's restart still stops them. That would need a session in a process of its own, which no batch system would keep alive.

## Measurements

One run each, with network namespaces on one machine, and two workers.

| Fault | Result |
|---|---|
| The launcher is cut off for 120 s; two jobs of 50 versions are at 35 and 38 | Exit 0. One result was collected. The other job was cancelled in its drain, and repeated 17 versions. |
| The scheduler is down for 600 s | Exit 0 after another 66 s, from the retained checkpoints, with the digests of an undisturbed sweep |
| Both workers are cut off for 600 s | Exit 0 after another 23 s, likewise |

With the idle connection, and the workers in the manual's loop, all three faults were repeated for 600 s each, on a heavily loaded machine. Each sweep exited with 0 and had the
undisturbed digests. After the launcher's partition, both jobs had ended meanwhile and the command ended 38 s after it could reconnect.

The table's first row disproved the guess that the periodic checkpoint suffices. It led to [checkpoints on request](termination.md), which the other rows have.
