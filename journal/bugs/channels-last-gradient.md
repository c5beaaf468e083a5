# InstanceNorm got wrong gradients for one clip

## Found by

The independent test of the clients (`instance_norm_single_clip_gradient`).

## Symptom

With `training.batch_size = 1`, the changes of the layers before an `InstanceNorm2d` were 146% off. The job exited with 0.

## Cause

PyTorch misreads a channels-last gradient whose first axis has length 1. A plain pass converted its input to the default layout but not
its gradient, and an intercepted pass converted neither. The check before the job always used 4 clips.

## Fix

A plain pass converts its gradient. An intercepted pass converts the input and the gradient of each normalization that no kernel computes, and of
convolutions, pooling, padding and interpolation whose input has an axis of length 1. The check takes one step at the job's largest batch and one at
its smallest, and evaluates 64 clips.

With several batch sizes, a cache that only grows would differ between the two instances of the search for state, so both now see every size.
That first refused an attribute that only training overwrites; both now take the same step last.

Cost: a copy for each converted tensor, and other rounding for such layers. Building the benchmarks' ResNet took 6.0 s of CPU time instead of 3.5 s
(mean of three seeds, on a busy machine).

## Test

`test_instance_norm_of_one_clip` and `test_check_uses_the_batch_sizes_of_the_job` in `tests/learning/test_model_conditions.py`.
