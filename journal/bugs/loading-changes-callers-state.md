# Loading a model raced with other threads, and enabled gradients

## Found by

The independent tests of the clients and of users' files.

## Symptom

`evaluate_run` in four threads gave wrong losses. `load_model()` inside `torch.no_grad()` turned gradients on.

## Cause

The global generators were seeded and restored without a lock, and the gradient mode was not restored.

## Fix

`isolate_caller` holds one lock, and restores the generators, the gradient mode, the thread count, PyTorch's settings and the working directory. `verify` uses it too.
The cost: threads of one process now take turns to build a model or evaluate a batch.

## Test

The test of loading in threads in `tests/experiment/test_recorded_code.py`.
