# A fork trained with other frozen weights than its versions hold

## Found by

The independent test of the clients (`fork-phases-get-other-frozen-weights`), and a review of its cause.

## Symptom

A model drew a frozen projection from a module-level generator. Its fork at version 0 scored 0.388 instead of 0.634, with no violation, and a later fork did not replay. If a layer of the user's named that generator, the fork was refused for state that a pass had changed.

## Cause

A fork builds one learner for each phase in one process. Each bound the frozen tensors of its own call of the factory. Those later calls also advanced the generators in the earlier learners' snapshots.

## Fix

Every phase starts from the first learner's tensors, which are loaded only if the factory's differ. The guards record the generators again after the last phase is built. Cost: one more call of the factory for such a phase.

New module copies for each phase were rejected: a top level that cannot run twice, as with `torch.set_num_interop_threads`, would have failed in every fork.

## Test

`tests/experiment/test_fork_module_state.py`.
