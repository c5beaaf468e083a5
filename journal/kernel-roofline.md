# The kernels' roofline under AVX2, and what is left of a sweep

This continues [the roofline of a sweep](sweep-roofline.md) and [fused rounds](fused-rounds.md).

## Problem

`sweep.toml` ran at 0.91 to 1.0 times the rate of release 15c6c52e, with a target of 1.25. With `--processes 1` it was 1.38, with a target of 1.6.
The kernels were over half of the time on a machine with AVX2, but had been tuned on one with AVX-512.

## Roofline

A clip needs 95,000 multiply-adds of 16 lanes, or 190,000 of 8. At two a cycle and 3 GHz, that is 16 us with AVX-512 and 32 us with AVX2.
The sparse backward loops are limited by loads instead: a pair of window and channel takes 10 or 11 for 9 multiply-adds, at two a cycle.

The figures are us a clip, after the first three changes below. The Zen 3 column is the quietest of three runs of `kernel_benchmark.py` on all 32 vCPUs at once.

| Pass, with AVX2 | Multiply-adds | Limit | Zen 3 |
|---|---|---|---|
| Block 1 forward | 12,300 | 2.0 | 5.4 |
| Block 2 forward | 36,900 | 6.1 | 11.8 |
| Block 3 forward | 36,900 | 6.1 | 10.4 |
| Linear, both passes | 11,500 | 1.9 | 3.7 |
| Block 3 backward, 2,600 pairs and slices | 47,200 | 9.2, by loads | 16.3 |
| Block 2 backward, 2,250 | 40,500 | 7.9, by loads | 14.3 |
| Block 1 backward | 4,600 | 0.8 | 3.3 |
| All | 190,000 | 34 | 65 |

The limits omit transforms and pooling, and assume that a vCPU has its core to itself. On a Zen 5 vCPU, the fastest whole rounds took 44 us with AVX2 and 25 us with AVX-512.
The medians were up to 88 and 40 us, as the machine's load changed. So the kernels reach about 77% and 68% of their limits in a quiet moment, and the rest follows the load on the host.

Memory is not the limit. A step of ten sensors touches about 3.5 MB, and one of three sensors a third of that. On all 32 vCPUs the small step was slower in five of six runs, by 3% to 10%.

## Method

Variants of the extension were loaded into one process, and computed the same rounds in random order, on a busy Zen 5 machine. The figures are medians of the ratios of 60 to 130 rounds for each cut.
They repeat within about 1%, while the times themselves vary by 80%. Times of single functions are from `perf`'s samples of the same runs.

## Changes

All results are bit-identical: the weights of every such round, and the final digests of eight lab jobs.

| Change | Gain by itself |
|---|---|
| Products unrolled over a slice's channels, prefetches of whole rows, pooling with a constant lane count, and masks tested 32 bytes at a time | 4% of a round with AVX2. AVX-512 lost 1%. |
| Groups of 12 tiles below AVX-512. Block 3's transformed filters are 295 KB, and two threads of Zen 3 share 512 KB. | None on Zen 5, which has 1 MB. Not timed alone on Zen 3. |
| The linear layer's backward pass packs a strip of its operands, which are 4 KiB apart, and uses 6 x 2 registers | 3.3 to 2.2 us, or 1.5% |
| NaN propagates by `or` instead of a blend, and block 1 has a constant lane count | 1% |
| The first three together, on the whole sweep and 32 vCPUs of Zen 3, alternately | 57.2, 51.0 and 49.9 s became 52.7, 48.9 and 47.8. That machine became quieter from run to run, which favours the later commit. |
| A host unpickles each section of a scenario once | 268 to 141 us for a job's assignment, with warm caches. By the profile, 0.3% of the sweep. |
| A job's disks are compacted in a child, while its traffic is counted | Not timed. They took 0.15 to 0.19 s and 0.12 s in series. |

## Result

15c6c52e and these changes, alternately on 32 vCPUs of Zen 3. The first pair had up to 12 us a clip of steal time.

| Wall s | 15c6c52e | Now | Ratio of the medians | Of each pair | Target |
|---|---|---|---|---|---|
| `sweep.toml` | 64.2, 52.0, 49.8 | 64.0, 48.1, 47.8 | 1.08 | 1.00, 1.08, 1.04 | 1.25, missed |
| With `--processes 1` | 68.3, 70.8, 62.0 | 60.3, 44.4, 42.7 | 1.54 | 1.13, 1.60, 1.45 | 1.6, missed |

In the two quiet pairs, the default took 108 and 109 us a clip of user time, against 118 and 113. With one process it took 102 and 98, against 105 and 94.

## No gain

| Option | Outcome |
|---|---|
| Two scalar instructions fewer in the input gradient's loop, or a counted loop | None |
| The weight gradient loads its next offset one iteration early | 0.5% |
| It loads the gradient and the offset as one 64-bit word | 0.5% |
| It addresses rows without an index register | 1% slower |
| Products in blocks of 3 tiles by 4 slices, with 7 loads instead of 8 | 0.7% |
| `-mtune=znver2 -falign-loops=32` | None with AVX2, and 1% slower with AVX-512 |
| Huge pages for the heaps of every second relay, in one sweep | 0.269 CPU-s each, against 0.265 |
| Likewise for two of four workers | 14.3 ms a round, against 12.5. The cores may have differed. |

Three variants with wrong results gave upper bounds:

| Without | Its loop takes |
|---|---|
| Any unpredictable branch in the input gradient | 7% less |
| The weight gradient's load of an offset | 16% less |
| Three of its nine loads of a patch | 27% less |

So those loops follow their loads, and no operand has a second use: two channels share a window's position in only 12% of the cases.

## Not built

| Option | Expected gain | Why not |
|---|---|---|
| Skip blank patches: 71% of wildlife30's values are the floor | Under 1% of the sweep in block 1, and about 1% in block 2 | Only 46% of block 1's pairs of windows are blank, 19% of block 2's tiles and 3% of block 3's. Padding makes those at a border differ, which leaves 28%, 3% and none. Each sensor also has its own weights. |
| A dense Winograd backward pass | A loss | Its products alone take as long as the sparse loops. |
| Fill Python's partly used pools before the hosts' fork | None | They have only about 3,500 free blocks. |
| A relay reads its result with its next grant, or its outcome with its next timer | 0.3% and 0.4% | The first puts a sync on the clock's path. The second needs to know that the outcome sends nothing. |
| Hold verifications until the sweep's last jobs end | 0.6% to 1.7% | Verdicts would come late, and compete with the last job. |

By the code, the clock waits for the evaluation that can end a job, so no round starts in vain. Block 1 computes no input gradient.

## What remains

Of 132 us a clip in the last run, the kernels with evaluation take an estimated 68, which leaves 41 for other user code. Linux takes 14, and idle cores 9. For 1.25, another 18 to 22 must go.

- **The start idles for 1.3 s.** The launcher imports for 0.25 s, the fork server for about 0.5 s, and the data set and checks take the rest.
- **The end idles for about 2.4 s.** After the last training, one job's uploads, commit and drain are serial. Its evaluation, closing, compaction and sync take 0.05 to 0.2 s each.
  The verification and the figures then take 0.85 s side by side, so a faster verification alone gains nothing.
- **Linux has no hot spot.** Of its samples after start-up, `recvfrom` has 14%, page faults 12%, and `epoll_wait` and `sendto` 10% each.
- **A job has a fixed cost** of about 1.5 of the 13 CPU-s that its hosts and coordinator use, by profiles of two job lengths. Its start in 312 hosts is the largest part, with 0.6 s before the change above.

## Wrong guesses

- The 512 KB cache and memory traffic were expected to explain Zen 3's figures. Its passes have the same proportions as those of a busy Zen 5.
- Mispredicted branches were thought to cost a third of the input gradient.
- 16 registers were expected to make that loop spill. The compiler keeps each position's nine sums in registers.

## A second comparison

The ratio of 1.08 did not repeat. These are 15c6c52e and dd2ceb73, alternately on another virtual machine with 32 vCPUs. Its host was contended in the first run of 15c6c52e.

| | 15c6c52e | dd2ceb73 | Ratio of the medians |
|---|---|---|---|
| `sweep.toml`, wall s | 64.4, 54.5, 51.9 | 56.6, 57.5, 54.0 | 0.96 |
| One job of `lab.toml`, s a version | 0.86, 0.60, 0.57 | 0.61, 0.62, 0.56 | 0.98 |

The later commit also has other changes of the protocol and the checker, and three pairs cannot separate those from the machine. So the clean sweep shows no gain over that release.
A single job is level with it too. Its 0.47 to 0.49 s in [earlier figures](performance-figures.md) are of release 8374605 on another machine.
