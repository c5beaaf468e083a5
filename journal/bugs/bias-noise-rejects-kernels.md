# The noise in a bias's gradient made the check reject the kernels

## Symptom

At 64x128, two of 17 models ran wholly in PyTorch, at 0.6 and 0.7 times the pool's rate. At 32x32 they used the kernels. Both had a convolution with a bias before BatchNorm.

## Cause

The true gradient of that bias is zero. PyTorch's float32 sum gave up to 3e-5 of the whole gradient's norm, which grows with the pixels, and the check allowed a fixed 1e-5.

## Fix

A gradient counts as noise if a perturbation of 2e-5 changes it by half of its norm in PyTorch itself, and it is below 1e-3 of the whole gradient. Its tolerance is then twice that change.
A larger fixed tolerance would have hidden errors in all small gradients.

## Test

`test_check_measures_the_noise_of_a_bias_before_batch_norm` in `tests/learning/test_model_conditions.py`.
