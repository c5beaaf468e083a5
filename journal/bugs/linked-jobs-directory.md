# A job behind a symbolic link did not find its sweep

## Found by

The independent test of the operator's tools.

## Symptom

With `jobs/` as a link, `run --resume` ran beside the sweep, which then cut the job back and counted its versions as a drain. An added job also lacked a former sweep's format.

## Cause

Both looked for the sweep only above the job's resolved path.

## Fix

One function lists the sweep above the path as named, and above the resolved one. No cost.

## Test

tests/experiment/test_linked_jobs.py.
