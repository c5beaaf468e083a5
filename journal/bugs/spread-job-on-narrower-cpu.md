# A spread job used a worker with a narrower instruction set

## Found by

A review of the recorded limits.

## Symptom

Its digests could differ from those of the same job on one machine.

## Cause

Every worker got an agent, because one might hold the job's disks.

## Fix

Only a job that resumes with disks on the cluster uses every worker. Others use those that have the job's set. That costs the narrower workers' memory and cores, unless `runtime.instruction_set` is lowered.

## Test

`tests/cluster/test_mixed_instruction_sets.py::test_spread_job_leaves_out_a_narrower_machine`.
