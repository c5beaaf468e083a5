# A checkpoint took a truncated log for a whole one

**Found by** seed 72000 of `cluster_sweeps.py`.

**Symptom.** A link log on a worker lost the end of its last frame, the job saved a checkpoint, and the worker was killed. The job finished elsewhere with a clean verdict, but without three rows of that log. A local job that is killed and resumed lost rows likewise.

**Cause.** A checkpoint took the logs' lengths from the disk, where the remainder looks like a killed writer's incomplete frame. Only the writer knew better, and it restores the length at its next write, which never came.

**Fix.** Each host saves the ends of its logs with its state, and the root adds those of its own logs. The checkpoint records those, so it is invalid if a log is shorter, and the job continues from an earlier one. A writer that was closed to save descriptors now keeps its end too.

Having each writer restore its length before the measurement was rejected, because a truncation between the two would still pass.

**Cost.** A name and an integer for each log, in each checkpoint.

**Test.** `test_no_job_continues_from_a_checkpoint_of_a_truncated_log` and the test after it, in `tests/experiment/test_checksums.py`.
