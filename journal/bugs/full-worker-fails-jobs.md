# One worker with a full disk failed most of a sweep

## Found by

The second independent test of the operator's tools.

## Symptom

5 of 8 jobs failed beside a healthy worker.

## Cause

A worker's refusal became the job's result, and that worker was then the least busy.

## Fix

A job that one worker refuses goes to another, and the last one's error is the result. A job also avoids a worker on which it was lost.
A disk that fills while the job runs still fails that job, which the same command continues.

## Test

`test_jobs_leave_a_worker_with_a_full_disk` in `tests/cluster/test_recovery.py`.
