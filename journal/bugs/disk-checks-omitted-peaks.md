# The checks of disk space omitted the running jobs' sum

Found by a review of the full-size sweep.

## Symptom

A worker accepted any number of jobs that each fit its disk. A sweep was checked only for its final results.

## Cause

Each job checked the free space alone, at its start, when the others had written little.

## Fix

A worker gets, also by a move, only jobs whose peaks fit together. A sweep starts a job only while the started jobs' results and the running ones' other files fit. Neither refuses a sweep: it runs fewer jobs at once.
For `week.toml` that is 3.2 GB for a job on a worker, and 86 GB on the launcher with all 40 running. The measured peaks were 7.8 GB for three jobs, and 89 GB before the incremental copy.

## Test

`test_jobs_start_only_while_their_peaks_fit_the_disk` in `tests/experiment/test_sweep_checks.py`, and `test_worker_runs_only_the_jobs_whose_peaks_fit_its_disk` in `tests/cluster/test_full_workers.py`
