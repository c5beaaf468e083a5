# Hosts, pools and second copies read inputs that had changed

## Found by

The independent tests of the cluster and of the operator's tools, and the code review.

## Symptom

After a data file was edited, a worker that joined gave a recall of 0.5 instead of 1.0. Standing hosts kept edited data for all later jobs, which recorded the original's hash.
A hard-link backup during the extension of an earlier release's job failed it for good.

## Cause

Only the launcher compared the files, before and after a sweep's job, so its death also skipped the check. It sent whatever was on disk. The standing hosts' key had a path but no hash.
Any change of a file's ctime discarded the attempt, with a rewind that excludes a cold start.

## Fix

Every task checks its files against `inputs.json` before and after it builds its world, and whenever a factory opens one. The launcher sends only recorded bytes, and keeps a copy for
later workers. The hosts' key and the data set's cache include the SHA-256, and a hash is not cached while the file's time stamp is too recent to show another write.
The launcher ignores ctime, and rewinds only for a file that a factory may have kept open.

The cost: the fork server hashes each data set once more, and sent files of up to 256 MiB are copied into the cache directory.

## Test

The tests of a task without the launcher, of an edit during a job and of a hard link in `tests/experiment/test_opened_files.py`, and the second test of `tests/cluster/test_sent_inputs.py`.
