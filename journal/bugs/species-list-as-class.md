# A list of species became a class

## Symptom

A cell `owl;wren` was a third class.

## Cause

Each label was one name.

## Fix

A label is split into one row for each species. The data set's other labels decide for separators that also occur in names. See [labels](../labels.md).

## Test

`tests/data/test_label_layouts.py`
