# A run that was archived with its data could not continue

## Symptom

After a run and its data set were moved and the study was deleted, `--use-snapshot` reported that no stored snapshot has the factory.

## Cause

The data set's new directory was taken as the moved study, so the stored factory had another path than the scenario's.

## Fix

If the study had a factory's file, only such a file shows where it has moved.

## Test

`test_run_that_was_moved_with_its_data_alone_extends` in `tests/user_code/test_stored_snapshots.py`.
