# Most operators cost nothing

## Found by

The independent test of a study (`functional_convolution_has_no_flops`).

## Symptom

A front that calls `F.conv2d` took no time and no compute energy. `ConvTranspose2d`, attention and recurrent layers were not counted either. After the first fix, a front that was an STFT, and every activation, normalisation and pooling, still cost nothing.

## Cause

FLOPs came from forward hooks on four module types.

## Fix

The operators of a real training step are counted below autograd, forward and backward, on the instance that the model's check has used. An operator without a formula
costs 1 for each value, so only a listed copy is free. The CPU's fused attention and recurrent kernels are switched off meanwhile. The built-in model has the same formulas without PyTorch.

The first fix counted only products, in the shape probe, and inferred the backward pass from which storages depend on a parameter. That probe runs in evaluation mode, so it
missed dropout and augmentation, and it charged gradients under `no_grad`. PyTorch's own counter knows only products, and is the tests' reference for them.

The default rates rose with the default model's count. With the former ones, every default job's step would have taken 4.67 s. A stored scenario has
both rates even if its step times are set, so the former values still count as defaults. A job of an earlier format keeps them and its release's count, so
that a sweep's added jobs have the step times of its earlier ones. Counting all of its products was not enough: the independent test of the operator's tools extended a run with `F.conv2d`,
whose rounds grew from 5 s to 3,618 s while `run.json` kept the former, which gave false violations of P4.

Cost: building a user's model takes one more step, or eight if it has its own layers. Other models' step times change unless `training.sensor_step_s` and `training.relay_step_s` are set.

## Test

`tests/learning/test_flops.py`, and `test_every_matrix_product_has_flops` in `tests/learning/test_model_conditions.py`.
