# The follower's time was quadratic in the versions

## Found by

Reading the code for costs that grow with a job.

## Symptom

None in a measured job. For 1,000 versions of three relays, a step took 0.2 to 0.6 CPU seconds, against about 6 for the job's 32 versions.

## Cause

Every 32 versions, the follower reads all events again, and sorts all moves.

## Fix

A step adds at least a 64th of the job's versions.

## Cost

Beyond 2,048 versions, up to a 64th of the job is judged after its end.

## Test

`tests/verify/test_long_runs.py::test_steps_of_the_follower_grow_with_the_job`
