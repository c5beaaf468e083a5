# A back without an operator lost its input's name

## Found by

The independent review of the fixes.

## Symptom

If the back was only `Identity`, the input of `back.onnx` was called `logits` instead of `activations`.

## Cause

The input was also an output, and the exporter runs without the optimiser that separated them.

## Fix

The logits are a copy.

## Test

`test_back_without_an_operator_keeps_its_input_name` in `tests/inference/test_export_comparison.py`.
