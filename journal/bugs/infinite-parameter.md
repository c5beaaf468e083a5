# A parameter with an infinite element failed at version 1

## Found by

The independent review of the fixes.

## Symptom

A trained tensor with -inf as a mask before a softmax passed every check, and then ended the job. PyTorch trains it.

## Cause

A version had to be finite, and weight decay and the change of central training gave NaN for that element.

## Fix

A strategy gets 0 for each element that is not finite in version 0, and the version keeps that element. The audit of large matrices compares it exactly.

## Test

`test_infinite_parameter_stays` in `tests/learning/test_buffer_precision.py`.
