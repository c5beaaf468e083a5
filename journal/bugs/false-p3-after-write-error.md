# A failed write of reader.log gave a false violation of P3

## Found by

The independent test of durability.

## Symptom

The job failed, as it should, but `verify` said that its last version had too few copies.

## Cause

Without a client's row, the checker dates a commit by its round's close, which precedes the replication.

## Fix

In a failed job, a version that no client has logged is judged on the final disks only.

## Test

`test_failed_row_of_the_reader_is_no_violation` in `tests/experiment/test_write_errors.py`.
