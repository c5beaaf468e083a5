# A repeated step updated BatchNorm's statistics twice

## Found by

A comparison of random models with plain PyTorch, after the fix for [late state](late-model-state.md). No release had it.

## Symptom

In 30 of 2,348 models, the change of a running mean or variance in a round of two steps was 1% to 89% off, without a message.

## Cause

One step in 16 of a user's layer runs twice, the first time on copies of the tensors that unknown code may change. A stage whose own modules all have a fixed graph
has none of those, so a standard layer in it updated its buffers in both passes.

## Fix

The copies include every tensor that a pass may change. The stage had two lists of those, and now has one.

## Test

`tests/learning/test_repeated_steps.py`.
