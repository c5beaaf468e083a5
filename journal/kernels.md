# Native kernels

[fused-rounds.md](fused-rounds.md) continues this entry, and has later figures.

## Problem

The forward and backward passes are the largest cost of a job. PyTorch stores every unpooled
activation, and its backward pass multiplies by gradients of which at least three quarters are zero.

All figures are for one virtual CPU of a shared AMD EPYC (Zen 5, about 3.1 GHz) and the lab model,
after 100 steps on wildlife30. They exclude the loss and the optimiser. The same code varies by 40%
with the host's load. (A loop of `nop` instructions ran at either 8 or 4 per cycle, which suggests
a busy sibling hyperthread.) Variants were therefore compared by alternating them step by step in
one process. The current figures come from:

    python benchmarks/kernel_benchmark.py --data wildlife30.npz \
        --pytorch eager channels-last bf16 compile compile-bf16

## Result

| Implementation | Clips/s, range of the runs' medians | Runs |
|---|---|---|
| PyTorch 2.13, eager | 2,500 to 3,800 | 6 |
| channels-last | 2,500 to 5,200 | 5 |
| channels-last, bf16 autocast | 3,700 to 7,900 | 5 |
| channels-last, `torch.compile` | 1,300 | 1 |
| channels-last, `torch.compile`, bf16 autocast | 2,000 | 1 |
| Kernels, portable | 7,300 to 7,800 | 4 |
| Kernels, AVX2 | 17,500 to 19,200 | 4 |
| Kernels, AVX-512 | 33,200 to 35,100; 24,500 on a busy host | 4; 1 |

PyTorch ran with the allocator's default settings. Other shapes, one run each. The inputs are noise,
which leaves fewer windows active in the last block than real data does.

| Input, channels, sensors x batch | AVX-512 | PyTorch's faster float32 layout |
|---|---|---|
| 1x32x32, 8/24/48, 10 x 8 | 47,800 | 6,700 |
| 3x28x28, 12/100, 10 x 8 | 26,600 | 3,400 |
| 1x32x32, 64/128/256, 10 x 8 | 3,760 | 460 |
| 1x64x48, 4/8/16/32/64, 2 x 3 | 24,000 | 2,100 |

## Roofline

The core sustains 6.0 billion 16-lane multiply-adds per second (192 GFLOP/s), 5.7 billion vector
loads and 2.3 billion vector stores. A dense step has 467,000 vector multiply-adds per clip, which
limits it to 12,900 clips/s. Going faster requires less arithmetic:

| Pass | Vector multiply-adds | Limit, us/clip | Measured, us/clip |
|---|---|---|---|
| Block 1 forward, direct | 9,216 | 1.5 | 2.2 |
| Block 2 forward, Winograd | 18,432 | 3.1 | 4.8 |
| Block 3 forward, Winograd | 18,432 | 3.1 | 4.3 |
| Linear, both passes | 5,760 | 1.0 | 1.3 |
| Block 3 backward, 66% of windows active | 24,300 | 4.1 | 6.9 |
| Block 2 backward, 52% active | 19,200 | 3.2 | 6.8 |
| Block 1 backward | 2,304 | 0.4 | 1.7 |
| Total | 97,700 | 16.3 (61,000 clips/s) | 28.1 |

The limit omits the Winograd transforms and the pooling. The sparse backward pass needs one load per
multiply-add: in isolation, its inner loop took 6.5 cycles for 9 multiply-adds instead of 4.5.

## Each change

One alternating run on a busy host, medians of 600 steps.

| Version | us/clip |
|---|---|
| Winograd F(2x2, 3x3); one sparse loop for both gradients | 58.1 |
| Input gradient accumulated in registers, in a loop of its own | 50.9 |
| Constant displacements in the inner loops; vectorised decoding of the mask | 49.7 |
| Prefetching of the next sample and of the input gradient | 46.9 |
| Winograd F(4x4, 3x3) | 42.2 |
| Prefetching of masks and gradients; two windows at a time in block 1 | 39.7 |

## Failures and wrong guesses

- One loop that updates the weight gradient in registers and the input gradient in memory was
  expected to take 10 cycles per active window, because loads and stores would overlap. That
  instruction mix takes 16 in isolation, and the whole pass took over 30.
- Halving that loop's group of windows, to fit the L1 cache: 1%.
- Groups of 5 to 12 Winograd tiles are within 1.5% of each other. 6 fits every instruction set.
- Outputs aligned to 64 bytes, and prefetching of the Winograd output: no gain above the noise.
- Python's `-fwrapv` was suspected of the poor address arithmetic. Removing it changed nothing.
- The loss stays in NumPy: 32 us per batch of 80, under 1.5% of a step. The linear layer does not:
  NumPy's three products took 3.7 us per clip.

## Accuracy, and float32 against bf16

An experimental build used `vdpbf16ps` for the forward matrix products. Errors are relative L2
norms against float64; the gradient error is that of the worst convolution parameter, as the median
of 32 batches.

| | us/clip | Block 3 output | Parameter gradients |
|---|---|---|---|
| PyTorch, float32 | | 1.9e-7 | 2e-6 |
| F(2x2, 3x3), float32 | | 1.8e-7 | 4e-7 |
| F(4x4, 3x3), float32 | 39.7 | 7.6e-7 | 4e-7 |
| F(4x4, 3x3), bf16 | 36.3 | 1.6e-2 | 0.18 |

bf16 gains 9%, and the transform amplifies its rounding error. It was not kept. A bf16 backward
pass was not tried.

F(4x4, 3x3) has two costs, accepted for its 10%:

- In a partly constant tile, rounding separates outputs that PyTorch computes as equal. On
  wildlife30, 4.5% of block 2's active windows select another position than PyTorch; with
  F(2x2, 3x3), none did. Positions in a constant region are the same function of the parameters, so
  the parameter gradients agree, but the gradient at the cut is on different pixels. In 1 batch of
  32, the gradient error exceeded 1e-4 (it was 0.009), probably from a near tie. PyTorch's float32
  exceeded 1e-4 in 1 or 2 batches (at most 0.0008).
- A non-finite input makes its whole tile NaN. Divergence is detected either way.

The filter transform is scaled to integers, so on integer inputs the tests require gradients that
equal PyTorch's exactly, ties included. They also pass under AddressSanitizer.
