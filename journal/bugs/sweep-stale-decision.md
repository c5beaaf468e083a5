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

A `run` that names a job by the target of a symbolic link cannot find the sweep's lock. So the sweep decides again when it locks a job to run or relabel it.
If the decision differs, it reports that job as failed and leaves its directory unchanged.

## Test

`test_sweep_keeps_a_job_that_another_launcher_extended` in `tests/experiment/test_waiting_jobs.py`.
`test_job_of_a_live_sweep_has_no_second_launcher` in `tests/experiment/test_continued_results.py`.
