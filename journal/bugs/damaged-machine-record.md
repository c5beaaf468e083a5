# A damaged `machine.json` reached the result

**Found by** an independent test that flipped one bit of it on a worker.

**Symptom.** The job noticed the damage and was repeated, but its summary named a CPU that does not exist, with `digests_may_differ`. The versions were right.

**Cause.** The next attempt read the damaged file and gave it a new checksum. A worker's progress and checkpoints also carried it to the launcher unchecked.

**Fix.** The job restores the file from its memory at its end, as it does `run.json`. Progress omits a copy that fails its checksum, and no checkpoint is copied with one.

**Cost.** One hash of a small file for each copied checkpoint. A job on one machine that is killed while the file is damaged still reads it when it resumes.

**Test.** The cases for `machine.json`, and `test_worker_publishes_no_damaged_machine_record`, in `tests/experiment/test_checksums.py`.
