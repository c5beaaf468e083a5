# A constant clip had a positive standard deviation on kernels

## Symptom

`x.std((2, 3))` of a constant clip gave 2e-6 on kernels and 0 in PyTorch. A guard for silent clips, such as `torch.where(std > 0, (x - mean) / std, 0)`, then took the other branch.
The check of the kernels sees a sample of the clips, so it can miss a rare silent one.

## Cause

The kernels subtracted the mean, which rounds even for equal values. PyTorch uses Welford's method, which is exact for them.

## Fix

The first value along the reduced axes is subtracted before the mean. That adds one pass over the input, whose cost was not measured.

## Test

`test_a_constant_clip_has_a_deviation_of_exactly_zero` in `tests/learning/test_static_graphs.py`.
