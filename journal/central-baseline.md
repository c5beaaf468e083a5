# Why central training lost to federated training

## Problem

On 15 relays with the real recordings, `training.scheme = "central"` had a macro recall of 0.571 over versions
131 to 150. The federated job had 0.607, and ten epochs of Adam with cosine decay in plain PyTorch 0.594. A
researcher would conclude that federation improves a model.

## Causes

The two jobs did not use the same optimiser. Central training ignored `[strategy]`, so it was plain SGD, and it
was compared with `adaptive`, which orthogonalises and decays the weights. Like for like it did not lose: the
federated job with `fedavg` and the same logit adjustment has 0.554.

A smaller cause was the pool. The sensors hold 48,000 clips, of which 14,083 are distinct, and one was drawn up
to 24 times as often as another. The PyTorch script also trains on 3,007 clips that no sensor holds.

## Options

One run each with seed 1, in a script with its own batch order. Another batch order moves a figure by about 0.01.
The first rows are means of versions 135, 140, 145 and 150, and those with `adaptive` of 131 to 150.

| Pool | Optimiser | Macro recall |
|---|---|---|
| With duplicates | SGD (the former baseline) | 0.565 |
| Distinct | SGD | 0.570 |
| The whole training set | SGD | 0.576 |
| Distinct | SGD, rate divided by 1 + version / 10 | 0.562 |
| Distinct | SGD, a running average of the weights | 0.570 |
| Distinct | SGD, weight decay 0.001 (version 150 alone) | 0.585 |
| Distinct | Adam 0.002 (version 150 alone) | 0.596 |
| Distinct | `adaptive` on the mean of 15 parallel changes of 4 steps | 0.580 |
| With duplicates | `adaptive` after every 60 steps | 0.598 |
| Distinct | `adaptive` after every 60 steps | 0.604 |
| With duplicates | `adaptive` after every 4 steps | 0.620; seed 2, 0.584 |
| Distinct | `adaptive` after every 4 steps | 0.622; seed 2, 0.604 |

Wrong guess: that the constant learning rate left too much noise. Neither a decay nor averaging helps, because the
training accuracy is 0.999 by then.

## Choice

The last row: the federated algorithm with one relay that holds every clip. A server step follows
`steps_per_round` local steps as in a fleet, so every setting keeps its meaning, and `fedavg` gives plain SGD or
Adam. Clips that no sensor holds stay out, since no fleet could learn from them. Jobs, seeds 1 to 3:

| Versions | Central | Federated |
|---|---|---|
| 10 to 29 | 0.620, 0.593, 0.617 | 0.570, 0.565, 0.573 |
| 40 to 59 | 0.616, 0.594, 0.615 | 0.589, 0.583, 0.602 |
| 131 to 150 | 0.606, 0.591, 0.613 | 0.607, 0.594, 0.610 |

Central training is ahead until it overfits, and level after 50 epochs. It is a baseline, not an upper bound.
It costs one server step for each relay in every version.
