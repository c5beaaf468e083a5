# A workspace lost the modification times

## Symptom

`max(glob("saved/*"), key=os.path.getmtime)` chose the oldest of five files, with exit status 0.

## Cause

Every copy in a workspace had the same constant time.

## Fix

The manifest has each file's time, so every machine and later use has the same order. A changed time alone is no changed input.

## Test

`test_newest_file_is_that_of_the_study_in_every_use` in `tests/user_code/test_common_idioms.py`.
