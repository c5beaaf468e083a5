# The manual did not say to restart the scheduler after an upgrade

## Found by

An independent test that continued the last release's interrupted sweep on the same cluster.

## Symptom

The workers were restarted with the new version, as the manual said. Every job failed with `Error during deserialization of the task graph`. No record was lost.

## Cause

Dask's scheduler unpickles each task, and so imports its function. It still had the earlier release, which lacks the functions of the incremental copy.

## Fix

The manual now says to restart the scheduler too. The launcher compares its source's digest, like a worker's, and names it.

## Test

`test_scheduler_with_other_source_is_refused` in `tests/cluster/test_cluster.py`. With the scheduler restarted too, the same sweep finished and verified.
