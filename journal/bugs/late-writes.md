# A cache or log that the code first wrote after the trial round ended the job

## Found by

The independent review of the fixes.

## Symptom

Programs that release 8374605 ran failed with "now reads a file which the job has not recorded", or with a changed input: a cache for each version, `joblib.Memory`, a checkpoint that the next
version loads, and a JSON, HDF5 or SQLite log. With a strategy, P2's verdict could be `partial`. A database with a write-ahead log prevented an extension.

## Cause

Only the writing process knew of a late write, because logging each temporary file for the job would be quadratic. Another process, or another job of the sweep, took the file for the user's new one.
Writes of `torch.save`, of an open SQLite connection and to a subprocess's new file were seen by none.

## Fix

Before its first write to a path, a process appends it to an unsynced list that lasts for the command (`scenario/written_paths.py`). A process that is about to refuse a file reads that list,
and on a cluster has the launcher ask every machine. A written file that a later call reads is logged for the job, so `verify` accepts it. SQLite's authorizer reports a statement before it writes.
A file that is opened for an update is judged at the call's end, as a subprocess's argument is.

The cost is one append for each written path and process.

A write through a mapping makes no system call. So the writing methods of `mmap.mmap` and `numpy.memmap` report the first one (`scenario/mapped_writes.py`), at the cost of a Python call for each, and a writable
`memmap` is no state of a layer. The mode cannot decide it, because NumPy's default, `r+`, is common for inputs. Nor can the file's time, which would hide an edit during a pass.
The first version left P2 `partial`, because a caller's process has no wrappers; there a file that the job has recorded as written may now change. [A pool's cache](worker-writes-lost.md) is accepted too.

Still open: a write through a plain array or tensor that shares a mapping, and a late file that another command writes. The latter needs a list of writes that outlives a command and that all machines see.

## Test

`tests/experiment/test_late_writes.py`, whose converted mapping and concurrent commands are expected failures.
