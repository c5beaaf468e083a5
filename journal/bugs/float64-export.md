# A model with a float64 phase was not exported

## Found by

The independent review of the fixes.

## Symptom

`export` refused `cos(2 * pi * 40e3 * time_s)` with a float64 `time_s`, and blamed a random layer or an option that ONNX lacks.

## Cause

PyTorch's exporter writes a Python scalar as a float32 constant and casts that to float64. The comparison was right to refuse the file.

## Fix

`inference/export_operators.py` translates `aten.scalar_tensor` itself for float64, and leaves other types to the exporter. The comparison's message also names rounding errors.

## Test

`tests/inference/test_float64_export.py`.
