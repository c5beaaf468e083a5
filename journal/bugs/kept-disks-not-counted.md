# The check of disk space missed a spread job's disks

## Found by

Reading the check.

## Symptom

A resume was admitted without room for `interrupted-disks/`, and that directory even lowered the required space. A new spread job had no check.

## Cause

Every file of the run directory counted as a written part of the estimate, and disks on the workers counted as empty.

## Fix

Only the job's own entries count. A resume that collects disks adds two estimated copies, and a spread job is checked like any other. For one small job the estimate of a copy was 2.5 MB, and its size 1.1 MB.

## Test

`tests/experiment/test_replay_backup.py`.
