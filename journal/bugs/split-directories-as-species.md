# Split directories became species

## Symptom

With `train/SPECIES/` and `test/SPECIES/`, the classes were `train` and `test`.

## Cause

The first directory was always the species.

## Fix

`data/directory_layout.py` finds the level of the species below splits, folds, sites and dates, and follows the splits at any level.

## Test

`tests/data/test_label_layouts.py`
