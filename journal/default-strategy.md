# The default strategy

## Problem

Jobs per hour is inversely proportional to versions per job, apart from start-up. The starting
default, FedAdam 0.005 with logit adjustment, needed a median of 24 versions. A version's mean change
comes from 64,000 clips, so it is close to a full-batch gradient: the limit is conditioning, not
noise, and that suggested an optimiser that preconditions whole matrices.

All runs use `benchmarks/ideal_fleet.py` and seeds from 11 up. Exploration used prototypes with 25 to
100 of the 200 relays and mostly one seed, where two versions of difference is noise. "Versions" are
those until macro recall is 0.54 twice in succession, on wildlife30 unless stated.

## Exploration

| Change | Result | Kept |
|---|---|---|
| FedAdam 0.005 (50 relays) | 0.52 at version 16 | as an option |
| FedAdam with He initialisation | 0.46 at version 16. I expected He to help and had made it the default. | no |
| FedAdam 0.01, bias correction, momentum 0.7 | 0.52 to 0.55 at versions 14 to 16 | no |
| Orthogonalised momentum (Muon), constant 0.005 | 12 versions | |
| The same, constant 0.01 or 0.02 | 0.44 to 0.50 by version 5, then oscillates below the target | no |
| 0.01 with 1/t decay and Nesterov momentum (100 relays) | 8 and 10 versions | yes |
| Convolution weights x 1.5, or x 0.5 | 6 and 9 versions; 0.47 and 0.28 at version 2, against 0.39 | x √3 |
| Output layer x 0.1 | 0.02 to 0.05 better in versions 1 to 3 | x 0.3 |
| 0.015 with decay over 2 versions, against 0.01 over 4 (4 workloads) | 5, 7, 8, 7 against 6, 6, 8, 7: a tie | 0.015 |
| 1/√t decay | Burst: not in 24 versions, against 12 | no |
| Step scaled by the momentum's signal-to-noise ratio | Burst: 14 and 15, against 12 | no |
| Momentum 0.3, 0.6, 0.8; 0.6 without Nesterov | Burst: 9, 13, 15; 18 | 0.5 |
| Step proportional to 1/√fan-in | 11 versions, against 10 | only above fan-in 512, as a precaution for wide layers; no measured effect |
| 3 or 8 Newton-Schulz iterations; weight decay; normalising each mean change | Within noise | no |
| Shampoo, exponent 0.4 | 7, 6, 6, 7 on the 4 workloads; burst 9. Possibly better under staleness. | no: its state is a fan-in² matrix per layer (4 MB for the lab's output layer), and an eigendecomposition is not reproducible across BLAS libraries |
| No participation scaling | A version of 1 to 10 stale contributions took recall from 0.58 to 0.51; with scaling, from 0.57 to 0.57 | scaling |
| Staleness exponent 0.5 | Burst: 11, against 13 | no: within noise, and it discounts the relays that are served least |

Weight averaging was not tried: the published version is also the base of the next round, and the
decay already damps the oscillation.

## The final rule, with 200 relays

| Setting | Versions, seeds 21 to 28 | Median |
|---|---|---|
| FedAdam, PyTorch initialisation | 30, 19, 18, 29, 22, 14, 28, 26 | 24 |
| `fedmuon`, PyTorch initialisation | 6, 8, 9, 8, 7, 8, 6, 7 | 7.5 |
| `fedmuon`, LeCun initialisation (default) | 8, 6, 9, 7, 6, 6, 4, 6 | 6 |
| Default, 60% stale | 8, 8, 10, 11, 9, 7, 7, 6 | 8 |
| Default, outage every fourth version | 7, 7, 8, 7, 7, 7, 4, 7 | 7 |

| Macro recall | Default | FedAdam |
|---|---|---|
| Synthetic calls, version 10 (2 seeds) | 0.78 | 0.60 |
| MNIST, version 10 (2 seeds) | 0.97 | 0.91 |
| burst.toml, version 40 (3 seeds) | 0.59 | 0.43 |

Logit adjustment is a closer call. Without it, burst.toml ended higher (0.61 against 0.59 on 3 seeds
at version 40; 0.59 against 0.58 on 4 others at version 30). With it, the lab job needed a median of
6 versions against 7.5 (seeds 31 to 38), and the hardest of burst's four exclusive species reached
recall 0.73 against 0.56; the other three were above 0.95 either way. It stays on. Giving absent
classes a count of 0.1 or 1 in place of 1e-8 took medians of 8 and 7.

## Costs

- The worst species' recall on wildlife30 stays under 0.05 with every rule measured.
- A job of about 7 versions spreads its start-up over fewer clips, so clips per second from a cold
  start falls while jobs per hour rises.
- The step size ignores the size of the mean change, so the sweep's `training.learning_rate` matters
  less than under FedAvg, and fine-tuning needs a smaller `strategy.learning_rate`.
- The step decays as 1/t. A task that needs hundreds of versions should raise `strategy.decay_versions`.
