# An integer buffer that started large was imprecise

## Found by

The independent review of the fixes.

## Symptom

A running minimum that started at 999,999,999 was wrong by tens. One that started at 2^31 - 1 or 2^63 - 1 was also wrong, or ended the job.

## Cause

The change was a float32 difference from the rounded base, in one word.

## Fix

An integer buffer with a magnitude of 2^24 or more in version 0 has high words and, from 2^31 - 1, sentinels. Its change is computed in float64 from the exact base.

That left a counter above 2^24, which lost small increments, because a node holds every buffer as float32 between steps. The first guess was that exact integers need a second type in the kernels and on the links. They do not: each half's vector now has a second float32 for such a buffer, the remainder of its rounding, and the sum is exact up to 2^48. It costs 4 bytes for each value in a front. Small constants and BatchNorm's counters have none, so ordinary models keep their sizes and results.

The review of that fix found a regression, which the model check missed because it runs without remainders. A constant above 2^48, such as a hash multiplier, was recognised as unchanged by its float64 value, but a node holds only 48 bits of it. Training and the versions silently had other low bits. `is_rounding` now compares with what a node holds, so an unchanged element is exact at any size.

## Test

`test_large_integer_constant_is_exact`, `test_integer_minimum_is_exact` and `test_counter_above_float32_precision_is_exact` in `tests/learning/test_buffer_precision.py`.
