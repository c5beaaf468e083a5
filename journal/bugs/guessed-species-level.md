# Clients, dates and splits became classes

## Symptom

With exit status 0, `import-audio` made classes of `client_0/`, `birds_train/`, `20260501/`, the sites beside `__MACOSX/`, and the `1` of `OVEN 1`. It trained on `eval/` beside `dev/`, and labelled `owl/Negative/` as an owl.

## Cause

The species were the first level that no list of words explained. The files `._NAME.wav` counted as recordings, and splits were followed only beside one named `train`.

## Fix

`data/species_level.py` [refuses a tree with two readings](../labels.md#the-level-of-the-species), and `--layout` states one. A directory that names a test split is either followed or refused, also at a level that `--layout` ignores. A species' name below another, as in `backup/owl/`, is a second reading.

## Test

`tests/data/test_directory_levels.py`, and `test_qualifier_of_a_code_is_no_species` in `tests/data/test_label_layouts.py`
