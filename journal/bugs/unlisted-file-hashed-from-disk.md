# A damaged file whose line was lost got a checksum

Found by a review of the checksums.

## Symptom

After the loss of `checksums.sha256`, an extension listed a damaged sum or `run.json` as intact.

## Cause

[An earlier fix](lost-checksums-marked-intact-files.md) hashed such files as it found them.

## Fix

They get no line, so `sha256sum -c` passes without vouching for them, and `RecordChecker` counts them as damaged. `run.json` is restored only from bytes that matched its line at the attempt's start.
The cost is that an intact one stays unproven too: no checkpoint that needs it is used or sent.

## Test

`test_damaged_file_whose_line_was_lost_gets_no_checksum` in `tests/experiment/test_mixed_records.py`
