# A worker's writes stayed in its mirror, and were deleted with it

## Found by

The independent review of the fixes found the SQLite case. Tests of the other ways to name a file found the rest.

## Symptom

On a shared file system, rows for an existing SQLite file that the code had opened at its top level never reached it. Nor did any write by a path relative to the working directory or to `__file__`.
A removed input's copy hid the file that replaced it. A root on the launcher's machine refused a cache that a pool had written.

## Cause

Only a requested file, named by its absolute path, was replaced by a link before a write. A file that was sent with the job was not, and a relative path always led into the mirror.
Only workers could ask who had written a file.

## Fix

Before a write, the mirror's entry becomes a link to the same path on the worker's own disk (`scenario/mirror_links.py`): an unmodified copy if the own file is equal or the command has written it, and a new file if the own
directory exists. Renaming, removal and new directories are applied to both. A worker announces each first write to the launcher, which no longer asks every machine, so a lost worker's writes are still known.

The first version failed in two ways. A machine reused the reply that a file was not written yet, so that request now has a nonce. A restarted job found no log that it read by a relative path, because written files are not sent.
Running without a mirror on a shared file system was rejected: an edit of the code would then end a sweep's later jobs.

The cost is one round trip through the scheduler for each written path and machine, except those of `tempfile`. An input that SQLite opens or a subprocess's command names is now the user's own file, so an edit stops the job.
A subprocess's new files are [recovered at the end](mirror-overwrites.md), which also lists the bugs of this fix.

A review found another cost: while the scheduler is paused, each such write waits for it, up to the reply's timeout of 600 s. A spread job whose strategy wrote new files made no progress in the 100 s observed. With a killed scheduler it finished.

## Test

`tests/cluster/test_shared_logs.py`, and `tests/cluster/test_mirror_access.py`.
