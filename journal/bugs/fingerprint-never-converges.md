# The fingerprint never ends for a loop without an iteration limit

## Found by

A comparison of unusual models on the release and on the current code, through `run_job` and `evaluate_run`.

## Symptom

A layer that iterates to a fixed point trains in the release, but its job now hangs.

## Cause

The fingerprint draws its own parameters, for which the iteration does not converge.

## Fix

A pass of zeros with version 0 is counted first: PyTorch's operators, also in TorchScript, and the lines of the user's files.
Each attempt may have four times that count and 10,000 more. One that exceeds this fails, and the later ones use version 0's parameters.
It costs one more pass for each fingerprint, and a debugger does not stop in those passes.

Rejected: version 0's parameters alone would hide every layer behind one that starts at zero. With a timeout, a job and a load could choose different attempts.

Open: a loop without PyTorch operators in an installed package or in native code. Those lines are not counted, because
a first call that imports or compiles code would exceed the limit in only some processes.

## Test

`tests/inference/test_module_state.py`.
