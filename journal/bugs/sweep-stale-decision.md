# A sweep applied an outdated decision to a job

## Found by

The second independent test of the operator's tools.

## Symptom

A job that `run --resume` extended while it waited in a sweep was cut back, and its row had three times the true energy.

## Cause

A sweep decides every job at its start, but locked one only at its turn.

## Fix

`run` refuses a job of a live sweep, and a sweep refuses to start while one of its jobs is locked. Each takes its own lock first, so one of them sees the other.
Holding every job's lock would take a descriptor for each.

## Test

`test_job_of_a_live_sweep_has_no_second_launcher` in `tests/experiment/test_continued_results.py`.
