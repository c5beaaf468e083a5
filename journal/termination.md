# Checkpoints on request, and a launcher's heartbeat

## SIGTERM

A pre-empted job repeated up to 45 s of work, and so did the jobs of a worker that lost its launcher.

The request is a file in the run directory, which the coordinator looks for whenever it writes its status, and deletes when the checkpoint is
synced. A signal would need a second channel for that answer, and a Dask task does not know the coordinator's pid. The launcher waits on those
files alone, because the signal may have interrupted a read from the fork server. A job in its drain gets the time to end instead, since a
worker does not send a checkpoint of the drain.

A batch system may signal every process at once, and a checkpoint needs all hosts.

| Option for a job's processes | Consequence |
|---|---|
| The default action | The hosts die first, and there is nothing to save. |
| Ignore the signal | `kill` no longer works, and subprocesses inherit that, so `multiprocessing`'s `terminate` would hang in users' code. |
| Die 20 s later, chosen | A fork by the user's code gets the default action back. The delay is a thread, because pool workers already use `SIGALRM`. |

The exit status stays 130, which scripts already test for. The only retryable end that shared 1 with a violation was a cluster's timeout; it is now 75.

## Status

`status` judged a launcher by its lock. That said `running` while all workers were lost, and `interrupted` where locks are local to a host.
The launcher now writes its host and each job's machines every 2 s, from its own loop. A thread would keep a stalled launcher looking live, and
count against the process limit. A visible lock still decides. Otherwise another host's heartbeat counts for 120 s, so without shared locks a
launcher that spends longer on its checks or its report is not shown as live.
