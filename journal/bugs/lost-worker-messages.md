# The loss of a worker was reported badly or not at all

Found by an independent test of `--cluster`.

## Symptom

A destroyed worker's jobs continued elsewhere without a line, and a killed one "was lost: run_remote_job-1138... cancelled for reason: already forgotten".

## Cause

Starting a second copy logged nothing, and Dask's own errors were quoted.

## Fix

A warning names the job and both workers. Dask's errors become "it has left the cluster, or is silent".

## Cost

None.

## Test

`tests/cluster/test_retained_attempts.py::test_output_says_why_a_job_continues_elsewhere`
