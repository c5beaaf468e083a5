# A worker's progress overtook the launcher's records

## Found by

The independent test of the operator's tools.

## Symptom

During an extension on a cluster, `final_version` was 30 while `versions/` ended at 4. `evaluate` exited with 2, and `verify` gave wrong quantities.

## Cause

The launcher replaced `metrics.csv` by the worker's. A report also took the end of the records from the worker's `status.json`.

## Fix

A job that has records keeps its `metrics.csv` until the result arrives, and its status is marked as ahead of them. Limiting `final_version` to the stored versions
was rejected: the worker's rows describe other versions than those of the stored drain.

## Test

`test_stored_records_keep_their_metrics_and_their_end` in `tests/cluster/test_remote_progress.py`.
