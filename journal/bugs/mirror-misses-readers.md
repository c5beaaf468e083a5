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

A log that existed before the job was copied to the mirror if the code first read it, connected to it or named it in a command. The new rows stayed in that copy, also on a shared file system.
Before a possible write, a requested copy now becomes a link to the worker's own file, if that has the same content or the command has written it.

Still open: the same for a file that the trial round has only read, which is sent as an input. A link would change that input's stamp while a job builds its world, which restarts the job.

## Test

`tests/cluster/test_mirror_access.py`, whose listing needs Python 3.13 to fail. The last test of `tests/cluster/test_requested_files.py` has an expected failure.
