# A region named "Total Ridge" or "Mean" was refused

## Found by

A review of the reader.

## Symptom

The relays file was refused as having a summary row. If the relay was the last and had the mean position, it was dropped. A note such as `total loss` in a sensor file had the same effect.

## Cause

The first cell with a letter decided alone that a row was a summary.

## Fix

A complete row is data if its own index or name identifies it, or if its label has the form `Total X`, unless its numbers are the sums of other rows. A station named just `Mean`, and a label that ends in `Total`, stay ambiguous and are refused.

## Test

`tests/test_unknown_columns.py`.
