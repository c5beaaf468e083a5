# A TorchScript function got channels-last images

## Found by

The project's journal, and the independent test of the clients (`torchscript_strides`).

## Symptom

A scripted function that calls `as_strided` read the wrong pixels, if it first ran after the check.

## Cause

Its operators bypass `TorchFunctionMode`, so the pass was not abandoned.

## Fix

A `TorchDispatchMode` is active while the user's code runs, and disabled inside each intercepted call. Any operator that reaches it came from TorchScript or an
extension, and abandons the pass. Searching the user's globals for script functions was rejected: it misses those behind a module or an import in `forward`.

Code that reads strides and calls no operator at all is still not seen.

## Test

`test_late_torchscript_function_gets_the_default_layout` in `tests/learning/test_model_conditions.py`.
