# A frozen TorchScript module failed the job

## Found by

A comparison of unusual models on the release and on the current code, through `run_job` and `evaluate_run`.

## Symptom

A layer from `torch.jit.freeze`, which the release trains, raised `AttributeError`.

## Cause

The snapshot read `_concrete_type`, which such a module lacks.

## Fix

It derives the type from the compiled module.

## Test

`tests/inference/test_module_state.py`.
