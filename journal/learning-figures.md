# Past figures of learning and of other models' speed

These tables stood in the manual. They were measured between releases 8374605 and the one with format 5, on several commits, so the manual now gives only the scripts.

## Speed of other models

A job's rate over that of the [pool](../docs/performance.md#workloads-and-method), with the fleet of `lab.toml`. These figures are from 5 vCPUs (AMD EPYC, AVX-512) of a heavily loaded machine,
and runs differ by 15%. The steady rate omits version 1. The whole rate includes start-up, verification and the report. [Performance](../docs/performance.md#the-sweeps) has a sweep on 32 vCPUs.

| Case | 32x32, 5 versions, two runs: steady | Whole | 64x128, 3 versions, one run: steady | Whole |
|---|---|---|---|---|
| `dense`, a small DenseNet | 2.11, 1.83 | 1.37, 1.20 | 2.02 | 1.59 |
| `tagging`, 5x5 convolutions | 1.44, 1.49 | 0.94, 1.06 | | |
| `mixer`, an MLP-Mixer | 1.29, 1.11 | 0.67, 0.61 | 1.75 | 1.34 |
| `time-delay`, one-dimensional convolutions | 1.33, 1.37 | 0.76, 0.76 | 1.49 | 1.06 |

    python benchmarks/model_benchmark.py benchmarks/scenarios/lab.toml --cases dense mixer --versions 3 --shape 64 128

The executor was tuned to none of these but `time-delay`. A round alone, in one process, runs at 2 to 4 times the pool's rate for most convolutional networks and transformers,
and at 0.5 to 1.3 times for a perceptron or an LSTM. The fleet adds 60 us a clip or more, which grows with the payload, and a job about 10 s. So small models and short jobs gain least, or lose.

Give your halves a [fixed graph](../docs/reference/learning.md#models) where you can, above all the front, whose code otherwise runs once for each sensor: without one, rounds at 32x32 run at 0.9 to 1.4 times the pool's rate.
Mask clips with a tensor or in [`augment_batch`](../docs/reference/extending.md#algorithms), not with Python integers in a layer. The built-in model with mixup, masking or SCAFFOLD keeps 53% to 64% of its steady rate (one run each).
With a large model, memory is the limit: a job of ResNet-18 on 32 vCPUs needed 26 GiB in release 8374605.

## Learning speed and accuracy

These runs use [wildlife30](../docs/performance.md#workloads-and-method) and ideal links, on which 10% of the contributions are one version stale.

On the 8 settings of `sweep.toml`, the default strategy needs a median of 4 versions (4 to 5, 16 seeds) until macro
recall is 0.54 twice in succession. The worst species' recall is then 0.03, so set `stop.min_class_recall` if every
species matters. A species without validation clips can meet no floor, so it must be in `stop.exempt_classes`.

    python benchmarks/strategy_search.py benchmarks/scenarios/sweep.toml \
        --set data.path=wildlife30.npz --variant "" --seeds $(seq 21 36)

When 3 of 15 relays first connect after 90 versions, the four species that only they record have this mean recall
(3 seeds):

| Versions since they connected | 5 | 10 | 20 |
|---|---|---|---|
| `adaptive` | 0.89 | 0.91 | 0.94 |
| `adaptive`, with `--outage-versions 1000` | 0.78 | 0.91 | 0.94 |
| `fedavg` | 0.47 | 0.80 | 0.88 |

    python benchmarks/strategy_late_region.py --set data.path=wildlife30.npz \
        --variant "" --variant strategy.optimizer=fedavg

In versions 30 to 2,000, macro recall fell at most this far below the median of the previous 20 versions (one or two seeds each). With `regional` arrivals,
20% to 90% of the relays are absent for up to 60 versions at a time.

| Data | `model.conv_channels`, `hidden_units` | Relays | `--arrivals` | Largest decrease |
|---|---|---|---|---|
| wildlife30 | default | 10 | `regional` | 0.009 |
| wildlife30 | default | 20 | `burst` | 0.013 |
| wildlife30 | [8, 16, 32], [64] | 20 | `regional` | 0.012 |
| MNIST, 3 digits a relay | [8, 16], [32] | 10 | `regional` | 0.001 |
| Synthetic calls | [8, 16, 16] | 10 | `fresh` | 0.020 |
| Synthetic calls | [8, 16, 16] | 10 | `regional` | 0.029 |

    python benchmarks/strategy_stability.py --set data.path=wildlife30.npz --arrivals regional --seeds 41

`python benchmarks/strategy_suite.py --data DIRECTORY` compares the default with seven fixed schedules on 12 tasks.
The server sees only training data. Where a job runs long after its model fits the training set, a faster
decay such as `strategy.decay_versions = 2` can end about 0.01 higher.

Two models with BatchNorm ran as complete jobs of `lab.toml` with `links.sensor_kbit_s = 400` (medians of seeds 1 to 5). A CRNN reaches the target at version 8.
A ResNet-8 does not by version 20, where it has 0.50, and 0.52 with statistics recomputed on pooled clips. In its first versions, a model with global average pooling can lose
0.1 to that [lag](../docs/reference/learning.md#running-statistics). To measure your model's:

    python benchmarks/statistics_lag.py SCENARIO.toml --set model.factory=model.py:create_model

SplitFed V1 against the MNIST row of Flower's NIID-Bench FedAvg baseline: accuracy after 50 rounds,
one seed. Here every client takes 938 steps a round and has the same weight; the baseline's clients
take 10 epochs of their own data, which differs in size with 3 labels.

    python benchmarks/mnist_table.py mnist.npz --partition iid

| Partition | Measured | Published |
|---|---|---|
| `iid` | 99.12% | 99.09% |
| `3-labels` | 98.17% | 97.86% |
