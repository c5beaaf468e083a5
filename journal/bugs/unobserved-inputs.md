# A changed input went unnoticed

## Symptom

After a change of an ONNX model's external weights or of an attached SQLite database, a repeated sweep kept its stale model. After an edit of a file that a script read, an extension mixed both contents. All exited with 0.

## Cause

The trace saw only the paths in the arguments of the functions that it wrapped.

## Fix

inotify reports every open in the job's [workspace](../snapshot.md).

## Test

`test_file_that_a_subprocess_finds_by_itself_is_an_input` in `tests/experiment/test_unobserved_effects.py`, and `attached_database` in `tests/experiment/test_native_reads.py`.
