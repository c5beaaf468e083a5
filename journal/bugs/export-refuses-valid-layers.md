# `export` refused valid layers

## Found by

The independent tests of the clients and of users' files (`export_ignores_divisor_override`), and then a trial of about 190 single layers and functions.

## Symptom

Nothing was written for `divisor_override`, adaptive maximum pooling of a size that does not divide the image, adaptive pooling in 3D, some `ceil_mode` pooling,
`Conv3d` without a bias, `RReLU`, attention without an axis of heads, a median along an axis, `cdist`, most float64 layers, or a layer that rounds its output.
A buffer that evaluation updates was exported as it was after the comparison's clips.

## Cause

PyTorch's exporter lacks those operators or translates them wrongly, and ONNX Runtime lacks float64 kernels and infers another shape for `ceil_mode`.
The comparison took a tie for an error, and ran on the model that was then exported.

## Fix

`inference/export_operators.py` translates the operators, and `inference/export_passes.py` casts around the absent kernels and states the pooled shape.
The comparison restores the `state_dict`, and accepts what PyTorch's own output does when the clips move by rounding errors.

Decomposing the operators in PyTorch would be shorter, but needs a capture of our own, without the exporter's private handling of recurrent layers.

Still refused, with PyTorch's reason: TorchScript and `FakeQuantize`, which `torch.export` cannot capture, bfloat16 arithmetic, an LSTM with `proj_size`, and
`cummax`, `mode`, `copysign`, `matrix_exp` and the median of a whole batch. The exporter's former tracer was not tried for the first two: it records one branch of a condition without saying so.

## Test

`tests/inference/test_export_operators.py`.
