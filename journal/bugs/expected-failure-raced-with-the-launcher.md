# An expected failure raced with the launcher

**Found by** a run of the tests on two cores.

**Symptom.** `test_job_writes_nothing_before_it_is_ended`, a strict expected failure, passed once.

**Cause.** It paused only the fork server, and only for a second. A slow job could be ended before its first write.

**Fix.** The test pauses the launcher too, until the job has written. An independent review showed that this still passed in 6 of 16 loaded runs, because a node's disk can notice the replacement first. So the same assertion must now hold in each of 16 attempts. The product's window of 0.1 s is still open.
