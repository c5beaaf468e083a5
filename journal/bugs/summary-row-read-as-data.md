# A spreadsheet's row of totals was read as a station

## Symptom

A stations file that ended in `Total,-60.8,93.35` gave one more station, at the sum of the coordinates, and exit status 0.

## Cause

The table reader knew no summary rows. Other files were safe only by chance: their label column must hold a node's name, or another
required cell was blank. With the label in an ignored first column, the sums were read as data in any file.

## Fix

`tables/summary_rows.py` recognizes the label in a row's first cell with a letter, in read and ignored columns alike. The row is
skipped if it follows the data and has its sums or means. Any other is refused, because it may be a subtotal or a station named "Total".
A search for five stems decides whether a block needs the check, so large files stay on NumPy's parser.

## Test

`tests/test_tables.py` and `tests/fleet/test_stations.py`.
