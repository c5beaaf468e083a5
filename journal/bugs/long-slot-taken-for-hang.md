# The watchdog killed a job that was training

## Found by

The independent test of stress.

## Symptom

A job whose rounds kept one slot busy for over 600 s was killed again and again.

## Cause

Only simulated time and evaluations counted as progress.

## Fix

Each training step writes its time to a table in shared memory, which the watchdog reads. A count in `status.json` would not do: with one process, the coordinator is the one that trains.
Steps on a job's other machines needed [another fix](remote-steps-not-progress.md).

## Test

`test_training_steps_are_progress` in `tests/cli/test_slow_jobs.py`.
