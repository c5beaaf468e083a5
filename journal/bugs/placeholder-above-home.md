# The strings "root" and "../data" failed every job

## Found by

An independent test of the changes to the readers.

## Symptom

The job exited with "a factory's code reads /root" if Python was installed below the home directory.

## Cause

The search for quoted entries leaves out the ancestors of the home directory, but followed `..` to them. It made a placeholder above an entry of `sys.path`, which was opened while the factory's imports ran.

## Fix

`..` adds none of those directories.

## Test

`tests/user_code/test_common_idioms.py`.
