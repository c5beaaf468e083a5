# Ditto marks removed rows of a Raven table

## Found by

The independent test of users' files.

## Symptom

Two `"` in a Notes column joined the rows between them into one cell. Their calls became background, with "0 skipped".

## Cause

The table was read with CSV quoting, which Raven does not use.

## Fix

In a table with tabs, a line with two times always starts a row, and only a quote that encloses a whole cell is a quote. Turning quoting off would
have broken tables that a spreadsheet saved. In other CSV files, a quoted cell that holds whole rows is an error.

## Test

`test_quotes_in_a_raven_table_remove_no_row` and `test_ditto_marks_in_a_csv_file_are_refused` in `tests/data/test_surveys.py`.
