# The fingerprint never ends for a loop without an iteration limit

## Found by

A comparison of unusual models on the release and on the current code, through `run_job` and `evaluate_run`.

## Symptom

A layer that iterates to a fixed point trains in the release, but its job now hangs.

## Cause

The fingerprint draws its own parameters, for which the iteration does not converge.

## Fix

Open; no fix was tried. Version 0's parameters alone would hide every layer behind one that starts at zero.

## Test

`tests/inference/test_module_state.py`.
