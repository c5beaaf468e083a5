# The refusal of a pickled tensor named the wrong causes

## Found by

Testing of ordinary PyTorch idioms in plug-ins and models.

## Symptom

A codec that returns `pickle.dumps` of a PyTorch tensor was told to avoid clocks, generators and state.

## Cause

That pickle contains the memory address of the storage, so the payload is not repeatable. The refusal is right, and release 8374605 makes it too.

## Fix

The message of `encode_tensor` names this cause, and `torch.save`, which works.

## Test

`tests/plugins/test_object_lifetimes.py`: `test_refusal_of_a_pickled_tensor_names_a_working_alternative`.
