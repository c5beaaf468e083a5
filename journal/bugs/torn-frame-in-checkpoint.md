# A checkpoint covered a killed relay's torn frame

Found by an independent test of recovery.

## Symptom

A relay was killed within a write, and a checkpoint was saved while it was down. Every later resume failed.

## Cause

The checkpoint stored each log's size. The restarted relay cut the torn frame off, so that offset then lay within another frame.

## Fix

It stores the end of the last whole frame. A checkpoint whose logs, versions or sums are not intact [is not used](../record-checksums.md).

## Test

`tests/experiment/test_mixed_records.py`
