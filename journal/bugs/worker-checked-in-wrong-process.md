# A worker computed with other code or rounding

## Found by

The independent test of the cluster.

## Symptom

A worker that was upgraded after its first command ran sweeps with the other code. A worker that a job had excluded for its rounding became its root, and `digests_may_differ` stayed false.

## Cause

Only the long-lived Dask process was checked, by its source at import and by its CPU and build. Jobs run in new interpreters, and only pools took the trial step.

## Fix

The probe also hashes the files on disk, and each task and agent compares its own source with the launcher's. A job records its trial step in `machine.json`.
A worker repeats it in the job's process and declines a job that it does not match, so the launcher tries another. That holds for a sweep's jobs too.

A generic trial in the probe was rejected: it would not use the job's operators, and would import PyTorch for every command. The cost is one training step a job.

## Test

`tests/cluster/test_machine_identity.py`.
