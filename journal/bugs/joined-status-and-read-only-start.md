# `status` crashed when a command left, and a read-only sweep was not requeued

## Found by

An independent test of joined sweeps.

## Symptom

`status` raised KeyError. A command that started on a file system that had become read-only exited with 2, which the Slurm script does not requeue.

## Cause

`status` read the journal more often than the heartbeats. Any error at the first attempt's lock counted as invalid input.

## Fix

`status` skips a command that has left. EROFS on an existing sweep is retried, and ends with 75.

## Test

The last two tests of `tests/joining/test_fencing.py`.
