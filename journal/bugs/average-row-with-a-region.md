# A row of averages became a relay

## Found by

An independent test of the changes to the readers.

## Symptom

A relays file that ended with `Average,all,35.5,20.5` gave one more relay, at the mean position. So did a region's subtotal.

## Cause

To accept a region named `Mean`, any text in another required column made a row data.

## Fix

Only the table's key column identifies a row, and only if the label is in another.

## Test

`tests/test_unknown_columns.py`.
