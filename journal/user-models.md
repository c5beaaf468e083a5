# Running a user's modules for many sensors

## Problem

All sessions of a process share one instance of the user's modules. Each forward pass put new tensors into the
modules' tables, and the backward pass called `torch.autograd.grad`. A checkpointed block recomputes during the
backward pass, by which time the tables held the weights of whichever sensor had run last. So its gradients were
wrong, and the digest depended on `--processes`. Reading the code showed more of the kind:

- Hooks and aliases belong to the original `nn.Parameter`, which never took part.
- `autograd.grad` runs no accumulation hooks and rejects reentrant checkpoints.
- The back propagated the sum of the sensors' mean losses, so a hook that clips saw a gradient 10 times too large.
- `weight.data = renorm(...)` in a layer was lost; NumPy's and Python's generators were not seeded.
- Hooks on the outer `nn.Sequential` were ignored, and the shape probe could change version 0's buffers.

## Options

| Option | Verdict |
|---|---|
| `deepcopy` for each session | Not built: it drops tensor hooks, and closures keep pointing at the original. |
| Call the factory for each session | Not built: a factory that loads a pretrained model would do so 2,000 times a version. |
| Repeat the forward pass just before the backward pass | Not built: a second forward pass for every front, and hooks run twice. |
| Keep the tensors, and point their `.data` at the session's memory in both passes | Chosen |

Shared tensors share a version counter, which a layer that updates in place advances under another sensor's graph.
`saved_tensors_hooks` with `detach` avoids that check. The reference below still makes it.

CPU time for a round of 10 sensors and 4 steps of `examples/model.py` at cut 2, median of 12, in three alternating
runs on a busy machine: 149, 125 and 131 ms before; 147, 145 and 161 ms after. That suggests a cost of about 10%, but
the noise is as large. Models that run on kernels alone are not affected.

## The comparison at a job's start

No list of features is complete, so a second instance takes two sensors' steps with plain autograd. The split model
takes them interleaved, in the opposite order, with different weights. A counter that matters only at step 1,000
would pass that, so the reference also repeats a step and requires that no attribute changed.

The first version had one tolerance, 1% of each tensor's norm, and **refused a correct 22-layer residual network** for
some seeds. Two guesses were wrong:

1. That `contiguous()` gives the reference's layout. With one input channel it keeps strides that select the
   channels-last convolution, so even the plainest path used other operators than the reference.
2. That rounding stays small. A few of a million activations cross a ReLU's threshold, and with 4 clips one of them
   can move a bias's gradient by about 1%.

Now only the plain path decides on refusal, at 0.1%. A faster path is compared with a reference of its own layout at
3%, and a failure only selects the next slower one. Against a contiguous reference that network still lost its fast
path for some of 6 seeds; against its own layout it kept it for 20 of 20.

Building and checking takes 0.03 to 0.2 s for small models, 0.8 s for that network, and 2 s for 8 million parameters,
on a busy machine. The built-in model has no user code, and is compared with PyTorch by the tests alone.
