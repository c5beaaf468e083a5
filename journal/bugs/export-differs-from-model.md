# An exported model computed something else

## Found by

The independent tests of the clients and of users' files.

## Symptom

The ONNX model gave NaN for `log(x + 1e-10)`, fell to chance on data near 1e-8, and ignored `divisor_override`.

## Cause

The exporter's optimiser takes constants up to 1e-8 for zero, and nothing compared the file with the model.

## Fix

The optimiser is off, and each file is compared with PyTorch in ONNX Runtime, which is now a dependency. Its telemetry is on by default, so it is turned off before the import.
`divisor_override` is [translated](export-refuses-valid-layers.md). An export takes longer by the three comparisons, and its graph has more nodes.

## Test

`test_export_keeps_small_constants` and `test_export_that_differs_is_not_written` in `tests/inference/test_other_conditions.py`.
