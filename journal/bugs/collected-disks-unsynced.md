# Collected relay disks were never synced

## Found by

The independent test of durability.

## Symptom

A spread job wrote `summary.json` before its relays' disks were synced.

## Cause

The collection synced only satellites' disks, and the final sync skips `nodes/`.

## Fix

All collected disks are synced, which costs two syncs for each relay that has a disk.

## Test

`test_collected_relay_disk_is_synced` in `tests/cluster/test_lost_disks.py`.
