# A complete run's short log had no gap after a cold start

Found by an independent test of the fix that gives each cut log its own gap.

## Symptom

A complete run's log was truncated or deleted, and its extension made a cold start. With a link log, the verdict became fully clean. With a sensor's, a relay's or the reader's log, it had false violations.

## Cause

`lower_watermark` reads only `watermark.json`, and a complete run has only `final-watermark.json`. `mark_logs_synced` built a new watermark from the present lengths, and deleted the final one without a comparison.

## Fix

If a log is shorter than the final watermark records, `mark_logs_synced` writes that watermark, fitted to the logs, in one atomic step. Only the short logs have a gap, unless `events.log` is one.
The first attempt kept the unknown boot id of `fit_watermark`, which made every check `partial` for a short link log.

It costs one `stat` for each log when a complete job is continued. That was not timed.

## Test

`test_short_log_of_a_complete_run_has_a_gap_after_a_cold_start` in `tests/experiment/test_lost_logs.py`.
`test_damaged_log_excuses_no_row_that_another_log_lacks` removed a row from the reader's log and left the final watermark, which is this trigger. It now also records the new length, and keeps its assertion.
