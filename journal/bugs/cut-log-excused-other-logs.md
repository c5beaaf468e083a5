# One damaged log excused the absent rows of all logs

Found by an independent test of the fix that lets a cold start cut a damaged log.

## Symptom

A run with a proven P4 violation exited with 0 after a bit flipped in one link log's last frame and an extension made a cold start. A short log had the same effect.
A damaged `availability.log` was emptied with no record, so the verdict could be fully clean. A log with a bad sector failed the extension of a complete run.

## Cause

A short log lowered the common watermark to time 0, which stands for all logs. The cut read each log in one call.

## Fix

The watermark has a gap for each log that has lost synced rows, from its last intact frame, and the cold start logs one `LogsInterrupted` with a `log_name` for each. A check accepts only the gaps of the logs that it reads, and each dependent promise names the log.
A damaged availability log keeps its leading frames, and a foreign one has a gap from 0. A read error cuts a log like a damaged frame, and the original is renamed, not copied.

Only a short `events.log` still lowers the common watermark. These gaps are wider than necessary: any relay's applies to P4 and short versions, since it can hide a delay or a refusal; any link log's applies to repairs, and makes a faulty satellite count as involved; any log's applies to the carriers' rules.
Undamaged runs have no new row. The time of the cut was not measured.

## Test

`test_damaged_log_excuses_no_row_that_another_log_lacks` and the three after it in `tests/experiment/test_mixed_records.py`; `test_gap_of_one_log_excuses_only_its_own_rows` in `tests/verify/test_interruptions.py`
