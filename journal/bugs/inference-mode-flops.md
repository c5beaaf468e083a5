# Products under `torch.inference_mode` had almost no FLOPs

## Found by

The independent review of the fixes.

## Symptom

A frozen convolution cost 42,084 FLOPs a clip under `torch.no_grad`, and 1,188 under `torch.inference_mode`. So such a backbone took almost no time or energy.

## Cause

Autograd's dispatch key decomposes `conv2d`, `linear` and `matmul` into the operators that the counter knows. Inference mode skips that key, so each counted as an elementwise operator.

## Fix

The counter decomposes an operator that has no kernel of its own. It leaves tensor subclasses alone: decomposing the operators of a jagged tensor aborted the process.

## Test

`test_product_under_inference_mode_is_counted` in `tests/learning/test_flops_of_compiled_layers.py`.
