# Accepted values ended in OverflowError

## Found by

The independent test of a study.

## Symptom

`round.duration_s = 1e-9` and `links.crosslink_kbit_s = 1e308` ended `plan` with a traceback. A relay's rate of 1e308
failed the job.

## Cause

The duration was rounded to 0 microseconds, and used as a divisor. The products of such a rate with a time are infinite.

## Fix

A round lasts at least one slot. A rate above 1e100 kbit/s is refused, like a time above 1e12 s. Clamping the rate in
the timeouts was tried first, but the link model overflowed too. Planning each other number outside arrays of tables
with 5e-324, 1e-9, 1e12 and 1e308 raised no exception.

## Test

tests/experiment/test_estimate_limits.py
