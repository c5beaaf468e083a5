# A returning replica deleted a version that the archive had lost

## Found by

Seed 3649500044, a split core whose group drifts: P3, version 10 on two disks from 21,763 s to 23,401 s.

## Cause

All three holders lost their disks within 190 s, which is beyond the promise. Version 10 survived on two former holders, and in the record of a former
replica. All three had left the group. The replica returned first and was readmitted. It stored the current record, and deleted the blobs of its old one,
although the current record showed that no holder had that version. Repairs read only archives, so they could not have used that copy either.

## Fix

A replica moves a version of its old record into its own archive if that record shows it as archived, and the new one shows no holder with it.
The repair then finds it there. The first condition proves the commit: a record that only a minority stored can name a version that was replaced.

Keeping the blobs alone would have satisfied the verdict, but neither a repair nor `recover` could have read them.

## Test

`test_replica_archives_a_version_that_the_holders_have_lost` in tests/protocol/test_replication.py, and the seed in test_split_core.py.
