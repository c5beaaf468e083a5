# A test raced with the release of a former attempt

**Found by** CI.

**Symptom.** `test_job_continues_from_the_files_of_the_worker_that_retains_it` found no retained directory, in one run.

**Cause.** It looked for that directory after the new attempt had begun. A worker deletes it once the launcher has a later checkpoint, which the test takes every 0.2 s.

**Fix.** The test links the former attempt's file before it starts the launcher, and still requires the new attempt's to be the same inode.
