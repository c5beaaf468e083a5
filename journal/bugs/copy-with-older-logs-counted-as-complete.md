# A copy with the final summary and older logs counted as complete

Found by an independent test of copies of a live run.

## Symptom

A copy that got the final `clock.json` and `summary.json`, but older logs, was kept by `--resume`, and its verdict had false violations.

## Cause

Only an older `clock.json` marked a summary as later than the records.

## Still open

One attempt replayed each job with a `watermark.json` or a short log. A pruned run has short logs too, so that [changed complete jobs](repair-changed-complete-jobs.md), and was undone. Deleting the copy's `summary.json` makes `--resume` replay it.

## Test

`test_copy_with_the_final_clock_and_older_logs_resumes_to_its_result` in `tests/experiment/test_mixed_records.py` is an expected failure. `test_copy_with_older_logs_resumes_to_its_result_without_its_summary` shows the remedy.
