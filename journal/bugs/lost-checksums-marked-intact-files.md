# Intact files stayed marked as damaged after the loss of their checksums

## Found by

A review of the checksums.

## Symptom

`checksums.sha256` was deleted, and the run extended. The new list had zeros for `run.json`, and after a cold start for every earlier version, so `sha256sum -c` failed on intact files.

## Cause

A file without a line counts as damaged, so that a replay writes it again. Nothing writes these again.

## Fix

At its end the job lists such a file as it finds it. A version's files must still agree with their manifest's digest. Until then, checkpoints that cover them stay unused.

## Test

[A later fix](unlisted-file-hashed-from-disk.md) leaves them unlisted instead. `test_replay_lists_the_files_whose_checksums_were_lost` in `tests/experiment/test_mixed_records.py`
