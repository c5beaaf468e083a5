# A damaged `scenario.toml` on the only worker failed its job

**Found by** an independent test that flipped one bit of it.

**Symptom.** The job failed with a syntax error, and a repeated command completed it.

**Cause.** The launcher took the error for the worker's refusal.

**Fix.** After an attempt, the worker compares the file with the text that it got. If they differ, the attempt is lost, and is repeated.

**Cost.** One read of the checksums and one hash for each attempt.

**Test.** `test_job_is_repeated_if_its_only_worker_damages_its_scenario` in `tests/cluster/test_full_workers.py`.
