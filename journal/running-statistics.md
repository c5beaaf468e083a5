# Running statistics and the server's step

## Problem

A version's BatchNorm statistics are measured on its parent's weights. On the lab's fleet with sensor links of 400 kbit/s, a CRNN (three blocks, a GRU
and attention) and a ResNet-8 lost up to half of their macro recall to that. The goal was 0.54 twice in succession within 12 and 20 versions, in the median of five seeds.
No node may use pooled or test clips, and the evaluated model must be the stored one.

All figures are macro recalls. Those in parentheses have statistics recomputed on 1,000 pooled training clips, which no fleet could do. Unless a table says otherwise,
a row is one seed, and differences under 0.02 are noise. Tuning used seeds 101 and 102.

## Better statistics for the same weights

Training does not read the statistics, so one job of release 15c6c52e (200 relays, seed 101) serves all these candidates. The first three were computed from pooled clips, and so without a fleet's noise.

| Candidate | CRNN, version 4 | 6 | 8 | ResNet, version 8 | 12 | 14 |
|---|---|---|---|---|---|---|
| As stored | 0.212 | 0.268 | 0.304 | 0.347 | 0.365 | 0.435 |
| Recomputed | 0.456 | 0.473 | 0.514 | 0.406 | 0.469 | 0.475 |
| 1. Measured on the base version, before local steps | 0.203 | 0.242 | 0.282 | 0.326 | 0.337 | 0.409 |
| 2. The mean corrected by the step times the layer's mean input, the variance by the row's norm | 0.262 | 0.324 | 0.420 | 0.386 | 0.392 | 0.426 |
| 3. Both corrected with the input's full covariance | 0.363 | 0.389 | 0.442 | 0.392 | 0.423 | 0.447 |
| 4. The parent's weights stored with the round's statistics | 0.403 | 0.407 | 0.511 | 0.391 | 0.433 | 0.448 |
| 5. The mean of the last two such models | 0.420 | 0.488 | 0.581 | 0.394 | 0.460 | 0.457 |

Candidate 1 is worse than nothing, probably because local steps move in the server's direction. I expected 3 to be nearly exact, but each layer's input changes too, and it
would send a matrix of fan-in x fan-in values for each layer.

Candidates 4 and 5 work for any layer, and 5 even beats the recomputed statistics, which shows that the weights oscillate. But relays must then train from other weights than the version's. The download
would carry the pending step too (25% more at 8 bits), a version would no longer be a plain `state_dict` from which its contributions can be recomputed, and version 1 would be untrained.
They were not built. They are the way to remove the remaining lag, if that is worth a new file format.

Extrapolating the statistics from the last three versions, on the jobs of the first design below (ResNet, 4 seeds), gave 0.428 for 0.444 at version 8, and 0.482 for 0.478 at version 18.
With a term for an oscillation of period 2, it gave 0.417 and 0.482.

## Smaller steps

CRNN, 40 of the 200 relays in each version, ideal links:

| Step of the convolutions | Version 4 | 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|
| Unchanged | 0.303 | 0.349 | 0.401 | 0.474 | 0.519 |
| x 0.33 | 0.286 | 0.440 | 0.532 | 0.586 | 0.557 |
| x 0.1 | 0.337 | 0.356 | 0.533 | 0.594 | 0.575 |
| x 0.1, and BatchNorm's parameters x 0.33 | 0.356 | 0.392 | 0.542 | 0.579 | 0.569 |
| At most 0.5 / version of the weight's norm | 0.351 | 0.468 | 0.524 | 0.575 | 0.576 |
| That, and BatchNorm's parameters x 0.33 | 0.394 | 0.476 | 0.543 | 0.576 | 0.564 |

Any smaller step suffices for the CRNN, and costs no byte. The ResNet is harder. With 24 relays a version, the noise hid the differences between 15 runs
(0.42 to 0.51 at version 16), so its replay uses all 200 relays with one step on batches of 4. Below, r is the first step of an upstream weight relative to its size, and a figure is the mean of two successive versions.

| ResNet, seed 101 | Version 8 | 12 | 16 |
|---|---|---|---|
| Unchanged | 0.255 | 0.360 | 0.425 |
| r = 0.25, output layer x 5.7 | 0.361 | 0.438 | 0.459 |
| And separate schedules for upstream and other tensors | 0.378 | 0.468 | 0.472 |
| That with the output layer x 2.8 | 0.347 | 0.449 | 0.475 |
| Or with an upstream target cosine of 0.1 | 0.367 | 0.457 | 0.473 |
| And an upstream momentum of 0.8 | 0.382 | 0.454 | 0.472 |
| r = 0.2, output layer x 11, later vectors x 6 | 0.342 | 0.406 | 0.432 |
| r from 0.03 in the stem to 0.25, momentum 0.8, output layer x 4 | 0.420 | 0.466 | 0.492 |
| r = 0.2, output layer x 4, a schedule for each weight | 0.421 | 0.469 | 0.491 |

**The first design** (fcd89fd1) avoided new state: one schedule, r = 0.21, an upstream momentum of 0.8, a target cosine of 0.2 and the output layer x 4. In complete jobs of seeds 1 to 5, the ResNet had
0.488, 0.481, 0.510, 0.484 and 0.477 at version 20. Seed 1 alternated between 0.48 and 0.53, also with recomputed statistics. Meanwhile its last convolution moved in a straight line: two steps
covered 1.9 times the distance of one. So one schedule was too fast for some layers and too slow for others.

| ResNet, seed 102 | Version 8 | 14 | 20 |
|---|---|---|---|
| The first design | 0.396 (0.418) | 0.461 (0.477) | 0.481 (0.499) |
| r up to 0.42, output layer x 2, target cosine 0.4 | 0.363 (0.424) | 0.442 (0.484) | 0.461 (0.482) |
| r = 0.42, output layer x 2, target cosine 0.4, a schedule for each weight | 0.402 (0.453) | 0.469 (0.504) | 0.510 (0.540) |
| That with the ordinary momentum, output layer x 4 | 0.396 (0.428) | 0.480 (0.497) | 0.511 (0.528) |
| Ordinary momentum, output layer x 1, but steps may grow to 4 times the first | 0.380 (0.447) | 0.477 (0.513) | 0.507 (0.538) |
| Ordinary momentum, target cosine 0.55 | 0.363 (0.448) | 0.456 (0.493) | 0.502 (0.516) |
| Ordinary momentum, half the step for narrow layers, a third for vectors | 0.402 (0.440) | 0.462 (0.470) | 0.484 (0.490) |

**The design in use** (45c861e2) has r = 0.42, a schedule for each weight, and the ordinary momentum and target cosine. Its output gain is 2, because 4 cost a model with a hidden linear layer 0.02 (0.739 for 0.762 with a gain of 1).
That model and four other small tasks (seeds 201 to 207) informed this choice, so they do not count as held out.

Three bounds come from reasoning, not from measurements. An upstream gain never exceeds the ordinary one, or a constant relative step would grow the weights exponentially. A weight's
schedule stays within a factor of 4 of the model's, so that the damping of a converged model still holds. It is stored as that ratio, so a restart and a migrated job need no rule of their own.

## Finding the upstream parameters

Names and positions miss shortcuts and blocks that normalise after the activation, so the roles come from the autograd graph of the model check. That also makes them equal on the native and the PyTorch path.
A branch that this one step skips keeps its ordinary gain.

## Other strategies

Three strided blocks with global average pooling, MNIST, 12 relays:

| Strategy | Statistics | Version 5 | 10 | 30 |
|---|---|---|---|---|
| `fedadam` | Moving average | 0.395 (0.413) | 0.422 (0.477) | 0.723 (0.764) |
| | The round's (kept) | 0.423 | 0.480 | 0.765 |
| `fedavgm` | Moving average | 0.251 (0.291) | 0.367 (0.357) | 0.692 (0.710) |
| | The round's (kept) | 0.297 | 0.361 | 0.703 |
| `fedavg` | Moving average (kept) | 0.180 (0.228) | 0.266 (0.289) | 0.437 (0.424) |
| | The round's | 0.237 | 0.301 | 0.438 |
| `fedmuon` | No roles | 0.588 (0.593) | 0.675 (0.692) | 0.797 (0.800) |
| | Roles (kept) | 0.566 (0.568) | 0.661 (0.667) | 0.779 (0.788) |

`fedavg` is the baseline that must equal plain PyTorch's, and its lag ends by itself. Roles cost `fedmuon` 0.02 here, but raise the CRNN from 0.345 to 0.383 at version 5, and from 0.459 to 0.484 at version 10.

## Results

Complete jobs with 200 relays. The first design's ResNet jobs had the same seeds, and their oscillation prompted the second design.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| CRNN: versions to the target | 8 | 8 | 8 | 8 | 7 |
| ResNet: recall at version 20 | 0.482 (0.498) | 0.507 (0.516) | 0.526 (0.534) | 0.499 (0.516) | 0.503 (0.505) |

**The ResNet misses its goal.** The replay promised 0.03 over the first design, and complete jobs show less. In one replay the model had 0.91 on training clips and 0.48
on test clips, and refitting its output layer on pooled clips gained nothing. So it is limited by generalisation too.

Tasks and seeds that no choice was based on, with ideal links:

| Task | Versions | Before | After |
|---|---|---|---|
| CRNN, MNIST, 12 relays | 4, 8, 12 | 0.741 (0.852), 0.880 (0.937), 0.968 (0.973) | 0.815 (0.851), 0.957 (0.954), 0.973 (0.976) |
| MobileNetV3, synthetic calls, 16 relays | 5, 10, 14 | 0.232 (0.260), 0.496 (0.503), 0.531 (0.538) | 0.293 (0.320), 0.476 (0.489), 0.559 (0.564) |
| `Conv1d` blocks, momentum 0.01, wildlife30, 16 relays, `stale` | 5, 10, 20 | 0.400 (0.444), 0.485 (0.493), 0.492 (0.494) | 0.437 (0.443), 0.459 (0.471), 0.466 (0.462) |
| The same, another seed | 5, 10, 20 | 0.410 (0.408), 0.472 (0.476), 0.489 (0.492) | 0.375 (0.388), 0.439 (0.449), 0.444 (0.453) |

**The `Conv1d` model, which had little lag, ends 0.03 to 0.045 lower.** No single rule causes that. On the second seed, version 20 has 0.455 without the output gain, 0.456 without the weights' gain,
0.426 without the vectors' gain, and 0.446 with one schedule. Central training of the CRNN also fell, from 0.645 and 0.614 to 0.598 and 0.594 at versions 1 and 2 (30 relays).

The small tasks that informed the design, at their last version:

| Task | Version | Before | After |
|---|---|---|---|
| Average pooling, synthetic calls, 20 relays | 30 | 0.618 (0.627) | 0.705 (0.706) |
| Average pooling, MNIST, 3 relays | 40 | 0.788 (0.838) | 0.917 (0.917) |
| Average pooling, MNIST, 40 relays, `burst` | 40 | 0.875 (0.883) | 0.944 (0.948) |
| BatchNorm after pooling and a hidden linear layer, synthetic calls | 30 | 0.785 (0.785) | 0.754 (0.755) |

Over 600 versions of the first of these with 10 relays, the largest decrease was 0.027. On wildlife30 that model learns a late region's species slowly: 0.32 after 20 versions, and 0.00 in release 15c6c52e.
A wider one with small initial weights still has 0.24 for 0.34 in versions 2 to 5.

## Correcting the statistics

I had dismissed candidates 1 and 2 because each gained little alone. Replacing parts of the statistics by pooled ones showed what was missing (ResNet replay, 100 relays a version with one step, seed 101):

| Recomputed | Version 3 | 4 | 5 | 8 |
|---|---|---|---|---|
| Nothing | 0.250 | 0.286 | 0.313 | 0.360 |
| The means | 0.284 | 0.314 | 0.354 | 0.412 |
| The variances | 0.264 | 0.297 | 0.345 | 0.372 |
| Both | 0.290 | 0.313 | 0.359 | 0.410 |
| None, but the means are shifted by the step times each input channel's true mean | 0.278 | 0.317 | 0.358 | 0.412 |
| The same with input means fitted to the running means | 0.276 | 0.315 | 0.357 | 0.419 |
| The same with one input mean for all channels (kept) | 0.274 | 0.306 | 0.355 | 0.413 |

BatchNorm removes the input's mean from the gradient, so nothing limits the step along it. The running means are linear in that mean, so the aggregator can fit it, and no relay sends anything more.
One mean for a layer needs neither groups nor a solver, and a stale contribution needs only a few sums of its base.

With four local steps, that left half of the gap. The local steps move the weights on which the statistics are measured, far so if they are small. And for the first layer, whose input has mean 0, the variance matters.
Mean of versions 2 to 5, seed 101, ideal links. Each row adds to the previous one, and training is the same in all:

| Rule | Strided, small weights, average pooling | The same on wildlife30 | `Conv1d` | CRNN |
|---|---|---|---|---|
| None | 0.251 | 0.172 | 0.351 | 0.360 |
| Shift the means | 0.285 | | 0.369 | 0.373 |
| Measure in the first step only | 0.281 | 0.233 | 0.385 | 0.401 |
| Scale the variances | 0.328 | 0.264 | 0.386 | 0.390 |
| Recomputed on pooled clips | 0.347 | 0.282 | 0.390 | 0.394 |

Scaling a variance by its row's squared norm gave 0.304 and 0.231 for the first two. It assumes independent inputs, but neighbouring positions are correlated, so the kept rule also fits their share.
On statistics from all four steps, every scaling lost. So the three rules work only together. The 256 clips are a guess against noise in tiny fleets. `fedavgm` and `fedadam` were not measured, and keep their rule.

These gained nothing: keeping each row's norm (0.13 for 0.52 at version 8, because the weights then stay small), keeping its sum, momentum after the normalisation, smaller steps, and frozen BatchNorm parameters.

Tasks and seeds that no choice was based on, with all three rules:

| Task | Stored (recomputed) |
|---|---|
| MobileNetV3, synthetic calls, 16 relays; versions 2, 4, 8, 20 | 0.115 (0.123), 0.238 (0.253), 0.363 (0.381), 0.581 (0.598) |
| Six plain blocks, wildlife30, 24 relays; the same versions | 0.303 (0.326), 0.412 (0.417), 0.461 (0.469), 0.501 (0.502) |
| Three narrow blocks, MNIST, 12 relays; the same versions | 0.463 (0.485), 0.624 (0.614), 0.745 (0.764), 0.912 (0.915) |
| ResNet, a complete job of seed 1; versions 2 to 5 | 0.182 (0.208), 0.272 (0.303), 0.272 (0.366), 0.355 (0.392) |
| The same with the aggregator's correction undone | 0.139, 0.235, 0.291, 0.322 |

**The ResNet keeps two thirds of that gap.** At version 4 its later layers' means are within 0.05 standard deviations and its variances within 13%, which is too much after global average pooling.
The correction ignores how the step changes a layer's input. A BatchNorm after the activation is not corrected at all: such a model has 0.308 (0.362).

Complete CRNN jobs of seeds 1 to 3 reach the target at versions 8, 7 and 8. The ResNet's of seed 1 has 0.491 at version 20, where it had 0.482.

## The ResNet's goal

Statistics cannot close that gap, and an IID partition gave the same recall. But the mean of the last four versions had 0.02 to 0.03 more than the last, and 0.556 under large constant steps. So I tried larger steps with averaging.
Replays, mean of versions 19 and 20:

| Steps | Seed 101 | 102 |
|---|---|---|
| Unchanged | 0.479 | 0.486 |
| Upstream weights x 2 | 0.496 | |
| That with 6 times the weight decay | 0.520 | |
| Other tensors x 2 | 0.478 | |
| Upstream weights x 2, and the version is 0.3 of the iterate and 0.7 of its running average, as in schedule-free SGD | | 0.531 |
| That with a target cosine of 0.1 | 0.536 | 0.544 |
| Upstream weights take 0.7 of the step at once and 1.6 of it over about five versions; target cosine 0.2 | 0.498 | 0.532 |

The schedule-free variant with a cosine of 0.1 then ran on seed 1, with the lab's full rounds and ideal links. **It met the goal at version 18**, and had 0.549 at version 20, where a complete job with the present steps had 0.482 (0.498).
But it brings the lag back: 0.292 (0.352) at version 4, and 0.411 (0.451) at version 8. Two deep models that it was not tuned to show the same trade:

| Model | Steps | Version 2 | 4 | 8 | Mean of 19 and 20 |
|---|---|---|---|---|---|
| MobileNetV3, synthetic calls | Present | 0.115 | 0.238 | 0.363 | 0.563 |
| | Schedule-free | 0.071 | 0.121 | 0.339 | 0.587 |
| Six plain blocks, wildlife30 | Present | 0.303 | 0.412 | 0.461 | 0.509 |
| | Schedule-free | 0.164 | 0.357 | 0.498 | 0.524 |

On six shallow models it was no better overall: at the last version it changed recall by -0.018, -0.017, -0.016, +0.007, +0.010 and +0.021, and the CRNN's versions 2 to 5 lost 0.04. It also needs another copy of the parameters in each handoff,
and delays the protection of a converged model, which starts at a divisor of 3. So the steps are unchanged, and **the ResNet still misses its goal**. The next thing to try is that variant with today's first steps, doubled over several versions. These candidates were throwaway prototypes outside the source.
