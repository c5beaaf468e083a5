# A full disk was reported as a `DecodeError`

## Found by

The independent test of the operator's tools.

## Symptom

About one in twenty jobs whose worker's disk filled failed with "Input data was truncated".

## Cause

The dispatcher left an empty `pool-report.json`, and the error of reading it replaced the job's own.

## Fix

The file is written atomically, or not at all.

## Test

`test_failed_write_of_the_pools_report_leaves_no_part` in `tests/cluster/test_remote_progress.py`.
