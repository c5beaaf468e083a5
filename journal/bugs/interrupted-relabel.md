# An interrupted change of [energy] was never completed

## Found by

The independent test of the operator's tools.

## Symptom

A job reported 3.4 J for 142.5 J, however often the command was repeated.

## Cause

`inputs.json` is written before `scenario.toml`, and only their limits were compared afterwards.

## Fix

Every key that a relabel can change is compared, in both directions. That also repairs directories that are already affected.
Swapping the writes would have left the same bug for a user who returns to the old settings.

## Test

`test_change_of_labels_is_completed_after_an_interruption` in `tests/experiment/test_launcher_write_errors.py`.
