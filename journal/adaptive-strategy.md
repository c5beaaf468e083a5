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

The suite's table is under "Measurements of revision 1". Every task is within 1.3 times the versions of the fastest fixed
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

## Measurements of revision 1

Versions until macro recall is 0.54 twice in succession on wildlife30, with ideal links and imposed
staleness. The figures are the median and range over the reference sweep's 8 settings, with seeds 21 to 28.

    python benchmarks/strategy_search.py benchmarks/scenarios/sweep.toml --arrivals fresh \
        --set data.path=wildlife30.npz \
        --variant "" --variant strategy.optimizer=fedmuon

| `--arrivals` | Default | `fedmuon` |
|---|---|---|
| `fresh`: 10% one version stale | 4 (4 to 5) | 7 (5 to 9) |
| `stale`: 60% one version stale | 6 (4 to 8) | 10 (6 to 13) |
| `outage`: every fourth version has 1 to 10 old contributions | 4 (4 to 6) | 8 (6 to 11) |
| `burst`: 50 of 200 relays, up to 3 versions stale (burst.toml, 3 seeds) | 10 (6 to 11) | 11 (8 to 12) |

At the target the worst species' recall averages 0.01 (`fedmuon`: 0.03), so set
`stop.min_class_recall` if every species matters.

The next table compares the default with the best of seven fixed schedules of `adaptive` and `fedmuon`,
chosen separately for each column, on the mean curve of three seeds. The target is 95% of the best final
recall. The tasks run for 12 to 120 versions; those on MNIST and wildlife30 need `--data`.

    python benchmarks/strategy_suite.py --data DIRECTORY

| Task | Versions: default | Best fixed | `fedmuon` | Final recall: default | Best fixed | `fedmuon` |
|---|---|---|---|---|---|---|
| `short` | 7 | 7 | 10 | 0.797 | 0.798 | 0.782 |
| `noisy` | 17 | 15 | never | 0.724 | 0.722 | 0.655 |
| `long` | 57 | 47 | never | 0.615 | 0.619 | 0.279 |
| `burst` | 19 | 19 | 27 | 0.792 | 0.794 | 0.774 |
| `few-relays` | 9 | 11 | 11 | 0.738 | 0.740 | 0.733 |
| `wildlife-stale` | 10 | 10 | 14 | 0.558 | 0.567 | 0.564 |
| `mnist` | 7 | 7 | 14 | 0.982 | 0.983 | 0.960 |
| `long-stale` (held out) | 48 | 43 | never | 0.659 | 0.661 | 0.441 |
| `outage` (held out) | 14 | 14 | 22 | 0.813 | 0.815 | 0.800 |
| `local-adam` (held out) | 6 | 7 | 11 | 0.821 | 0.824 | 0.813 |
| `mnist-one-label` (held out) | 15 | 15 | 23 | 0.969 | 0.972 | 0.951 |
| `wildlife-deep` (held out) | 16 | 19 | 44 | 0.536 | 0.556 | 0.538 |
