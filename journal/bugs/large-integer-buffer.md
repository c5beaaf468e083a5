# An integer buffer that started large was imprecise

## Found by

The independent review of the fixes.

## Symptom

A running minimum that started at 999,999,999 was wrong by tens. One that started at 2^31 - 1 or 2^63 - 1 was also wrong, or ended the job.

## Cause

The change was a float32 difference from the rounded base, in one word.

## Fix

An integer buffer with a magnitude of 2^24 or more in version 0 has high words and, from 2^31 - 1, sentinels. Its change is computed in float64 from the exact base.

Still open: a node holds every buffer as float32 between steps, so a counter above 2^24 loses small increments. Exact integers need a second type in the weight vector of each half, in the kernels that update it, and in the fronts on the links. That was not attempted. Ending such a job would refuse counts of values, for which the rounding is harmless.

## Test

`test_integer_minimum_is_exact` and the expected failure `test_counter_above_float32_precision_is_exact` in `tests/learning/test_buffer_precision.py`.
