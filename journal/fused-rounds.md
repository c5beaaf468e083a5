# Fused rounds

## Problem

Training was more than half of a sweep's CPU time. A profile of whole rounds (10 sensors, 4 steps of
8 clips) gave only 77% to the kernels, in one process with its exit included. Every sensor had
its own native calls, NumPy generator and session, and every round parsed a safetensors file, read
`/proc` twice and made about a dozen passes over the model to encode its contribution.

## Method

All figures are microseconds of thread CPU time a clip, for whole rounds of the lab model on
wildlife30, from a version after three merges (59%, 59% and 63% of the blocks' windows active). The
machine was a 32-vCPU AMD Zen 5 **under other load** (load average 11 to 120), without hardware
counters. The same build takes from 25 to 65 us as that load changes, probably through the sibling
hyperthread and the shared L3. So the variants ran at the same time, as processes pinned to one
vCPU. They then share its conditions, and each evicts the others' caches, as a job's processes do.
Differences under about 1% are noise. Nothing here was measured with all vCPUs training.

## Result

Three comparisons of 4 s each, means, at a load average of 47:

| | Before | After | Ratio |
|---|---|---|---|
| Cut 1 | 52.0, 54.6, 66.3 | 34.2, 34.8, 45.0 | 1.52, 1.57, 1.47 |
| Cut 2 | 58.5, 67.9, 64.6 | 38.4, 42.0, 40.2 | 1.52, 1.62, 1.61 |
| Cut 2, AVX2 (one run) | 79.5 | 60.2 | 1.32 |
| Cut 2, portable (one run) | 246 | 227 | 1.08 |

The fastest single rounds took 27.1 us at cut 1 (39.2 before) and 29.5 us at cut 2 (43.0 before).
Evaluating a version went from 54 to 50 ms at best: it is almost all forward kernels.

## Each change

| Change | Gain, cut 1 and cut 2 |
|---|---|
| One call for an exchange's sensors and one for the relay's step, with sampling, loss and SGD; aligned buffers; native quantisation and checksums | 22%, 23% |
| Tile transform without a padded copy; F(2, 3) along columns and one permutation a tap in block 1; masks decoded 64 bytes at a time; whole-vector transposes | 3%, 2% |
| Prefetches spread over the arithmetic, instead of a burst for each sample | 3%, 4% |
| The relay's round from a plan of numbers, with one pass from weights to payload and checksums | In a job, 0.24 instead of 0.47 ms to finish a round and 0.09 instead of 0.13 ms to start one (separate runs): about 2% |
| Prefetching the pooled outputs and masks during the matrix products | 5%, 1% |
| Prefetching the next sensor's first sample | 1.5%, 1% |
| No bounds checks per pixel in the input gradient | 0%, 1.5% |
| Input gradient 64 output channels at a time | None on the lab model. Backward pass of 16x16x64 to 128: 190 to 126 us; of 8x8x128 to 256: 218 to 156 us |

The plan matters most to a process that serves many jobs: it no longer builds each job's model,
merger and strategy state. That was not timed.

Batches now come from a Fisher-Yates shuffle on SplitMix64, which C and Python implement identically.
A NumPy generator for each sensor could not move into the native call.

Momentum, weight decay, the proximal term, Adam and PyTorch stages still run stage by stage, on the
same kernels. SplitFed and 8-bit links use the fused step of the back, inside the general session.

## What limits it now

In a quiet moment, at cut 1, with 29.5 us in native code:

| | Measured | Limit |
|---|---|---|
| Winograd products, output transform and pooling | 8.1 | 5.9 for the products |
| Input gradients | 6.9 | 3.6 |
| Weight gradients | 5.6 | 3.6 |
| Block 1, forward and backward | 2.1 and 1.8 | 1.0 and 0.4 |
| Linear layer | 1.3 | 1.0 |
| Everything else | 3.7 | |

**The backward passes miss the target of 75% of their limit:** their loops reach 52% and 64%. An
active pair needs 9 vector loads and a broadcast, 1.45 ns in isolation, and a clip has 2,500 pairs.

- The weight gradient also loads the patch's offset. That one scalar load raises the isolated loop to
  1.77 ns; eight offsets in one load would give 1.61. Computing the offset from the window's index
  takes about 12 more instructions for general shapes, and was not built.
- The input gradient leaves 384 short loops a clip (5 to 10 iterations) at unpredictable counts. At
  about 18 cycles each, that would explain 2 us. Variants without those branches need 12 or 16
  multiply-adds instead of 9, which by calculation costs as much.
- A dense Winograd backward pass needs 9 multiply-adds for every pair, active or not, so it loses.

## Failures and wrong guesses

- **A few samples at a time through all layers** (commit 4ed5c2f), with transformed filters and
  gradient sums kept between parts of 16 to 32 samples. It allocates less, but was up to 5% slower,
  and at best 1% faster under load. The stalls on activations did shrink, but the linear layer's time
  doubled. The weights and what is derived from them (800 KB) do not fit the L2 cache beside a part.
- Block 1's cheaper arithmetic gained nothing until its prefetches were spread: a third of its time
  was spent waiting for images.
- Groups of 4, 6, 8 and 12 Winograd tiles are equal, under load too. So are 32 output channels or 32
  windows at a time in the backward pass, or up to 3% slower.
- Fewer scalar instructions in the sparse loops (14 instead of 17), transposes specialised by size,
  prefetching the Winograd filters or the linear layer's rows, `-funroll-loops` and unaligned loops:
  no gain. `-falign-loops=64 -mtune=znver3` lost 9%.
- Transparent huge pages for the slots and the heap: 1%.
- A first microbenchmark showed a large penalty for scattered loads. Its array had never been written,
  so all its pages were the zero page.
- The permutations make block 1's backward pass slower with three input channels under AVX2 (by
  about 30%) and in some portable cases. The lab model gains on every instruction set.
- A fused back overwrites its input with the gradient. A front that ends in a linear layer with ReLU
  still needs that output, so such a front now hands out a read-only view. An existing test found it.
