# PyTorch's observers were refused, or loaded wrongly

## Found by

A trial of single layers against plain PyTorch, after the fix for [infinite buffers](infinite-buffer.md).

## Symptom

The default configuration of quantisation-aware training for x86 ended in a `ValueError`. `HistogramObserver`, and any observer with its own `eps`, was refused as a layer that
leaks state. `model.initial_weights_path` and `load_model()` reset that `eps`.

## Cause

An observer of channels resizes its empty buffers at the first pass, but version 0 had the empty ones. A plain dictionary has no `_metadata`, so `load_state_dict` converted it
from the layer's oldest format. `HistogramObserver` keeps the tensor that it is given, and so changed the check's own inputs.

## Fix

Version 0 takes a resized tensor from the first pass, if a pass on other clips gives the same values, as it does for weights. Otherwise it would describe
the probe's zeros, so the model is refused by name. One function loads all tensors, with the model's metadata and copies of the buffers.

## Test

`tests/learning/test_observers.py`.
