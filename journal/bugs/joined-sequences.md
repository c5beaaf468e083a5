# A call that crossed a file's end labelled another day's recording

## Found by

The independent test of the clients.

## Symptom

In a table that joins several Raven sequences and has no `End File`, the rest of a call labelled the last day's second file.

## Cause

The [next file](selection-across-files.md) was any file that starts within the selection, but each sequence has one.

## Fix

If two files of a table start at one time, only the next name can continue a call. In any table, the rest is skipped with a reason if other recordings lie between the two names.

## Test

`test_joined_sequences_continue_a_call_only_in_its_own` in `tests/data/test_shared_tables.py`.
