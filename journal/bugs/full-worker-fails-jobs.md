# One worker with a full disk failed most of a sweep

## Found by

The second independent test of the operator's tools.

## Symptom

5 of 8 jobs failed beside a healthy worker.

## Cause

A worker's refusal became the job's result, and that worker was then the least busy.

## Fix

A job that one worker refuses goes to another, and the last one's error is the result. A job also avoids a worker on which it was lost.
The first fix still failed a job whose disk filled while it ran, or whose only matching worker was full. A failure whose reason has the text of ENOSPC or EDQUOT
now counts as a refusal, since only text comes back from the job's processes, and a worker that computes differently is the last alternative.

## Test

`test_jobs_leave_a_worker_with_a_full_disk` in `tests/cluster/test_recovery.py`, and `tests/cluster/test_full_workers.py`.
