# Collecting format 1 disks hid their records

## Found by

The independent test of the operator's tools.

## Symptom

An interrupted spread run of format 1 could fail for good: no surviving disk recorded a version that a client had seen.

## Cause

The collection first wrote a `node.store` with the archive alone, and then moved `node.sqlite` beside it. Readers prefer the former, and a boot deletes the latter.

## Fix

Each collected disk is migrated before it is merged. That costs one more write of each format 1 disk.

## Test

`test_resume_keeps_the_record_of_a_format_1_disk` in tests/cluster/test_lost_disks.py.
