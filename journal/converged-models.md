# The default strategy on a converged model

## Problem

The lab job lost 0.09 of macro recall at version 132, without a fault. The aim was that over 2,000 versions, with or without outages, macro recall never
falls 0.04 below the median of the previous 20 versions. That difference, from version 30 on, is the *decrease* below. A late region had to be learned as fast as before
([late-regions.md](late-regions.md)), also after 1,000 versions.

Candidates ran on `benchmarks/ideal_fleet.py` from saved states, on wildlife30 with seeds from 101 up. *Late* is the mean recall of the four species of 3 of 15 relays, 5 and 10 versions after they
first connect. One run's late recall varies by about 0.05. The candidates were throwaway prototypes outside the source.

I expected one wrong threshold. There were five faults, each from a step that ignores the size of the change:

| Fault | Evidence |
|---|---|
| 1. False restarts | A fitted model's norm is 0.001 of its first, and one clip triples it. |
| 2. Full steps on a fitted model | Without restarts, the test loss goes from 3 to 32 in 1,000 versions. 96% of the output layer's change rounds to 0, and single weights take 24 times the step size. |
| 3. True restarts | A late region cost 0.06 to 0.18 before it gained anything. |
| 4. Partial outages | 5 of 10 relays erased 0.09 in ten versions. Orthogonalisation gives a full step to the rows of absent species. |
| 5. Diverging relays | On the synthetic calls with 10 relays, the norm jumps 10 to 100 times about every 80 versions. I attribute that to one relay's local steps, but did not confirm it. |

## A reference for the norm

The recent peak forgets, and the all-time peak would let one outlier damp the rest of a job. The kept reference is the geometric mean of the norm, weighted by each version's step. It falls only
from 0.1 at version 30 to 0.03 at version 1,000, because damped steps have no weight. Its logarithm is piecewise linear, so that no C library decides a bit.

## Fitted data (fault 2)

| Factor of the step, with x = norm / reference | Test loss at version 1,000 | Macro recall | Remark |
|---|---|---|---|
| None | 32.1 | 0.457 | |
| x | 7.7 at version 500 | 0.461 | Cuts version 5's step to a third |
| x / 0.3 | 10.0 at version 300 | 0.462 | Acts from version 10 |
| x / 0.1 | 15.8 | 0.455 | |
| (x / 0.1)² (kept) | 12.1 | 0.462 | Acts from about version 50 |

All damping is bounded below by (3 / divisor)⁴. So the first versions keep their bytes, and Kesten's rule undoes a damping that is too strong.

## New data (fault 3)

The old relays are fitted, so they send no gradient that would oppose the new region's. One seed, a connection after 90 versions, and a forced restart:

| Restart | Lab model: decrease | Late | With a hidden layer: decrease | Late |
|---|---|---|---|---|
| To progress 0 (former) | 0.082 | 0.91, 0.96 | 0.121 | 0.46, 0.82 |
| To progress 1 | 0.027 | 0.84, 0.97 | 0.047 | 0.02, 0.61 |
| AdaGrad on the whole norm | 0.031 | 0.49, 0.78 | 0.109 | 0.01, 0.22 |
| AdaGrad on each row | 0.039 | 0.56, 0.86 | 0.105 | 0.04, 0.47 |
| Output layer x 0.1, one version without a step, progress 1.5 | 0 | 0.85, 0.96 | 0 | 0.71, 0.88 |
| Progress 4, and up to 4η for the output layer's largest rows | 0.016 | 0.90, 0.93 | 0.015 | 0.79, 0.90 |

Shrinking the output layer keeps every prediction, and looked best. But with 8 of 15 relays late and 60% stale contributions it lost 0.12 to 0.22, and a wrong guess of the output layer would destroy a model.
The largest rows lost 0.06 on that fleet, because they include known species that are confused with the new ones.

What separates a new species is its row's share of the change over that row's usual share: 40 to 2,800 in the output layer, against about 30 or less in other layers. So the rule needs no knowledge of the architecture.
Over six connections after 90 to 1,000 versions:

| Variant | Largest decrease | Mean late |
|---|---|---|
| Former | 0.180 | 0.76, 0.87 |
| New rows 3η, progress 3 | 0.056 | 0.77, 0.89 |
| New rows 3η, progress 5 | 0.028 | 0.74, 0.86 |
| New rows 6η, halved each version, progress 5 | 0.072 | 0.64, 0.81 |
| New rows reset to zero, then 3η | 0.097 | 0.77, 0.88 |
| New rows along their plain change, without whitening | 0.315 | 0.64, 0.85 |

The decreases include two more fleets without exclusive species. Larger steps make the new species overshoot against each other. A narrow output layer needs more: with 64 inputs, after 1,000 versions, late was 0.00, 0.59 at 2η
and 0.65, 0.86 at 5.7η. So the size follows 1/√fan-in. Its lower bound went from 2 to 1.6 on seeds 21 to 29 (late 0.87, 0.92 against 0.90, 0.92), so those seeds are tuned to.

## Outages (fault 4)

Decreases of four fleets of 10 relays, of which some are absent from version 30 to 60:

| Damping | 5 remain | 2 remain | 5 remain | 8 remain |
|---|---|---|---|---|
| None | 0.068 | 0.069 | 0.043 | 0.039 |
| The share of relays present | 0.055 | 0.015 | 0.041 | 0.035 |
| Its cube | 0.032 | 0.009 | 0.046 | 0.034 |
| Rows below the mean row, by their norm | 0.040 | 0.042 | 0.032 | 0.009 |
| That, and the share's square | 0.017 | 0.010 | 0.023 | 0.006 |

Damping every row below the mean (6c31376a) slowed the suite's `long` from 53 to 65 versions, and `long-stale` from 49 to 57. A threshold of 1/16 of the mean cost nothing there, but added 0.008 to these decreases.
So the threshold is 1/8 with all relays, and rises as they go missing. That makes those two tasks and `mnist-one-label` tuned to.

## Outliers (fault 5)

Every wildlife30 and MNIST run passed with one floor of 4 for all restarts (b9031e03). The first run of 2,000 versions on the synthetic calls (seed 33) then lost 0.055, and 0.044 with outages: it restarted every
80 versions or so, and the larger steps caused further jumps. No row was ever marked as new there. A restart without a new row now stops at progress 16, and those runs lose 0.018 and 0.029.

## Results

docs/reference/learning.md has the runs of 2,000 versions. Their seeds, 41 to 45, were first run after the last change of the rules for outages and outliers; the synthetic calls also have seed 33, which was tuned to.
Seed 43 alone lost 0.020, and 0.021 with outages. No fleet above 20 relays has run for 2,000 versions.

| Jobs with the protocol | Versions | Result |
|---|---|---|
| The lab job | 200 | The decrease is within 0.04. |
| The same, seed 7, with recurring outages of 100, 175 and all 200 relays | 1,050 | Decrease 0.004. It began under b9031e03, and the final formulas give the same bytes. |
| 3 of 15 relays connect after 1,000 versions, seed 61 | 1,030 | Decrease 0.009; late 0.81, 0.88, and 0.95 after 20 versions |
| The lab sweep | 3 (4 jobs), 4 (17), 5 (13), 6 (6) | The former step gives the same bytes up to every job's target. |

After 90 versions, the untuned seeds 51 to 56 have late 0.90, 0.91. **After 1,000 versions the aim is missed at the fifth version:** 0.78 for 0.88, though 0.91 at the tenth (seeds 21 to 23). The logits
still grow slowly, which is the probable cause. New rows at 2η or 2.5η gave 0.83, and a restart to progress 2 gave 0.84, but progress 3 had already lost 0.056 on another fleet.

The suite, with seeds 21 to 23 and a target of 95% of the former final recall:

| Task | Versions: former | Now | Final recall: former | Now |
|---|---|---|---|---|
| `short` | 7 | 7 | 0.798 | 0.795 |
| `noisy` | 16 | 17 | 0.723 | 0.723 |
| `long` | 53 | 53 | 0.618 | 0.619 |
| `burst` | 19 | 18 | 0.792 | 0.792 |
| `few-relays` | 8 | 8 | 0.738 | 0.739 |
| `wildlife-stale` | 9 | 9 | 0.558 | 0.558 |
| `mnist` | 7 | 7 | 0.982 | 0.981 |
| `long-stale` | 49 | 49 | 0.660 | 0.660 |
| `outage` | 12 | 14 | 0.813 | 0.814 |
| `local-adam` | 6 | 6 | 0.820 | 0.821 |
| `mnist-one-label` | 15 | 15 | 0.969 | 0.968 |
| `wildlife-deep` | 11 | 11 | 0.538 | 0.538 |

## Costs

- A region that brings only new recordings of known species, or returns from an outage, is learned with steps of at most η / 17.
- A fork that lowers `training.learning_rate` damps the step too.
- A job of an earlier format has no reference norm. Its estimate, the recent norm times progress² / 8, was within a factor of four of the true one at progress 4 to 20 in one run.
- `fedmuon`, and `adaptive` with `decay_versions`, have none of these rules. They never restart, and their step falls as 1/t.

## A late region, again

From version 90 to 1,000, each weight's norm grows by 5% to 10%, and the test loss from 3 to between 4 and 6. Restoring the norms of version 90 restored the speed, which confirms the logits as the cause.
The same experiments found a fault: when 8 of 15 relays connect late and 60% of the contributions are stale, macro recall fell by up to 0.10, also after 90 versions. The new rows kept their large steps while stale changes still asked for more.

Here a decrease is from the last version before the connection. Tuning used seeds 101 to 104.

| Against the overshoot | Decreases with 8 of 15 late | Late at version 5, with 3 of 15 after 90 versions |
|---|---|---|
| Nothing | 0.077, 0.090, 0.103 | 0.78, 0.83 |
| New rows' step over 1 + staleness | 0.040, 0.009, 0.031 | 0.77, 0.80 |
| End a row's large steps as its cosine with the momentum falls below 0.8 | 0.053, 0.057, 0.026 | 0.64, 0.64 |
| Their decay rate times 1 + 2 x staleness (kept) | 0.018, 0, 0.013 | 0.73, 0.81 |

| Against the logits, after 1,000 versions | Late at version 5, seeds 101, 102 and 104 | Largest decrease, also with 8 of 15 late |
|---|---|---|
| Nothing, without the rule above | 0.73, 0.84, 0.67 | 0.103 |
| Output layer x 0.75 | 0.79, 0.84, 0.70 | 0.044 |
| Output layer x 0.55 | 0.82, 0.84, 0.65 | 0.095 |
| All weights x 0.9 | 0.77, 0.90, 0.88 | 0.054 |
| All weights x 0.83 | 0.82, 0.89, 0.93 | 0.047 |
| Weights and biases x 0.86 (kept) | 0.84, 0.90, 0.96 | 0.041 |
| Those x 0.83, and a decay rate of 0.3 | 0.78, 0.91, 0.92; 0.67 and 0.77 after 90 versions | 0.032 |

**Seed 104 still loses 0.041**, where it lost 0.053. The last row avoids that, but slows every early connection. Holding the norms constant in a fitted model would be the cleaner rule, but it changes every long job.
The kept rules act only on a restart for new classes, so the sweep's versions are the same. The division by depth and the exception for weights upstream of BatchNorm come from reasoning.

Seeds that no choice was based on:

| Fleet | Connects after | Before | After |
|---|---|---|---|
| 3 of 15, seeds 21 to 23: late at versions 5 and 10 | 90 versions | 0.89, 0.91 | 0.90, 0.90 |
| | 1,000 | 0.78, 0.91 | 0.89, 0.93 |
| 8 of 15, 60% stale, seed 25: decrease | 90, 300, 1,000 | 0.042, 0.048, 0.080 | 0, 0.001, 0.031 |
| The same: late at version 5 | 90, 300, 1,000 | 0.55, 0.56, 0.59 | 0.44, 0.42, 0.54 |

So a stale fleet now learns the new species more slowly, and has caught up by the tenth version.

Before these two rules, 50 relays with `regional` arrivals (seed 71) lost at most 0.007 in 2,000 versions.

## The dip of seed 104, again

The dip of 0.041 repeats with 3 of 15 relays on seed 104. Connecting after 1,003, 1,006 and 1,009 versions instead gives 0.046, 0.050 and 0.010, so it is a property of that model and not one unlucky draw.
Seeds 101 to 103 lose at most 0.003, and twelve fleets with 8 of 15 late and stale contributions at most 0.025. The table has those 16 connections of seeds 101 to 104, from saved states.

| Variant | Largest dip | Late at version 5, after 90 and 1,000 versions | The same with 8 of 15 late and stale |
|---|---|---|---|
| Current | 0.050 | 0.84, 0.88 | 0.64, 0.72 |
| Restart to progress 2.5 | 0.081 | 0.89, 0.87 | |
| Shrink by 0.28 | 0.088 | 0.84, 0.91 | |
| Shrink by 0.4 | 0.132 | 0.84, 0.92 | |
| New rows' decay rate 0.3 | 0.046 | 0.82, 0.86 | |
| New rows' decay rate 0.4 | 0.038 | 0.78, 0.83 | |
| Rate 0.3, and shrink by 0.1 | 0.034 | 0.82, 0.83 | |
| New rows at 1.2η or more | 0.041 | 0.85, 0.88 | 0.55, 0.65 |
| That, and rate 0.3 | 0.020 | 0.79, 0.85 | |

I expected a slower restart to help, but progress 8 raised the first dip to 0.076. Every variant that stays within 0.04 learns the new species more slowly, by 0.02 to 0.06 at the fifth version,
and all of the evidence for it is one seed. So the formulas stay. A rule that sees the dip needs the old relays' loss, which the server does not get.
