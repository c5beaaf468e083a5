# A sweep's verdict skipped jobs whose records were on a worker

## Found by

The independent test of the operator's tools.

## Symptom

`verify SWEEP` said that no job had started, although `verify` judged one of them by its own path.

## Cause

Only the command's own path was opened as a checkpoint's copy.

## Fix

The checker takes the function that opens a job's records, and applies it to each job. No cost for other jobs.

The first fix counted any file in `checkpoints/copy/` as a record. A review showed that an incomplete first copy then failed the verdict. Only the state file, which is written last, counts now.

## Test

`test_verify_judges_the_copy_in_a_sweep` and `test_sweep_job_with_an_incomplete_first_copy_has_not_started` in tests/experiment/test_copied_records.py.
