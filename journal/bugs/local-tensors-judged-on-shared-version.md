# Jobs with local tensors were judged on the shared version

## Found by

An independent test of pairs of learning features. The weakest species was a recorded limit.

## Symptom

A recall floor or the default target was never met with a local classifier, and the weakest species was that of an untrained head. `metrics.csv` differed from `evaluate --relay` with batch statistics. A model with its own `train` method failed with KeyError.

## Cause

Only two means existed for the relays' models. Their evaluation regrouped the clips, and ran the shared layers without the local tensors.

## Fix

`local_recall_K` has each species, and the loss, the average precision and the AUROC have [local columns](../relay-areas.md) too. The stop rule, the summary and the reports use the local columns. A probe finds a model whose clips depend on their batch, which is then evaluated as `evaluate` does, at the cost of one pass over the split for each relay. Redefining `macro_recall` itself was rejected, because a row would then mix two models and stored rows would change their meaning.

## Test

The last tests of `tests/plugins/test_local_tensors.py`.
