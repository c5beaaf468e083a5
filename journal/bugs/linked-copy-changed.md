# A continuation changed a backup that was made of hard links

## Found by

The independent test of the operator's tools, as a lead.

## Symptom

After `cp -al RUN BACKUP`, a cold start of `RUN` changed the logs, the disks and `clock.json` of `BACKUP`, whose versions then no longer matched them.
The backup also counted as locked while the original ran.

## Cause

A cold start appends to the stored logs and writes to the stored disks. `metrics.csv` without rows and `opened-files.jsonl` were changed in place too.

## Fix

Each of those files is replaced by a copy first, if it has another link. A replay needs no copy, since it writes new files. A launcher replaces a lock file
that has another link. The cost is the space of those copies. Links that are made while a job runs still share its growing files.

## Test

`tests/experiment/test_linked_copies.py`.
