# An extension that every worker refused made a complete job fail

**Found by** a review of the limits of a cluster's disks.

**Symptom.** With `--cluster`, an extension that fitted no worker's disk replaced its job's summary by a failure.

**Cause.** The launcher prepares the directory before any worker has accepted the job.

**Fix.** Before an extension, the launcher reads the small files that it will change, and notes the inode, size and time of each record. If the job ends as failed and no record has changed, it restores those files, and the job is complete again. `run` then exits with 2 for a refusal, and otherwise with 1.

A check of the workers' free space in the launcher was rejected. That figure is from a worker's start, a single job's root is chosen later, and the check would not cover a worker's memory or an absent library.

**Cost.** One `lstat` for each record of an extended job, and its small files in memory while it runs. A launcher that is killed in between leaves a job that resumes, as before.

**Test.** `test_extension_that_fits_no_worker_leaves_its_job_complete` in `tests/cluster/test_full_workers.py` compares every file.
