# A frozen front that couples clips was cached

## Symptom

A frozen front with a per-clip normalisation, and then batch statistics, got an activation cache. Each clip then had the statistics of its cache block instead of its batch, with exit status 0.
So did any front that couples clips under `training.scheme = "central"` with `batch_size = 1`, and one that depends on the batch's length.

## Cause

The check permuted one batch and scaled half of it by 1,000. A normalisation undoes the scale, and a batch's statistics ignore the order.
It also used `batch_size` clips, whereas central training pools several batches.

## Fix

Each half of the batch runs again beside other clips, which are also scaled. With both halves, a maximum over the batch changes for at least one. Under central training those batches have another length.

## Test

`test_only_a_function_of_the_clip_is_cached` and `test_front_is_judged_on_the_pooled_batch_of_central_training` in `tests/learning/test_activation_cache.py`.
