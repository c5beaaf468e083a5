# A rare in-place write gave a wrong gradient

## Symptom

A model multiplied the result of `tanh` in place, only for loud clips. PyTorch raises an error there. The job trained on, with the gradient of the modified values.

## Cause

Sessions share layers, so a stage saves aliases through `saved_tensors_hooks`, which also turns off PyTorch's comparison of version counters. Only the start-up check made it, on its few clips.

## Fix

The stage compares the counters at the end of each forward pass, before another session can advance them. The backward pass raises when it needs a modified tensor.
A write during the backward pass is still left to the start-up check.

## Test

`tests/learning/test_static_graphs.py::test_a_rare_write_to_a_saved_tensor_fails_as_in_pytorch`.
