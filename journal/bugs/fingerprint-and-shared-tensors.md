# The fingerprint and later loads wrote into a module's tensors

## Found by

The independent test of the clients (`fingerprint-overwrites-frozen-constant`, `fingerprint-refuses-valid-run`, `set-order-unnoticed-with-log-front`, and the second symptom of `evaluate-keeps-other-runs-module-state`).

## Symptom

With `nn.Parameter(FILTERS)` of a module-level tensor, a fork trained with random filters, and loading one version changed a model that had been loaded earlier. A valid run whose buffer came from a module-level generator was refused. A model with a logarithm as its first layer had no fingerprint, so another hash seed gave it wrong scores.

## Cause

The fingerprint and `load_state_dict` copy into tensors that a factory's instances may share. The fingerprint also depended on the factory's buffers, which a version replaces, and its only clip had negative values.

## Fix

The fingerprint runs on temporary memory, and takes frozen parameters and buffers from version 0. If the logits are not finite, it tries a clip between 0 and 1, and then version 0's trained parameters. If two instances share a layer, a tensor or memory, the next load executes the factory's modules again.

Rejected: `copy.deepcopy` leaves hooks' closures on the original layers, and synthetic buffers are invalid as indices.

Costs: each load calls the factory twice and reads version 0. Without that file, a model whose factory creates other frozen parameters or buffers is refused. The process keeps the modules of each load that shares tensors, unless [a deep copy is independent](module-state-between-runs.md).

## Test

`tests/inference/test_module_state.py`.
