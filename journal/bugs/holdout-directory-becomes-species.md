# `train/` and `holdout/` became the species

## Symptom

`import-audio` of `train/SPECIES/` and `holdout/SPECIES/` gave the classes `holdout` and `train`, with exit status 0. Beside `train/` and `dev/`, it skipped `eval/`.

## Cause

Neither name was known as a split, and a lone `train` can be a sound.

## Fix

Directories named `eval`, `evaluation`, `holdout` or `heldout` hold the test split.

## Test

`test_split_directories_give_splits` in `tests/data/test_label_layouts.py`.
