# An extension of a damaged run could lose its summary

## Found by

A test of damaged records.

## Symptom

A complete run had a damaged `clock.json` or log. Its extension's replay failed, as on another CPU type, and then so did the cold start. That failure replaced `summary.json`.

## Cause

The extension deletes the summary first, and only a replay can write those files again.

## Fix

The final watermark also has the clock's time, so a cold start restores `clock.json` and gives the same result as with an intact one. The summary is renamed to `former-summary.json` until the extension is complete.

A cold start cuts a damaged log at its damage and keeps a copy, so its later rows count as lost, like those of a short log. The verdict is then partial.
Refusing it beforehand would also refuse the replay that repairs the log. Undoing the attempt would need copies of the settings, the metrics and the contacts.

## Test

`test_extension_whose_replay_fails_needs_no_clock`, `test_extension_whose_replay_fails_completes_a_run_with_a_damaged_log` and `test_extension_that_fails_keeps_the_former_summary` in `tests/experiment/test_mixed_records.py`
