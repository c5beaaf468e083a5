# A checkpoint's copy kept a replaced payload

## Found by

The independent test of the cluster.

## Symptom

After a lost worker, 34 of 360 files in `payloads/` held a payload that was not merged.

## Cause

A commit replaces the file of an id if its relay trained twice, but the copy sent each file once, and appended to it if its size changed.

## Fix

Only logs are appended to. A restoration writes each merged id's file from `by-digest/`, which is immutable. Sending changed files again would have
needed a hash of every payload at every checkpoint.

## Test

`test_copy_has_the_payload_that_was_merged` in `tests/experiment/test_received_records.py`.
