# A late error deleted a new run or sweep

## Found by

The independent test of the operator's tools, and the independent code review. The second independent test of the operator's tools reproduced the worker's refusal.

## Symptom

A disk that filled while equal jobs were copied, or an `InputError` in a `progress_callback`, deleted a sweep with its finished jobs.
A replacement worker with too little space deleted a single run.

## Cause

Any `InputError` cleared a directory that the command had created, however late. The copy turned ENOSPC into one, and the scheduler
took an absent `status.json` for a job that had never started.

## Fix

A new directory is disposable only until jobs start, or if its one job is refused without having trained, and only known names are deleted.
A failed copy is a `JobError`. A refusal after progress fails the job, and leaves the checkpoint's copy.
A special exception type for refusals was rejected: a callback that runs another job could raise it too.
A refusing worker does not count as lost, because the launcher would choose it again.

## Test

The first four tests of `tests/experiment/test_deletion.py`, and `test_refusal_by_a_worker_leaves_the_checkpoints_copy` in `tests/experiment/test_launcher_write_errors.py`.
