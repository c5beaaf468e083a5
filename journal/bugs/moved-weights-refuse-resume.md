# A fine-tuning job could not resume once its weights had left their run

Found by an independent test of recovery.

**Symptom.** After the version was copied elsewhere and the scenario named the copy, a resume exited with 2, because `model.initial_origin` differed.

**Cause.** That table is derived from the run around the file at each load of the scenario.

**Fix.** A resume, fork or repeated sweep takes the absent keys from the stored job's inputs, if the file has the same SHA-256. A sweep's new job takes them from the others, if those agree.

**Test.** `test_job_and_sweep_continue_after_the_file_has_left_its_run` in `tests/learning/test_initial_weights.py`.
