# The Python API failed on a NumPy integer or an unknown split

## Found by

The independent test of the clients.

## Symptom

`export_run(version=np.argmax(recalls))` raised TypeError after the export, a fork refused such a version, and `split="val"` raised KeyError.

## Cause

Only the command line converted and checked those arguments.

## Fix

The API converts a version to `int`, and raises InputError for any other type or split.

## Test

`tests/inference/test_evaluation_arguments.py`.
