# A cold start continued a copy whose parts were of different times

Found by a matrix that mixes two stages of one job.

## Symptom

A copy of a live run that needed a cold start could restart at a time before its own rows, or without a fault's row. It ended with false violations, or with an unrelated error. A damaged `clock.json` failed even a replay, which does not need it.

## Cause

Nothing compared the clock with the logs and the disks.

## Fix

The clock has a checksum and [describes the logs](../clock-describes-logs.md). A cold start names the file that is older, before it changes any record.

## Test

`tests/experiment/test_mixed_records.py`
