# A worker's result was deleted although the launcher's copy was damaged

**Found by** an independent review of the repair of installed results.

**Symptom.** The launcher's disk damaged a result's archives, their repair failed, and the worker was told to delete the only intact copy.

**Cause.** The end of the repair's thread released the result, whatever its outcome. So did any command's exit, if the job had a complete summary.

**Fix.** Only a successful repair releases it. At its exit, a command checks a job's checksums before it releases attempts that are left, and an interrupted one releases none. The warning names the worker's directory. No later command repeats the repair.

**Cost.** One read of each complete job that still has an attempt on a worker at the exit.

**Test.** `test_worker_keeps_a_result_whose_repair_has_failed` in `tests/cluster/test_retained_attempts.py`.
