# The adaptive strategy

## Problem

`fedmuon` (default-strategy.md) needed a median of about 6 versions on the lab sweep, and its 1/t decay
stalled long jobs: on the suite's `long` task it ends at 0.28, where a slower decay reaches 0.62.

All runs use `benchmarks/ideal_fleet.py`. Tuning used seeds from 100 up, and the suite and the sweep
other seeds. One lab run's recall at version 3 varies by about 0.025, so with 12 seeds a difference
under 0.01 is noise.

## Short jobs: whitening

The output layer's change has rank 30, so orthogonalising it says nothing about how its 1,024 inputs are
correlated. Viewed as 30 x 64 channels x 16 positions, it gives a full-rank estimate for the channels.
The same holds for convolutions. Macro recall on wildlife30, 100 relays, 4 seeds:

| Change | Version 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `fedmuon` | 0.237 | 0.400 | 0.502 | 0.530 |
| Damping the largest singular values | 0.196 | 0.397 | 0.497 | 0.544 |
| Whitening by the row space of earlier changes | 0.228 | 0.464 | 0.527 | 0.562 |
| Channels and positions, power -1/4, only before orthogonalising | 0.283 | 0.432 | 0.505 | 0.543 |
| The same, before and after | 0.331 | 0.427 | 0.457 | 0.482 |
| Input channels only, before and after | 0.407 | 0.497 | 0.519 | 0.556 |
| The same, learning rate 0.022 for 0.015 | 0.403 | 0.497 | 0.556 | 0.580 |
| With output channels at -1/8, damping 0.003 for 0.01, learning rate 0.028 | 0.421 | 0.510 | 0.566 | 0.586 |
| Both axes at -1/4, without orthogonalising | 0.429 | 0.501 | 0.541 | 0.566 |

Whitening damps the steep directions, so the step can double. None of these helped: estimating each axis
after whitening the others, a rate per layer or for biases, a different first step, normalising rows or
changes, other momenta, and a step adapted per layer. An evolution strategy over 19 constants, on
wildlife30, synthetic calls and MNIST together, did not improve on its start in 8 iterations. Version 2
stays near 0.50, so a target at version 3 is rare.

An eigendecomposition is not reproducible across BLAS libraries, so the roots come from a coupled Newton
iteration on the 2^-24 grid. My first stopping test, on the largest element, passed with an unconverged
eigenvalue and cost 0.008 at version 2. Two refinements after the five Newton-Schulz steps raised version 3
from 0.548 to 0.554 (36 seeds), which is what an exact SVD gives.

## Long jobs: Kesten's rule

The whitened cosine between the mean change and the momentum separates the cases. With a fixed decay over 2
versions, it stays at 0.55 to 0.9 in versions 3 to 16 of a task that needs larger steps, and at 0.1 to 0.3 on the
lab's. With a decay over 20, it falls to -0.5. So the schedule's clock runs at a rate that falls with the cosine.

| Rule (60 classes, narrow model; one seed) | Version 24 | 48 | 96 |
|---|---|---|---|
| Fixed decay over 20 versions | 0.485 | 0.580 | 0.588 |
| Clock rate proportional to 0.4 - cosine | 0.446 | 0.537 | 0.579 |
| The same over sqrt(1 + progress) | 0.462 | 0.559 | 0.592 |
| The same over 1 + progress (kept) | 0.466 | 0.568 | 0.603 |
| The plain rate, with weight decay | 0.468 | 0.559 | 0.591 |
| The plain rate, with Gram matrices of the last change only | 0.402 | 0.518 | 0.558 |

Stale changes keep the cosine positive even when the step is far too large, so staleness raises the
target cosine and divides the step. Weight decay from the first version cost 0.008 at the lab's version 3,
so it begins as the step falls. A momentum that grows with progress helped the longest task by 0.01 and
hurt the stale ones, and was dropped.

## Results

The lab sweep, with the protocol: 40 of 40 jobs reach the target, in 3 (1 job), 4 (19), 5 (14) and 6 (6)
versions; the median is 4.5. The slowest setting is cut 2 at a local learning rate of 0.05: its version 3 is
0.04 below that of cut 1 at 0.025. I suspect drift in the local steps; no server setting closed the gap.

docs/learning.md has the suite's table. Every task is within 1.3 times the versions of the fastest fixed
schedule (at worst 1.21), and 11 of 12 are within 0.01 of the highest final recall. The held-out
`wildlife-deep` misses: 0.536 against 0.556. On six other seeds the default led that schedule at version 48
(0.545 against 0.540), so much of the miss may be the noise of a maximum over seven schedules.

## Costs

- A commit takes 19 ms for the lab model (`fedmuon`: 5 ms) and 345 ms for channels 64, 128, 256 (75 ms), on a
  loaded machine. The lab's state grows from 216 KB to 262 KB.
- Once the training set is fitted, changes keep agreeing and the step stays large. On the default synthetic calls
  with 100 relays, version 32 has 0.800 against `fedmuon`'s 0.810; with 200 relays and an IID partition, version 30
  has 0.80 against the 0.82 measured earlier. Up to six times the weight decay did not help. Shrinking the step
  with the norm of the mean change is the next thing to try.
- At the lab's target, the worst species' recall is 0.01, against 0.03 three versions later with `fedmuon`.
