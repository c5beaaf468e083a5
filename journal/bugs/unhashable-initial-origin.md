# A sweep could not fine-tune from a run on imported audio

## Found by

An independent test of the promises about learning.

## Symptom

Each job with Adam or frozen tensors failed with `TypeError: unhashable type: 'dict'`.

## Cause

A worker caches the built-in model by the `[model]` settings, and `initial_origin.spectrogram` is a dictionary.

## Fix

The key omits the origin, which the stages do not depend on.

## Test

The test of a learner's copy in `tests/learning/test_learner.py`.
