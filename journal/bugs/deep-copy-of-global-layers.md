# A deep copy of a global layer is another model

## Found by

Training unusual models, and comparing `evaluate_run` with the job's last loss.

## Symptom

A model with a global layer uses an attribute of a parameter, or a weak reference to that layer, in a branch that the fingerprint does not take. Its loaded loss was 1.39 instead of 2.84, or it raised `AttributeError` in training mode.

## Cause

`copy.deepcopy` omits a parameter's attributes and shares weak references.

## Fix

Such a model is not copied. Each load executes its modules again, and the process keeps those copies.

## Test

`test_loaded_model_is_correct_beyond_the_fingerprint` in `tests/inference/test_module_state.py`.
