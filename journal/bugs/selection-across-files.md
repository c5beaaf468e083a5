# The part of a call in the next file became background

## Found by

The independent test of users' files.

## Symptom

A Raven selection that crossed a file boundary labelled only its first file.

## Cause

`End File` was ignored.

## Fix

The selection is divided at the decoded duration of its first file. Without `End File`, the next file is the one whose rows place its start within the selection.
The table alone does not suffice for that, because merged tables of several sequences have overlapping times.

## Test

`test_selection_across_two_files_labels_both` and the test after it in `tests/data/test_surveys.py`.
