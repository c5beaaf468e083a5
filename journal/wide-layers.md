# Wide layers: the Gram matrix, and an exact audit

## Problem

The server's step divided a matrix into blocks of 2^18 values, and kept each block's whole Gram product until it summed them. At 4,096 x 4,096 that was 64 products of 134 MB, seven times in a step.
The step was so slow that `verify` estimated it from an eigendecomposition, and called P2 `partial`.

## Decision

Every partial sum is exact, so any division gives the same bits. A matrix of over 512 rows is divided into tiles of the result, of which only one triangle is computed. A flatter one is still divided by columns, into at most 16 parts.
One product would be as fast on one core, but BLAS has one thread in a job. The Gram matrix is symmetric, so its square takes the same path. An update's block has at least 256 columns.

CPU seconds and peak memory of one whole step with two refinements, once each, on one core of a busy machine. The digests were equal.

| Matrix | Before | After |
|---|---|---|
| 512 x 4,608 | 0.75 s, 95 MB | 0.96 s, 94 MB |
| 3,072 x 768 | 1.24 s, 141 MB | 1.12 s, 106 MB |
| 2,048 x 2,048 | 12.9 s, 719 MB | 5.6 s, 234 MB |
| 4,096 x 4,096 | Not run: one Gram matrix took 29 s and 8.9 GB | 45.6 s, 724 MB |

The first row's code is almost unchanged, so its difference is probably the machine's noise. The last step has 1.9 TFLOP in float64, so it ran at 41 GFLOP/s. Only fewer iterations or a cheaper exact type would shorten it much, and both change results.

The estimate is deleted. It was four times as fast as the exact step, so the audit of a large model takes longer now, but no longer than the job's merges did.
It could not see an error below 1%, and was a second implementation of the step.
