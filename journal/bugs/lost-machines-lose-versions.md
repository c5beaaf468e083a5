# A spread job continued without the versions of two lost machines

## Found by

The independent test of the cluster.

## Symptom

Two of three workers lost power. The job finished with ten versions on no satellite, and then released the machines' disks.

## Cause

A cold start checked only the latest version and the outcomes.

## Fix

After an unplanned fault, a spread job reads every version from the collected disks at each cold start and at its end, and fails
if one is absent. A resume then collects the fenced disks. Restoring the versions from `versions/` was rejected: it would hide
from `verify` that the satellites had lost them.

## Test

`test_job_that_loses_all_holders_fails_and_resumes_with_their_machines` in `tests/cluster/test_lost_disks.py`.
