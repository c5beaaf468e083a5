# A spread job completed without a machine's disks

## Found by

The independent test of the cluster.

## Symptom

An agent stopped during the last version. The job completed with two copies, and no resume repaired it.

## Cause

The collection skipped a machine that did not answer. A machine that was lost while the hosts closed their files had the same
effect.

## Fix

Both end the attempt, so the job returns to its last checkpoint and ends again.

## Test

`test_job_has_all_copies_if_an_agent_dies_before_its_disks_are_collected` and
`test_job_restarts_if_a_machine_is_lost_while_its_files_close` in `tests/cluster/test_lost_disks.py`.
