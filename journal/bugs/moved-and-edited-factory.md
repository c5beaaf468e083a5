# `--use-snapshot` lost a factory that had moved and changed

## Found by

An independent test of recovery.

## Symptom

After a study had moved and one factory's file was edited or deleted, continuing from the run's own scenario exited with 2, also for a fork's earlier phase.

## Cause

A moved file was found only by its hash, so that one kept its former path, which the moved snapshot did not have.

## Fix

Such a file moves with the other recorded files of its directory.

## Test

`tests/user_code/test_stored_snapshots.py`.
