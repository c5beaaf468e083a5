# The check of disk space omitted a replay's second copy

## Found by

The independent review of the fixes.

## Symptom

A resume or an extension passed the check with less free space than its disks and logs occupy.

## Cause

Everything that the job had stored was subtracted from its estimate, but the former disks and logs stay until the replay
has caught up.

## Fix

A continued job needs at least their size. Cost: the check is conservative for a job that makes a cold start.

## Test

`test_replay_needs_space_for_a_second_copy` in tests/experiment/test_replay_backup.py
