# Loading one run changed the next run's model

## Found by

The independent test of the clients (`evaluate-keeps-other-runs-module-state`, `seeded-init-generator-refused`).

## Symptom

In one interpreter, the second of two jobs scored 0.375 instead of 0.775, because its factory had kept the first one's options in a global variable. A job whose layer was initialised from a module-level generator was refused.

## Cause

A process kept one copy of a factory's modules for all seeds and arguments, unless the call imported a module. The fingerprint's call of the factory followed the guard's snapshot, so the guard blamed a pass.

## Fix

Each seed and set of arguments has its own copies, and the fingerprint comes first. Cost: the top level runs once more for each of those in a process.

The review of that fix found a regression: a top level with `torch.set_num_interop_threads` or `torch.library.Library(..., "DEF")` fails when it is repeated, so a program could not load a sweep's second seed. If new copies fail where earlier ones of the same files did not, the call now uses those. Their state is then shared again, and the fingerprint refuses a model that this changes.

Still open: the loader discards the modules if the factory changes a PyTorch setting or returns layers that its module keeps, so the second load repeats such a top level and is refused. Reusing them would lose the setting, or load one version into another's model. No fix was attempted.

## Test

`tests/inference/test_module_state.py`.
