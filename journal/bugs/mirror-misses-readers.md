# Some readers and listings missed a worker's mirror

## Found by

The independent review of the fixes.

## Symptom

On a worker without the launcher's file system, `Path.glob` of an absolute path was empty under Python 3.13, which changed the result without a message. `numpy.loadtxt`, `tarfile` and `bz2` did not find
an absolute path. `os.scandir` gave the paths of placeholders. A layer that used a temporary directory in each pass waited for the launcher each time.

## Cause

Those modules store the original `open` or `os.scandir` when they are imported. Every new path was requested, also one that `tempfile` had just created.

## Fix

The mirror replaces those references too, and its entries have the path that the code has named. It requests nothing under a path that `tempfile` has created.

Still open: a log that existed before the job, and that the code opens for reading or with SQLite before it writes, is copied to the mirror. The rows then stay in that copy, also on a shared file system.

## Test

`tests/cluster/test_mirror_access.py`, whose listing needs Python 3.13 to fail. The last test of `tests/cluster/test_requested_files.py` is an expected failure.
