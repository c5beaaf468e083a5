# A short job showed no progress

## Found by

`test_run_prints_progress_verdict_and_report_path`, which failed once under load.

## Symptom

Standard error was empty after a job of four versions.

## Cause

The launcher samples a running job's status every 0.25 s, and the job's versions all fell between two samples. That was read from the code; the failed run's directory was not kept.

## Fix

Outside a terminal, a single job's status is sampled once more when it stops running. The failing test is unchanged.

## Test

`tests/cli/test_short_job_progress.py`.
