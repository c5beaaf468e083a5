# What privacy may share, and what it cannot carry

## The standardisation

One relay's clips moved all payloads by 3.8 clip norms, through the training split's mean and deviation.

| Option | Outcome |
|---|---|
| Release both moments by a Gaussian mechanism | It needs bounds on the values and a share of the budget, which are two more settings. |
| No standardisation | Clips of 0 to 255 diverge at the default rate. |
| The test split for every job | It changes every result, also without privacy. |
| The validation split, or else the test split, in private jobs | Chosen. No sensor holds them, and their metrics are published anyway. |

The first attempt applied that to the synthetic calls too. A job without noise then differed from the plain one, by 0.5% in its loss, for no gain:
those moments follow from the scenario, whichever clips a relay holds.

## Integers and sentinels

Training can change a counter, or replace an observer's infinity.

| Option | Outcome |
|---|---|
| Clip and noise them with the rest | A counter's change of 4 would scale the model's change by 1/200 at `clip_norm = 0.02`, and would itself round to 0. With more noise, an index leaves its range. |
| Refuse the model | It breaks jobs whose counter does not matter. |
| Keep them fixed, and name them before and after the job | Chosen. `model.local` trains them without a release. |

Without noise, a change that is within the norm passes whole, so a mechanism without effect changes no tensor.
A buffer that the check found constant gets no noise, which would damage a filter bank. If it changes later, the job fails instead of dropping the change.
