# A bit that the launcher's disk flipped was installed

Found by a review of the incremental copy.

## Symptom

A result had a damaged version under a clean verdict, and the worker's intact files were gone.

## Cause

The launcher trusted its running hash while a file's times were unchanged.

## Fix

It [reads the copy back](../incremental-copy.md#reading-the-copy-back) before the worker lists the differences. That takes 2 to 5 s for a result of 1.7 GB.

## Test

`test_result_replaces_a_bit_that_the_device_has_flipped` and the tests after it in `tests/experiment/test_record_copy.py`
