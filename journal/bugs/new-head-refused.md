# A new head on a pretrained backbone was refused as one in another class order

An independent test of initial weights found it.

## Symptom

`run` exited with 2 for 8% of the files that had a trained backbone and a randomly initialised head: "it was trained on other classes or another order".

## Cause

The test of a file without class names assumed that an untrained head is not confident. On features that separate the classes it is, and it sends each class to an arbitrary output.

## Fix

The head must separate the classes better than shuffles of its own values do. [Class axes](../class-axes.md#a-version-that-is-copied-out-of-its-run) has the rates.

## Test

A refusal of every file without class names has since replaced that check: `test_copied_version_needs_its_class_names` in `tests/learning/test_initial_weights.py`.
