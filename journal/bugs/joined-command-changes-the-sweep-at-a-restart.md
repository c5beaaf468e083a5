# A joined command that started again could change the sweep

## Symptom

Each of these exited with 0:

- A command with `--set stop.max_versions=4` was paused past its lease. A later one completed the sweep with 2 versions. The first woke, and replaced those results by its own.
- The sweep's file was edited while its only command ran. After a full local disk, that command computed the edited sweep.
- The output directory's file system was unmounted during a restart. The command began a new sweep in the mount point, on its own disk.

An output directory that became read-only ended its commands with 2, which the Slurm recipe does not requeue.

## Cause

A restart, after `RejoinError` or a disk's error, was the same as a first start. That may create the directory, and may change a sweep that has no live command.

## Fix

Once `sweep.json` has had a command's jobs, each restart requires that file, with the same settings and input files. In a restart, an `InputError` that an `OSError` caused counts as transient.
`EROFS` from the output directory is an outage, in which the jobs keep running.

Keeping the parsed sweep for the restart would have covered only the second case.

A stored job whose verification failed in a system call, as in a directory without write permission, restarted the command without end: it published the unchanged job as it left,
and that reset the count of attempts. Only a new result or verdict resets it now, and a denied permission exits with 1 at once.

## Test

`tests/joining/test_restarts.py`.
