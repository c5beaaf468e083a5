# The launcher verified every long job again

## Symptom

In a sweep of 40 simulated days on 16 machines, the launcher's machine used 1,140 CPU seconds, and its 8 cores were full for the last 100 s. Results appeared
up to 55 s after their jobs had ended. Each `verdict.json` had the launcher's path, although the workers had verified the jobs.

## Cause

The `unpack` task is a copy of the job's, and kept `is_verified`. So it got a follower, which verified the whole unpacked run and replaced an equal verdict.
Short jobs have no follower, and the verdicts were right, so no test saw it. A `pool` task had the same flag.

## Fix

Both tasks clear the flag.

## Test

`tests/cluster/test_live_verdict.py` requires the worker's path in the verdict.
