# A damaged file from another machine replaced an intact one

## Found by

An independent test of cluster and joined sweeps.

## Symptom

One changed byte of a log, or a truncated `metrics.csv`, on a worker replaced the launcher's verified file. A joined command published such a log in a checkpoint, which then failed the job on every machine. A local job completed with a damaged `metrics.csv`.

## Cause

The receiver compared lengths and some names, the checkpoint's copy checked no frame, and most files had no checksum.

## Fix

Writers record checksums, and one checker judges a job's end, checkpoints and results ([design](../record-checksums.md)).

## Test

`tests/experiment/test_checksums.py`, `test_received_records.py`, and `test_damaged_result_is_not_published` in `tests/joining/test_only_copy.py`.
