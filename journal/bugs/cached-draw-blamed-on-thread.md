# A cached random value was blamed on another thread

## Found by

A comparison of unusual models on the release and on the current code, through `run_job` and `evaluate_run`.

## Symptom

A program with one thread could not load a model that cached a random matrix and numbered its layers.

## Cause

Only the first call of the factory drew the matrix, so two calls left the generators in different states.

## Fix

A third call is compared with the second before the model is refused.

## Test

`tests/inference/test_module_state.py`.
