# A joined command refused an intact job

**Found by** seed 71029 of `joined_sweeps.py --storage`.

**Symptom.** A command that joined again exited with 2, and advised deleting a job that had neither a checkpoint nor disks. The job was intact.

**Cause.** Most likely, a remount hid the job during its inspection, and was over when the command looked for its lock file. The schedule's logs do not prove that.

**Fix.** A joined command repeats an inspection that fails, before it reports the error.

**Cost.** A real refusal takes one more check.

**Test.** `test_job_that_is_hidden_during_its_inspection_is_not_refused` in `tests/joining/test_restarts.py`.
