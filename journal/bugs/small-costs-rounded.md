# Pages showed small costs as 0

## Found by

A recomputation of the reports from the history.

## Symptom

A small job had "0.0 MB" on two tiers, and "0.0 J" of computing.

## Cause

Bytes and energy had a fixed number of decimals.

## Fix

They have at least three significant digits.

## Test

`tests/experiment/report/test_unfinished_work.py`
