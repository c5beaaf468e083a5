# A rare in-place write gave a wrong gradient

## Symptom

A model multiplied the result of `tanh` in place, only for loud clips. PyTorch raises an error there. The job trained on, with the gradient of the modified values.

## Cause

Sessions share layers, so a stage saves aliases through `saved_tensors_hooks`, which also turns off PyTorch's comparison of version counters. Only the start-up check made it, on its few clips.

## Fix

The stage compares the counters when a tensor is unpacked, and discounts what other sessions added between its two passes.

The first fix compared them only at the end of the forward pass. A review found three writes that it missed, each with a wrong gradient where PyTorch raises:
one during the backward pass, one before a `torch.autograd.grad` inside the forward pass, and one to the weight of a submodule that had just run on kernels.
Such a submodule now saves the tensors that its planned backward pass reads. A convolution reads a packed copy, so its gradient is that of the weight that it used.

## Test

`tests/learning/test_static_graphs.py::test_a_rare_write_to_a_saved_tensor_fails_as_in_pytorch`.
