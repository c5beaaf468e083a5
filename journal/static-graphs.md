# Fixed graphs, proved from a module's source

[tile-executor.md](tile-executor.md) replaced this design. Commit 15c6c52e has its code.

## Problem

A round of a model with custom modules ran at 0.9 to 1.3 times a plain PyTorch pool's, against 1.7 with standard layers.
Under `perf`, the kernels had 41% to 57% of such a round. The interpreter had 17% to 28%, and PyTorch 9% to 24%, spread over
`__torch_function__`, module calls, an autograd function for each kernel, and a separate pass for each ReLU.
No symbol outside the kernels had over 9%. Such a model also kept a sweep's jobs off the standing pool.
[operator-substitution.md](operator-substitution.md) says why tracing had been deleted: it omitted what it did not see.

## Options

| Option | Verdict |
|---|---|
| Trim the interception further | Two passes had gained about 15%. It can fuse nothing, and the user's code stays in the workers. |
| Trace, after a check of the bytecode against a list of opcodes | The list differs in every Python release, and only one could be tested. |
| Interpret the syntax tree on symbolic tensors (chosen) | An unknown statement, name or call ends the attempt, so nothing can be omitted. |
| One pass for all sensors' fronts | Not built. Each sensor has its own weights after the first step, and its own BatchNorm statistics. |

The source must compile to the very code object that was imported, so a file that has changed since is not used. The comparison with plain autograd
still follows. A layer whose proof fails is intercepted as before, with all layers after it in its half.

## Results

The CPU time of the pool's round over that of ours, in one process, the two alternating 15 times on a loaded machine. The pool's own time varied by up to 50% between runs.

| Model | Intercepted | Graph | Kernels' share with the graph |
|---|---|---|---|
| `residual` | 1.05 | 1.43 | 86% |
| `inverted` | 1.00 | 1.67 | 79% |
| `gated` | 1.04 | 1.55 | 72% |
| `heavy` | 1.15 | 1.27 | |
| Three custom blocks of convolution, BatchNorm, ReLU and pooling, one of them on the sensors | 0.89 | 1.70 | |
| Two ResNet blocks with BatchNorm | 1.32 | 2.08 | 73% |

Whole jobs on 32 vCPUs gain less than that. One run each, before speculation: `residual` 0.82, the two ResNet blocks 1.2, a model with self-attention and no graph
1.3, and a sweep of 40 jobs of `gated` 1.07. The cores were idle for a third of a single job's version, while its uploads were merged. In the sweep they were 92% busy, so a round's
advantage shrinks when all vCPUs are loaded. The likely cause is that siblings share the multipliers that limit the kernels, while PyTorch's overheads overlap. It was not measured.
`residual` spends 71% in the direct matrix product, so it would need Winograd's method without pooling, which is more native code.

`attention` and `event` were written after the interpreter's last change. Their rounds ran at 1.73 and 1.30 times the pool's in one process, and docs/reference/learning.md has their jobs.
One job met the target of 1.1 in five of six runs. The sweeps missed theirs of 1.4: they used 660 to 770 us of CPU a clip, where the pool has 910 to 1,070 us of the machine, and were idle for 17% to 28% of
their 40 to 49 s. Longer sweeps would spread the cold start, and were not measured. One run of `inverted-64x128` and its pool did not end within 110 s, so that case has no figure on 32 vCPUs.

## What the proof had to know

- An in-place operation changes every name of that tensor, and is refused once the tensor may have a view. Dropout returns its input in evaluation, so it counts as a view.
- A view has no node. The first version could fuse a convolution with a pooling across `view(-1, C, W, H)`; a run of layers now needs matching shapes.
- `global` and `yield` change a function even from a branch that is not taken.
- A module in a plain list does not follow `eval()`, and a class can override `train`. Both are refused.
- A stage overwrites its gradients, so a layer with tensors may be called only once.
- The generated models found a pooling node that was asked for no gradient at all, which its kernel refused.

Not supported: a parameter as an operand, `softmax`, permutations, one-dimensional layers and lambdas.

## Start-up

`backward` with an explicit gradient imports SymPy, which took 1 s of each cold start. The backward pass now starts from a scalar whose own
backward function returns that gradient. Importing PyTorch takes 2 s more, once for a sweep.

The check against autograd takes 0.15 to 0.3 s of CPU for these models, under 1% of a job of four versions. It depends on the seed, so each job still repeats it.
