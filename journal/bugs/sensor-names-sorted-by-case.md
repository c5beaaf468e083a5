# The import numbered sensors by code point

## Found by

An independent test of the operator's tools.

## Symptom

The sensors `east`, `north` and `South` became 1, 2 and 0, so each site's clips went to another relay.

## Cause

`sorted` compared the spellings.

## Fix

It compares the normalized names, with each accent after its letter.

## Test

`tests/test_unknown_columns.py::test_sensor_names_are_numbered_alphabetically`.
