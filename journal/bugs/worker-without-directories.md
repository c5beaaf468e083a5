# A worker that could not create a directory hung the command

## Found by

The independent test of the operator's tools (`full_worker_hangs_command`).

## Symptom

With no free inode on one of two workers, a sweep or a run stayed at `starting` for ever. If that worker had served no command, the whole command failed.

## Cause

The session's task raised at once and was submitted again each second, which also reset the worker's silence. The job waited for that session without a limit. A probe's error was fatal whatever its cause.

## Fix

Both raise `ScratchError`. The launcher then leaves that worker out for the rest of the command, with a warning, and fails with the reason if no other is left.

## Test

`tests/cluster/test_full_workers.py::test_worker_that_cannot_create_a_directory_is_left_out`.
