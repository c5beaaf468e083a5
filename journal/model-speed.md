# The speed of other models, and of learning inside a job

## Problem

The kernels were tuned on the lab model. Two targets were unmeasured: 2x a plain PyTorch pool for
other shapes of the built-in model, and 0.8x for a user's model. The first run of
`benchmarks/model_benchmark.py` gave 0.47 (`strided`), 0.55 (`batch-norm`), 0.56 (`residual`) and
0.14 (`perceptron`), and the BatchNorm job took 15.4 GiB. docs/reference/learning.md has the current table.

The machine was a shared 32-vCPU AMD EPYC at a load average of 30 to 180. Two identical lab jobs, run
at once on the same cores, differed by up to 8% in CPU time; runs minutes apart by 40%. Costs are
core-seconds per version of 64,000 clips.

## Where a lab version's time goes

Thread CPU time of each call, summed over all processes, from version 2 to 5, before any change:

| Part | 312 processes | 12 processes |
|---|---|---|
| Starting a front; its forward and backward passes | 0.12; 0.47; 0.38 | 0.12; 0.44; 0.35 |
| Starting a back; its steps; encoding the contribution | 0.06; 3.36; 0.14 | 0.05; 3.33; 0.13 |
| Checking and adding payloads, and the `fedmuon` commit | 0.04 | 0.04 |
| Evaluation | 0.10 | 0.07 |
| All of `learning/` | 4.67, of which 3.45 in C | 4.52 |
| Everything else | 4.08 | 2.49 |

**The wrong guess** was that learning cost 7, because each relay starts with cold caches and fresh
pages. Packing the relays changed it by 3%, and one process in a loop took 4.05. The kernels take
3.45 instead of 1.9 because they run at about half speed on the loaded host, in their own benchmark
too. Page faults matter only in the first two versions. The 1.2 outside C is flat: no line exceeds
0.07.

## Each change

### Kernels for a user's layers

In `batch-norm`, PyTorch's ReLU and pooling passes took 10 of 47, and the first convolution 5: ten
calls a step on 8 one-channel clips. Steps only, in one process, with the variants alternating round
by round; three repeats each.

| Change, alone | Model | Without | With |
|---|---|---|---|
| Kernel for `ReLU` and `MaxPool2d(2)` | `batch-norm` | 35.4, 45.8, 33.2 | 31.3, 38.2, 28.1 |
| Kernel for the first convolution | `batch-norm` | the same | 31.6, 41.1, 30.7 |
| | `strided` | 10.9, 14.3, 11.7 | 9.4, 12.5, 9.8 |
| | `residual` | 21.5, 19.8, 19.7 | 17.7, 18.2, 16.7 |
| `Flatten` and `Linear` on the kernels | `plain` | 3.2, 3.1, 3.2 | 2.5, 2.3, 2.4 |
| Channels-last gradient behind `Flatten` | `strided` | 10.9, 14.3, 11.7 | 10.7, 14.8, 10.3 |
| All | `batch-norm` | 35.4, 45.8, 33.2 | 29.2, 31.9, 25.6 |
| | `strided` | 10.9, 14.3, 11.7 | 8.5, 11.5, 8.1 |

The gradient's layout is within the noise there. It was kept because the profiler charged 1.2 to
GELU's backward pass on mixed layouts, and 0.4 to one of twice the size on equal layouts.

More stages changed dropout's masks, because each stage was seeded with its index, and a test's
accuracy fell below its limit. Now only a half's first PyTorch stage sets the seed.

### Memory

Total PSS at version 2 or 3. One run each, cumulative, unless three figures are given.

| Change | Model | GiB | Cost |
|---|---|---|---|
| Before | `batch-norm` | 15.0 | |
| The kernels above, and `malloc_trim` after a round that grew the process by 12 MiB | | 9.8, 10.2 | about 3 core-s of page faults and trimming |
| No thread cache and no fast bins in glibc: PyTorch's aligned blocks coalesce | | 8.9 | not isolated |
| Keeping the output's gradient edge instead of the output | | 8.5 | none |
| One buffer for a sensor's activations and gradients | lab | 4.47, 4.45, 4.44 to 3.89, 3.92, 3.92 | see below |
| Forking while the heap's free blocks are occupied | lab | 3.94, 3.86, 3.92 to 3.49, 3.49, 3.50 | 0.02 s at the start |

Fast bins were enabled again: on `strided` they cost no memory (6.46 against 6.53 GiB), whereas the
thread cache cost 0.6 GiB.

The BatchNorm job still reaches 9.0 GiB, and 4.9 with `--processes 150`. An idle relay keeps 20 MB, and a sensor
host about 60 MB for the graphs
of its open steps.

### Copies at the cut

The back writes the input gradient over the activations, the front writes its next activations over
that gradient, and a buffer that is already in shared memory is sent as it is. Plain SGD became one
pass in C. Digests are unchanged. Old and new ran at once on the same four cores, three times: 7.96,
8.34 and 8.02 fell to 7.78, 7.97 and 8.02. That is 2%, within the noise; the memory is the clear gain.

### Together

Whole jobs, old and new alternately, in core-seconds a version:

| Model | Old | New |
|---|---|---|
| `batch-norm` | 53.2, 53.0, 55.6 | 41.9, 43.7, 43.0 |
| lab, user time only | 6.8, 6.6, 7.0 | 7.1, 7.0, 7.3 |

The lab's row is the sequential comparison under Failures: no gain in its speed was established.

## Failures

- **Micro-batches**, to keep a PyTorch back within the L2 cache. `residual`, 80 clips as batches of
  80, 40, 20 and 10: 16.7, 18.3, 21.6 and 27.4 ms. Each pass has a fixed cost of 1 to 1.5 ms.
- **Huge pages for the heap** (`glibc.malloc.hugetlb=1`), to make the faults after a trim cheaper:
  31.9 against 30.6 on `residual`, 7.5 against 7.4 on the lab model, and 0.2 to 0.5 GiB more.
- **Fewer processes** do not make PyTorch's steps cheaper: `batch-norm` in 24 processes spent 46 in
  `learning/`, against 40 in 312.
- **NumPy views instead of `permute`** at a stage's ends: 2.71 to 2.54 for `strided`'s fronts, one
  run. Kept, because the code is as short.
- Occupying the heap appeared to cost 8% in three sequential pairs. In three concurrent ones the jobs
  with it took 1% to 3% less. A control copy of the same code differed by up to 8%.

## What limits the ratios

The protocol costs about 4 core-s a version whatever the model, and on four cores about 15% of the
time is idle. So the ratio is near 0.85 P / (L + 4), for a pool's cost P and a learning cost L.
With L = P it never reaches 0.8 below P = 64, and the pool trains `perceptron` in 1.5. Kernels for
inner convolutions of any shape were not built: PyTorch's 5x5 forward passes already run near the
arithmetic limit, and a user's own modules, as in `residual`, could not use them.

## A second run of the table

Ratios to the pool. Except for `batch-norm`, `strided` and `residual`, they are from an older build,
whose peak memory was about 0.4 GiB higher.

| Case | Ratio |
|---|---|
| `lab` | 2.43 |
| `narrow` | 1.41 |
| `wide` | 3.05 |
| `odd` | 1.97 |
| `hidden` | 2.22 |
| `cut-2` | 2.41 |
| `cut-3` | 3.08 |
| `batch-4` | 1.47 |
| `batch-16` | 3.25 |
| `28x28` | 2.70 |
| `64x48` | 3.50 |
| `plain` | 1.59 |
| `batch-norm` | 0.81 |
| `strided` | 0.54 |
| `residual` | 0.69 |
| `perceptron` | 0.11 |
