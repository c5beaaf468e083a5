# Class names from a dictionary or a set labelled the wrong species

## Found by

An independent test of users' data sets.

## Symptom

With `class_names = {"wren": 3, "owl": 1, ...}`, or `classes` as a set, the results named other species, with exit status 0. `id2label` gave the names 0, 1, 2, and bytes gave `b'crow'`.

## Cause

Any iterable was taken in its order of iteration.

## Fix

A dictionary whose keys or values are the labels gives the names by label. A set is refused, as is a dictionary of other numbers that do not ascend. The splits are compared after that ordering. Jobs of earlier formats keep their reading.

## Cost

A data set whose `classes` is a set, or holds unordered counts of clips, needs `class_names`.

## Test

The last three tests of `tests/data/test_dataset_classes.py`.
