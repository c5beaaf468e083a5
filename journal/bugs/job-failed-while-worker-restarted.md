# A job failed while the only healthy worker was restarting

**Found by** seeds 72024 and 72053 of `cluster_sweeps.py`.

**Symptom.** One of two workers was restarted, and the other's disk became read-only. Jobs failed there, or used all their attempts within a second, although the first worker was back seconds later.

**Cause.** Only a worker that had answered its probe counted as an alternative.

**Fix.** A worker also counts for 15 s after it has joined or left. A job that all others have refused or lost waits for it, once and for 15 s at most. The first version had no such deadline, and an independent test blocked it with a worker in a restart loop. Such a worker also counted as an alternative for a job that it had lost, which no wait covered, so the other worker's refusals never ended.

**Cost.** The launcher starts no job during that wait, and a final failure can come 15 s later.

**Test.** `test_worker_that_is_starting_gets_a_job_that_all_others_refuse` and the test after it, in `tests/cluster/test_workers.py`.
