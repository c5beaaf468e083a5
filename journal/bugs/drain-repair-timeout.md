# A long job ended before its copies were rebuilt

## Found by

The independent stress test.

## Symptom

A holder was lost shortly before the end, and 278 of 701 versions ended on two disks.

## Cause

The drain allowed the repair 6W in total, but a shard grows with the job.

## Fix

Each version that a holder gains restarts the timeout. A first attempt kept each holder's highest count, and saw no progress,
because the record still had the count from before the crash. The longer drain then failed by `stop.max_commit_gap_s` (see
drain-commit-timeout.md).

## Test

`test_drain_waits_while_a_repair_makes_progress` in `tests/simulation/test_drain.py`.
