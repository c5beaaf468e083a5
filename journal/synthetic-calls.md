# Synthetic calls

## Problem

The first run must need no download, so the built-in data must be generated in under a second. It
must also behave like the real recordings: the default target of 0.54 macro recall should take the
default fleet 15 to 30 versions, and skew should cost something.

## Generator

A species is eight call parameters: frequency, sweep, curvature, syllable rate, duty, bandwidth,
overtone offset and overtone gain. Ten genera form a Latin hypercube, and three species in each
differ by 0.16 of some ranges. A clip perturbs its species' parameters ("spread", as a fraction of
each range) and has a random onset. Its background is another clip's call reversed in time, a noise
band and white noise. Rendering is vectorised in float32, in chunks of 1 MiB; 13,800 clips took 0.2
to 0.6 s including standardisation.

The data set has its own seed. Otherwise the bands over a sweep's seeds would mix the variance of
training with that of the task.

## Method

Central: the default model, Adam 0.002 with cosine decay, batch 64, 10 epochs. Federated: the real
split steps and merge, 200 relays that all contribute fresh work, FedAdam 0.005 with logit
adjustment. One run each unless stated.

## First attempt: calibrate on central training

Gains of interference, band and white noise were 0.6, 0.4 and 0.4 ("strong").

| Spread | Background | Central macro recall |
|---|---|---|
| 0.09 | strong | 0.876 |
| 0.12 | strong | 0.789 |
| 0.13 | strong | 0.779 and 0.788 (two data seeds) |
| 0.15 | strong | 0.706 |
| 0.12 | 1.5 x strong | 0.718 |

Spread 0.13 had the intended ceiling, and the guess was that federated training would then pass 0.54
early. It did not: 0.325 at version 20, and only 0.430 with an IID partition. The ceiling says little
about the speed of a few dozen server steps.

## Second attempt: separate the ceiling from the speed

"Weak" gains are 0.4, 0.2 and 0.15. "Absent" is the fraction of clips that hold only background, as
happens in recordings that are labelled per file. It lowers the ceiling whatever the optimiser does.

| Spread | Background | Absent | Other | Federated at version 20 | First at 0.54 |
|---|---|---|---|---|---|
| 0.13 | strong | 0 | | 0.325 | not in 20 |
| 0.07 | strong | 0.15 | | 0.458 | not in 20 |
| 0.12 | weak | 0 | | 0.535 | not in 20 |
| 0.07 | weak | 0.15 | | 0.640 | 15 |
| 0.07 | weak | 0.15 | 1.5 x bandwidth | 0.624 | 15 |
| 0.05 | weak, white noise 0.2 | 0.2 | species offset 0.2 | 0.657 | 16 |

The weaker background alone gained 0.18 (rows 2 and 4). Trading spread for absent calls gained 0.11
to 0.13 (rows 1 and 2, 3 and 4). Thin traces were suspected too, but wider ones gained nothing.

## Choice

Spread 0.08, weak background, 15% absent. Central training reaches 0.817, 0.824 and 0.823 on three
data seeds, slightly above the 0.8 that was the aim; the worst species has 0.68 to 0.70.

| Partition | Version 10 | Version 20 | Version 30 | First at 0.54 |
|---|---|---|---|---|
| IID | 0.606 | 0.762 | 0.787 | 9 |
| 6 species a relay, 2 to 4 a sensor, seed 1 | 0.327 | 0.605 | 0.693 | 17 |
| The same, seed 2 | 0.444 | 0.613 | 0.702 | 14 |
| 2 species a relay, 1 a sensor | 0.141 | 0.265 | 0.374 | not in 30 |

The default skew costs 5 to 8 versions against IID, and about 0.09 recall at version 30. Unlike real
recordings, training and test clips come from one distribution, so the set cannot show overfitting
to a recording.
