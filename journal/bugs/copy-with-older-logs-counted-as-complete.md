# A copy with the final summary and older logs counted as complete

Found by an independent test of copies of a live run.

## Symptom

A copy that got the final `clock.json` and `summary.json`, but older logs, was kept by `--resume`, and its verdict had false violations.

## Cause

Only an older `clock.json` marked a summary as later than the records.

## Fix

One attempt replayed each job with a `watermark.json` or a short log. A pruned run has short logs too, so that [changed complete jobs](repair-changed-complete-jobs.md), and was undone.

The job now stays complete, and `verify` compares the logs with `final-watermark.json`. If at least two are present and short, it names an incomplete copy, and the findings that depend on those logs are unconfirmed.
One short log withdraws nothing: it has the same bytes as a log whose writer omitted a row, which the checker must report. Deleting the copy's `summary.json` makes `--resume` replay it.

## Test

`test_copy_with_the_final_clock_and_older_logs_is_named_incomplete` and `test_one_short_log_withdraws_no_violation` in `tests/experiment/test_mixed_records.py`
