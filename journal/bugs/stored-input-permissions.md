# A private input became readable by others

## Symptom

A key file with mode 600, which the code read, had mode 644 in the run's `snapshot/files/`.

## Cause

Copies were created with the default mode.

## Fix

Each copy loses the permissions of group and others that its source lacks.

## Test

`test_stored_input_has_no_more_readers_than_its_source` in `tests/user_code/test_common_idioms.py`.
