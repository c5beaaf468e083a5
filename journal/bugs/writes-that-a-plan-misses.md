# A plan's gradient differed from PyTorch's after four kinds of in-place write

## Symptom

189 written blocks were compared with PyTorch, without the check that `run` makes. These had other results on kernels:

| Code | On kernels |
|---|---|
| `y[: len(x) // 8] = 0`, with fewer than 8 clips | All layers before it got a gradient of zero |
| `z = conv(y); y.data.clamp_(-1, 1)` | The weight's gradient used the values from before the write |
| `y[..., 1:] += y[..., :-1]` | It read only old values, where PyTorch reads those that it has just written |
| A custom `backward` that modifies its argument | No other node saw that write, although PyTorch shares the tensor after an addition |

The check rejects the kernels if one of its steps shows the difference. It sees only two batch sizes and the initial weights,
so an empty slice at a third size, or a clamp that acts later in training, gave a wrong gradient without an error.

## Cause

An empty tensor has no view, so its assignment went to PyTorch as `as_strided_scatter`. That operator's derivative for the base omits the values outside the slice.
In the other three, the plan writes to a copy, while PyTorch writes to memory that another node reads without a check of its version.

## Fix

Each of these passes runs in PyTorch as a whole.

So do two that were first left to the check, which sees no branch of a third batch size. PyTorch calls a custom `backward` with zeros if the output was overwritten or its gradient is `None`, and a plan omitted that call.
`normal_` on a slice draws other values than on a copy of it.

## Test

`test_an_assignment_to_an_empty_slice_keeps_the_gradient` and `test_any_other_forward_runs_in_pytorch` in `tests/learning/test_static_graphs.py`.
