# A mapping of class names was read as a sequence

## Symptom

With a `data.factory`, classes got each other's names if `class_to_idx` had another order than `classes`, or if `class_names` was a pandas Series that is indexed by label.

## Cause

Only `classes` was read, and a Series is no `Mapping`, so it was iterated.

## Fix

A data set's mapping that orders the same names differently is refused, because either may be outdated. A Series follows its index if that is named or holds the names.
An unnamed index in another order is refused: `sort_values` leaves row numbers there.

## Test

`test_mapping_that_contradicts_the_classes_is_refused` and `test_names_follow_their_labels` in `tests/data/test_dataset_classes.py`
