# An edited file gave a migrated run false violations

Found by an independent test of upgrades.

## Symptom

A format 4 strategy read a file outside its study. After a migration and a later edit of that file, `verify` said that no version followed from its parent.

## Cause

Without a snapshot, each use of the job's code checked the hashes of the files that it had read. With one, it trusted the snapshot, but the migration had left that file in place.

## Fix

Such a file's hash is checked wherever the stored code is opened. A difference makes the audit an omission, as before the migration.

## Test

`test_edited_file_outside_a_migrated_study_is_no_violation` in `tests/experiment/test_kept_inputs.py`
