# The cluster stayed idle for minutes after a partition

Found by a run of 40 jobs on 16 machines, in which the launcher and the scheduler were cut off for 62 s.

## Symptom

All workers restarted with their files, but the jobs continued only 300 to 400 s after the heal. The first four workers got four or five jobs each, so many moves followed.

## Cause

1. A lost job got a new `RecordCopy` without the running hashes, so the launcher read its whole copy.
2. For the same reason it encoded every archive again, before the job could start.
3. It then uploaded all records, mostly to another worker than the one that had them.

## Fix

- A job prefers the worker that has listed its latest checkpoint. That worker checks the files against their checksums, and links them as a checkpoint's copy, so the usual restore follows. If that fails, the former path remains. The launcher's copy catches up with the next checkpoint.
- A restarted job keeps the copy's caches, and collecting an ended attempt builds no archive.
- While lost workers return, other jobs wait up to 15 s after the last one, so that they take nobody's room.

Adopting the retained directory was rejected: a failure of the new attempt could then damage the only copy of its checkpoint.

Four jobs at version 30, with 0.7 GB of copies, on two workers in network namespaces. Both workers were killed and restarted. One run each:

| Until every job had advanced | Before | After |
|---|---|---|
| The launcher sent | 262 MB | 0.6 MB |
| The launcher read | 1,725 MB | 245 MB |

The times, 41 s and 49 s, say nothing: they include the workers' start, on five cores that tests loaded unequally. The full size was not measured again.

## Cost

If a lost worker stays away while another returns, jobs without a retained checkpoint start up to 15 s later. So do all jobs, if none is running.

## Test

`tests/cluster/test_retained_attempts.py::test_job_continues_from_the_files_of_the_worker_that_retains_it`, `tests/cluster/test_workers.py::test_worker_that_returns_waits_briefly_for_the_other_lost_ones`, and the four tests from `test_worker_continues_from_its_own_files` in `tests/experiment/test_record_copy.py`
