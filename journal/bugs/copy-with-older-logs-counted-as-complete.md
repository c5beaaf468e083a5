# A copy with the final summary and older logs counted as complete

Found by an independent test of copies of a live run.

## Symptom

A copy that got the final `clock.json` and `summary.json`, but older logs, was kept by `--resume`, and its verdict had false violations.

## Cause

Only an older `clock.json` marked a summary as later than the records.

## Fix

A job that a replay can reproduce is complete only if it has no `watermark.json`, and each log has the length in `final-watermark.json`. The clock's test stays, because `audit/` and `checksums.sha256` precede the logs in an ascending copy.
A job with an unplanned fault or an earlier format stays complete: a resume would replace its result with a cold start's.

It costs one `stat` for each log when a command reads a complete job. A complete run whose logs were deleted is now replayed by the next `--resume` or sweep.

## Test

`test_copy_with_the_final_clock_and_older_logs_resumes_to_its_result` in `tests/experiment/test_mixed_records.py`.
