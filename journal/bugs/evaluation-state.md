# Evaluation reused mutable state

## Found by

The independent test of the clients (`evaluation_cache_previous_version`, `test_split_changes_validation_metrics`).

## Symptom

A cache that `train(False)` fills held the previous version. One test clip moved the validation recall from 0.975 to 0.775.

## Cause

A stage changed the mode before it bound the version's tensors. Both splits used one copy of them, which observers update in evaluation mode too.

## Fix

A stage binds private copies, calls `eval()`, runs, and calls `train()` before it releases them. Only swapping the two statements would not do: a layer that
merges an adapter in `train(False)` would then write into the frozen tensors that all sessions share.

Each batch starts from the version, so batches can still run in several processes. If any changes a tensor, the split is repeated in order on one copy, as a
loaded model would run it. Cost: for a model with code of its own, two copies of those layers' tensors for each batch.

## Test

`test_evaluation_mode_starts_on_the_evaluated_version` and `test_each_split_starts_from_the_version` in `tests/learning/test_model_conditions.py`.
