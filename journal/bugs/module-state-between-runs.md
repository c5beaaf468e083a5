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

The loader also discarded the modules if the factory returned layers that its module keeps. Each load then repeated the top level, and `sys.modules` kept every copy. It now returns a deep copy of the model,
if no code of a pass names an original, and the copy gives the same logits while the originals hold NaN. Cost: two copies and two passes of two clips for each such load. The PyTorch settings that the modules leave are stored, and applied again at the next load.

Still open: a model that fails that test, or cannot be copied, needs new modules for each load. So does a run that has lost version 0.
Removing old modules from `sys.modules` was rejected: `pickle` needs them while any of their layers lives.

## Test

`tests/inference/test_module_state.py`.
