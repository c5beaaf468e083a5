# Another program's inputs.json made a directory a run

## Found by

The independent test of the operator's tools.

## Symptom

`run --resume` emptied a directory of the user's files.

## Cause

The file's name alone marked a run, an unreadable one meant "start again", and that deleted every entry.

## Fix

A run needs its own `run.json`, or its own `inputs.json` beside the lock file, versions or checkpoints. A valid `inputs.json` alone is not
enough, since users copy it. A sweep's record must list a job.

## Test

The tests with `do_not_make` or `does_not_make` in their names in `tests/experiment/test_deletion.py`.
