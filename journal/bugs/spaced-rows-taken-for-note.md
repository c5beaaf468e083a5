# Rows with spaces were taken for a note

## Found by

The independent review of the fixes.

## Symptom

An index with a space after each comma of its rows, but not of its header, silently lost the rows between two unpaired quotes.

## Cause

The exemption of prose looked for spaces in the header alone.

## Fix

A space before the opening quote also shows that the rows have spaces, so the file is refused.

## Test

`test_unpaired_quotes_in_spaced_rows_are_refused` in `tests/data/test_merged_tables.py`.
