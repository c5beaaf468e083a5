# Functional convolutions and attention cost nothing

## Found by

The independent test of a study (`functional_convolution_has_no_flops`).

## Symptom

A front that calls `F.conv2d` took no time and no compute energy. `ConvTranspose2d`, attention and recurrent layers were not counted either.

## Cause

FLOPs came from forward hooks on four module types.

## Fix

The shape probe counts operators below autograd, with the formulas of PyTorch's counter and five that it lacks. That counter has none for the CPU's fused attention and
recurrent kernels, so those are switched off in the probe. The backward pass counts one product for each factor that depends on a trained parameter.

Such models now have longer steps unless `training.sensor_step_s` and `training.relay_step_s` are set.

## Test

`test_every_matrix_product_has_flops` in `tests/learning/test_model_conditions.py`.
