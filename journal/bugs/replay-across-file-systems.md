# A replay failed if a directory was on another file system

## Found by

Reading the backup's renames, then a test.

## Symptom

An extension failed if `versions/` or `audit/` was a symbolic link to another file system, or if `nodes/` or `history/` was one and held a file of the user.

## Cause

The drain's versions and the user's files were moved by `rename`, which fails with EXDEV.

## Fix

`move_entry` then copies, syncs, renames and deletes. `shutil.move` would not do: a kill leaves a partial file in the backup, which the next resume would move over the intact one.

## Test

`test_extension_with_a_directory_on_another_file_system` in tests/experiment/test_kept_records.py
