# A touched file failed a sweep's job that cannot replay

## Found by

The independent test of the operator's tools.

## Symptom

A sweep of release 8374605 was extended, and a file that its factory reads got a new modification time. The job failed, and so did every later command.

## Cause

A touch looks like an edit that was reverted, so the sweep undoes the attempt. Only a replay could do that, because the attempt's cold start had overwritten the former disks.

## Fix

Before an attempt of a job that has factory data and has an earlier format or a failed replay, the sweep copies its disks, logs and checkpoints to the cache. The undo installs that copy. The copy was not timed, and the check of disk space does not count it. Comparing the content would miss a reverted edit.

The first fix also wrote the rewind before it installed the copy. A review showed that an interruption between the two failed the job permanently again. Such an interruption now keeps the attempt, as one before the end of the attempt does.

## Test

`tests/experiment/test_undone_cold_start.py`.
