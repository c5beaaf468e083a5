# Files that native code or a subprocess read were no inputs

## Found by

The independent review of the fixes.

## Symptom

After an edit of an HDF5 file, a recording, a shared library or a file that `cat` read, a job resumed without a message.

## Cause

Python raises no audit event for those reads. A SQLite URI was taken for a path.

## Fix

A job's processes wrap the readers of `scenario/native_readers.py`, also those that are imported later. A word of a subprocess's command counts if it names a file,
and is judged when the call ends, when its time shows whether the command wrote it. The wrappers also give a worker the mirror's copy, which observation alone could not.

Still open: other native libraries, and files that a subprocess finds by itself. Observing every `open` with seccomp or ptrace was considered and not built. It would make inputs of all that
`git status` or a compiler reads, so that a factory which logs its commit could not be loaded after the next one. `inotify` cannot tell the job's reads from an editor's.

## Test

`tests/experiment/test_native_reads.py`; its `h5py` case runs only where that is installed. `test_file_that_a_subprocess_finds_by_itself_is_an_input` is an expected failure.
