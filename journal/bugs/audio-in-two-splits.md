# An index could put the same audio in two splits

## Found by

The independent test of users' files.

## Symptom

8 of 10 validation clips were training clips, without a message.

## Cause

Only files of the training and the test split were compared, and only for a warning.

## Fix

A row whose clips overlap those of an earlier split is skipped by name. If no validation row is left, that is an error. Separate segments of one file still get a warning, now for every pair of splits.

## Test

`test_audio_is_in_only_one_split` in `tests/data/test_surveys.py`.
