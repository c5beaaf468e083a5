# The pool baseline and the built-in scenarios

## Problem

Every benchmark read its scenarios, recordings and baseline from a directory beside the repository,
so a bare clone could run none. There were also two pools: that one, fixed to the reference model,
and a second in `model_benchmark.py`.

## Decision

`benchmarks/scenarios/` has the same settings on synthetic calls, with 570 training and 146 test
clips a class (17,100 and 4,380, against the recordings' 17,090 and 4,375). With `data.path` set, each
of the 46 jobs in the seven files loads equal to its original, except for the unused `data.synthetic`.
Seed 1 of `lab.toml` reaches 0.54 at version 4 on them. The task is easier than the recordings, so
target versions and jobs per hour do not carry over between the two.

`pool_baseline.py` is the one pool. It takes the model, partition and batch shape from a scenario.

## Is it as fast as the external pool?

| Method | This pool, clips/s | External pool, clips/s |
|---|---|---|
| Wall time, 2 workers, 3 alternating runs, machine overloaded | 4,931, 4,065, 2,521 | 5,261, 3,854, 3,871 |
| Thread CPU time, 25 alternating tasks in one process: median (range) | 2,006 (1,409 to 2,901) | 2,010 (1,556 to 3,059) |

The first row shows only the machine's load. The second shows no difference in the workers' cost. The two
were not compared on an idle machine.

## Tuning it for users' models

The pool pickled the weights for each task, trained only a sweep's first job, and ignored augmentation and recipes.

| Change | Reason |
|---|---|
| Weights and each worker's sum in shared memory | No pickle of the model. A large sum is reduced by all workers. |
| One task for each relay, of two jobs at once | 200 relays on 32 workers take 7 turns for 6.25 turns of work, and 400 take 13 for 12.5. |
| Three memory layouts are timed, and the fastest is used | Channels-last weights won some of the trials, and channels-last inputs alone the others. |
| Fused optimisers that are built once; frozen tensors are not copied | Less Python for each relay |
| The augmentation gets the merged batch | One call instead of ten, which favours the pool. |

Clips a second of one job with 12 relays, on three cores of an overloaded machine, in two alternating runs. The changes were not timed separately.
Three workers and small models show little of the first two, which were not timed on 32 cores.

| Model | Before | After |
|---|---|---|
| ResNet-8 | 2,104; 2,287 | 2,254; 2,317 |
| MobileNetV3 | 2,589; 2,924 | 3,172; 2,855 |
| CRNN | 6,807; 6,439 | 7,759; 7,098 |

A first comparison showed up to twice the rate. Tests had shared the cores with the earlier pool's runs.

The pool refuses an algorithm with state or a gradient's correction, and takes `steps_per_round` steps also with local epochs.
