# A periodic corruption failed a healthy job as diverged

**Found by** an independent test of the core and carriers.

**Symptom.** With `corrupt_update` for 400 s of every 600 s and commits over 80 minutes apart, the job failed with "training diverged". The same occurrences as separate faults gave a finished job.

**Cause.** Only a fault's first eight occurrences between two commits restart `stop.max_commit_gap_s`. The same limit also hid the later ones from the test of divergence.

**Fix.** The test of divergence knows every occurrence, and the limit applies only to the gap. So a real divergence under such a fault still fails the job, at the timeout. No other cost.

**Test.** `tests/protocol/test_attempts.py::test_no_occurrence_of_a_periodic_corruption_counts_as_divergence`
