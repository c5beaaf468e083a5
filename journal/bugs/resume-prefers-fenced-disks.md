# A resume replaced current archives by fenced disks

## Found by

The independent test of the cluster.

## Symptom

After two reboots and a cold start, ten versions were on no satellite.

## Cause

Of a satellite's disks, only the one with the highest record was kept. A fenced disk can have a record, while only the current one
has the archive.

## Fix

The chosen disk gets the archived versions of the others, if their manifests equal those in `versions/`: a fenced disk can hold
versions of a discarded drain. During an interrupted replay they go to its backup. Files are replaced atomically.

## Test

The two `test_resume_` tests of `tests/cluster/test_lost_disks.py`.
