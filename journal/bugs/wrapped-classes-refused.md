# Valid data sets were refused for the `classes` of a data set within them

An independent comparison with the previous release found it.

## Symptom

`run` exited with 2 for a `Subset` of the first three of six classes, for `random_split` of a data set that merges its labels or whose `classes` is a count, and for a `ConcatDataset` whose second part offsets its labels.

## Cause

A wrapped data set's `classes` became the class names, whatever labels the splits had.

## Fix

They name the labels only if the counts are equal. Otherwise the classes are numbered, as before. If two lists differ, a wrapped data set with a label beyond its own list is not compared, since that list cannot name its labels.

## Test

`test_wrapped_classes_apply_only_if_they_fit_the_labels` in `tests/data/test_dataset_classes.py`.
