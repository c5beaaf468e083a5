# A frozen front was cached in batches unlike those that were checked

## Symptom

Three of 4,924 random models with `training.batch_size = 1` differed from PyTorch in float64, by 14%, 15% and 350% in one tensor, where PyTorch's float32 differed by 0.02%.
Each had a front without a trained parameter that normalised with batch statistics. A job would have ended with exit status 0. It was never released.

## Cause

The [check for coupled clips](frozen-front-couples-normalised-clips.md) used batches of `batch_size` clips. With one clip there was nothing to couple, but the cache then computed blocks of 64.
A front that depends on the batch's length had the same fault at any `batch_size`.

## Fix

The check's mixed batches always have one clip more. The cache also compares its first block of 64 with that block's first batch, and uses blocks of `batch_size` if they differ.
The trial step computed that block anyway.

## Test

`test_larger_blocks_change_no_payload` in `tests/learning/test_activation_cache.py`.
