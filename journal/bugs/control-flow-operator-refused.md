# A model with `torch.cond` was refused

## Found by

The independent review of the fixes.

## Symptom

A layer that calls `torch.cond`, `while_loop`, `scan`, `map` or `flex_attention` trained in release 8374605. Now its job, and a resume of that release's,
exited with 2: "There was no rule registered for HigherOrderOperator cond and mode FlopCounter".

## Cause

The FLOP counter is a dispatch mode, and such an operator refuses a mode that does not declare its support. These operators also need TorchDynamo, which marks a function
that it meets under a dispatch mode as skipped for the rest of the process. The mode that detects opaque calls in a kernel pass did that too.

## Fix

The counter accepts the operators, and counts the branches and bodies that they call. It lets TorchDynamo trace with the eager backend, so a compiled function is counted unfused.
A kernel pass turns the compiler off. The products inside `flex_attention` are not counted.

Turning the compiler off for the counter too failed, because `torch.cond` cannot differentiate a branch that was not traced. Letting it trace the kernel pass worked, but printed
a warning of PyTorch's for every compiled function.

## Test

`test_branch_of_a_higher_order_operator_is_counted` in `tests/learning/test_flops_of_compiled_layers.py`.
