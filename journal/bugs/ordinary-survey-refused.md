# Ordinary surveys were refused, or named the wrong cause

## Found by

The independent test of users' files.

## Symptom

An image beside a recording, a README or an `Annotator` column refused a whole directory. Three messages named the wrong cause, and times in `min_t` and `max_t` were ignored.

## Cause

Any file that was not text counted as a recording, any line with "Begin Time" as a header, and any column that resembled a label column as a misspelling.

## Fix

A file with an unusual suffix must decode, a header must be followed by rows, and only `Species` is checked for misspellings. Time columns are [found by names and values](index-column-taken-for-time.md).

## Test

`test_unrelated_file_leaves_a_survey_readable` and the three tests after it in `tests/data/test_surveys.py`.
