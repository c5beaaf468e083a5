# A failed write of metrics.csv was taken for the evaluator's death

## Found by

The independent code review.

## Symptom

Rows were missing from `metrics.csv`, with exit status 0.

## Cause

A connection caught `OSError` around its frames' handlers as well as around the read.

## Fix

Only the read's errors, and `InvalidFrameError`, close a connection. After a failed row the evaluator delivers no more, so the file has no gap.
The reproduction links the file to `/dev/full`. Once the job failed properly, its verification read that device into 80 GB of memory, so only a regular file is read.

## Test

`tests/simulation/test_handler_errors.py`, and `test_failed_row_of_metrics_fails_the_job` in `tests/experiment/test_write_errors.py`.
