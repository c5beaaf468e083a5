# The trace confused native writes with the user's edits

## Found by

The independent review of the fixes.

## Symptom

A file that the user edited in the first seconds of a command was no input, so later edits went unnoticed. A factory that logs to SQLite at its top level was refused.

## Cause

A file counted as written by the code if its time was after the trace's start when the code opened it. An edit satisfies that, and a write after the only `connect` does not.

## Fix

The trace also checks at its end the time of each file that it has read. If only a time shows that an existing file was written, the trace is repeated, and the file is an input unless it
changes in each of five. So a cache that `torch.save` or a subprocess writes once is an input of the first run, as it is of later ones. Two traces were too few: a user can save during both.
A program that rewrites a file throughout all five is still taken for the code. Only `fanotify` names a writer, and it needs privileges before Linux 5.13.

The cost is up to four more builds of the world, only for such factories.

## Test

`test_database_that_the_factory_logs_to_is_no_input` and `test_file_that_is_edited_during_the_trace_is_an_input` in `tests/experiment/test_factory_side_effects.py`, and
`test_file_that_is_saved_during_two_traces_is_an_input` in `tests/experiment/test_native_reads.py`.
