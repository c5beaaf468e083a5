# A file that was first read after the trial round did not reach a worker

## Found by

The independent review of the fixes.

## Symptom

A job that ran on one machine failed on a cluster, or read the worker's own file. A listing there had only the files that the trial had opened, and an optional file was absent.

## Cause

Only the trace's files travelled, and a pool's or an agent's log of opened files never returned.

## Fix

When the user's code opens, tests, lists or imports a path that the mirror lacks, the process asks the launcher through its session, and waits. A listing gives empty placeholders, so a large directory costs only
what is read. The launcher marks a file that has changed since the command's start, and opening it ends the job. Each newly opened file is reported to the launcher, which logs it for a single job.

Guessing the files from the source's strings was rejected, since names are computed. So was a restart for each missing file, which never ends for temporary names.
The first version recursed, because the mirror looked for its copy with the `os.stat` that it had replaced. Workers that could not see the launcher's disk showed three more
mistakes: a mirror's directory was taken for the worker's own, a write into it failed, and a worker's `verify` did not redirect native readers.

The cost is one round trip through the scheduler for each new path and machine. A spread job that has lost its Dask scheduler fails at a new path, and can be resumed.

## Test

`tests/cluster/test_requested_files.py`. It replaces a test that expected such a file in `inputs.json`.
