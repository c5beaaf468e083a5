# Kernels inside a user's own module

[tile-executor.md](tile-executor.md) replaced this design. Commit 15c6c52e has its code.

## Problem

`torch.fx` recorded a module once, and a graph of kernels then ran in its place. The trace omitted `no_grad`, `autocast`
and updates of weights, so such models trained wrongly by 1e-4 to 6e-3, which a one-step comparison at 3% accepted.
Channels-last tensors were chosen from two sampled steps, so a `view` in a rare branch failed the job.
The tracer is in commit cdc722c.

## Options

CPU time in us a clip of one relay's round (10 sensors, 4 steps, batch 8, cut 1), median of 9 rounds. The three designs
ran at the same time, three times, on a heavily loaded machine. These are single rounds.

| Design | `residual` | `inverted` | A ResNet of 122,000 parameters with GroupNorm |
|---|---|---|---|
| Tracing | 222, 183, 169 | 275, 266, 195 | 1138, 995, 1104 |
| Kernels for exact leaf types of the outer `nn.Sequential` alone | 394, 458, 427 | 509, 490, 557 | 1354, 1866, 1526 |
| Kernels for intercepted calls (chosen) | 387, 269, 239 | 441, 533, 320 | 1637, 1335, 1147 |

Tracing gains more than 15% over exact leaf types, so kernels are worth having inside a user's module, but a trace cannot
be made right. Interception recovers part of that gain. Under `cProfile`, the kernels took half of a round's time in `residual` and
`inverted`. It fuses no normalization with its activation, so in `inverted` the pointwise kernel took longer than the convolutions.

On a sweep (6 jobs of one version with `residual`, on the reference fleet, 8 idle vCPUs, from a cold start), the parent of
7c735ee was timed alternately with a copy of it whose `build_stages` does not call `_match_graph`:

| Design | Clips/s | User time, us a clip | Kernel time |
|---|---|---|---|
| Tracing | 12,343, 14,977, 13,777 | 321, 335, 347 | 179, 93, 105 |
| Kernels for exact leaf types alone | 6,986, 7,570, 7,258 | 510, 511, 505 | 486, 433, 456 |

So tracing gained 90% there, and 50% in user time. The rest is probably not the tracer's own: a model of kernels alone was
copied to standing hosts, while with a custom layer every job forked its hosts, and each relay faulted in its own heap. That is far above 15%, and the tracer
stays deleted only because it trained wrongly. [user-model-speed.md](user-model-speed.md) has what was recovered since.

Not built:

- Replacing each leaf's `forward`. The user's code between leaves must see PyTorch's layout, which takes four
  transpositions a layer.
- A `TorchDispatchMode`. It sees operators below autograd, so the backward pass would cross Python for each of them too.
- Proving from the bytecode that a `forward` is a fixed graph. It would keep the tracer's speed, with a list of special cases.
  [static-graphs.md](static-graphs.md) later did that from the syntax tree.

## Why the result equals PyTorch's

A `TorchFunctionMode` sees each call with its real arguments. A call is a kernel, or is on a list of functions whose
values do not depend on strides, or abandons the pass. An unknown function therefore costs speed, not correctness.
An abandoned pass restores the tensors and the three global generators. Reseeding instead would bias a random branch
that abandons. The decision is not remembered, because the result would then depend on which sessions share a process.

- `view` runs as `reshape`. The two differ only if either tensor is modified afterwards, which abandons the pass.
- Checkpointing repeats calls outside the mode, and a custom function's backward pass would see channels-last gradients.
  Both abandon the pass.
- A kernel reads in its backward pass only what PyTorch's operator saves, so ReLU, sigmoid and tanh stay in PyTorch.
- A user's module may return another shape in training, so the layers after it stay in its stage.
- If a user's code can reach a standard layer, that layer is called too, not replaced.

Calls inside a TorchScript function or a C++ extension are not seen. An error there abandons the pass, but one that reads
strides silently is caught only by the comparison at the start.

## State outside the `state_dict`

The search knew lists, tuples and dicts to a depth of 4, and missed a deque. It now follows the pickle protocol and the
garbage collector's references, closures, class attributes and the globals that the user's functions name. Repeating a step
finds state that keeps changing. State that is set once, such as a cache of weights, is found by comparing two instances
after the same pass and different histories.
