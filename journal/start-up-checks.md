# Checking a model once, and cheaply

## Problem

Every task built the learner, and with it ran all checks: a sweep's check task, the job, and before each of them a disposable child.
One build took 4.5 s of CPU time for ResNet-8, 17 s for EfficientNet-B0, 32 s for DINOv2-small and 74 s for ViT-base. Nothing was printed meanwhile.

## What may be shared

A sweep's job must equal the same job alone. So a result that changes a job's numbers cannot come from whichever seed was checked first.

| Checks | Result | Key |
|---|---|---|
| Hidden state, precision, and interleaved steps in PyTorch | Only a refusal | The user's files, `[model]`, the batch sizes, and the names, types and shapes of modules and tensors |
| Constant tensors, FLOPs, roles, the comparison with the kernels, and whether the front can be cached | The job's division and times | The same, with the seed, the initial weights and the sampled clips |

The entries are files in the command's cache directory, which is deleted at its end. So no key needs to cover installed packages.

A process that skips the checks must have the same hidden state as one that ran them, because a pass that fills a cache runs in PyTorch and rounds differently.

| Option | Decision |
|---|---|
| Run the checks in a forked child | Not built. A model that waits for its own thread would hang. |
| Run every batch size once in every process | Not built. It costs a whole step, which few models need. |
| **Store nothing if the checks have changed any attribute or global variable** | Chosen. Such a model is checked in each task, as before. |

Every process also makes one seeded training pass first, so a library's cache of random values, which no search sees, has the same ones.
There is no lock: tasks that start together all check. Waiting would save CPU time but no wall time, and the watchdog would have to allow for it.

## Each change's gain

These are the differences of the affected functions' CPU seconds, between profiles of single builds on a busy machine.

| Change | Gain |
|---|---|
| No full garbage collection during the build, and one variable for all empty tables of hooks in a snapshot | 2.6 of EfficientNet's 12.8 |
| FLOPs from one step, not 8, unless the pass reads a value or draws from a Python generator | 2.1 for EfficientNet, and 2.3 for DINOv2 |
| No `autograd.backward` with a gradient, which imports SymPy | 2.5, in an environment without bytecode |
| At most 10 GFLOP in a checked step | 5.4 for DINOv2 |
| The search for state uses 4 clips, copies no result of its consecutive steps, and reuses the interleaved steps | 1.7 for EfficientNet, and 7.4 for DINOv2 |
| With a fixed graph in both halves, no interleaved steps in PyTorch, and no backward pass in the search | 1.7 for EfficientNet, and 2.9 for DINOv2 |
| The search reads an object that layers share once, and skips their empty tables of hooks | About 0.3 for EfficientNet |
| No disposable child if the code imports a library, and an early end of it if the model has its own layers | One import and one build in each task. Importing `transformers` took up to 9. |

The search still enters the instances of installed classes. Judging them by results alone would miss a library's counter that first acts at step 1,000, and the walk no longer shows in a profile.

## Result

CPU seconds of `split_user_model` on one core of a busy machine, in single runs at 32x32 with 10 sensors of 8 clips. They include the factory's calls, but no import.
A step is PyTorch's forward and backward pass on 80 clips.

| Model | Three steps and 3 s | First task | Another seed | The same seed, without checks |
|---|---|---|---|---|
| ResNet-8 | 3.5 | 1.1 | 0.5 | 0.1 |
| MobileNetV3 | 3.5 | 2.0 | 1.3 | 0.4 |
| CRNN | 3.1 | 0.6 | 0.5 | 0.1 |
| Frozen MobileNetV3 | 3.1 | 1.4 | 0.9 | 0.2 |
| timm ResNet-18 | 3.8 | 3.1 | 2.0 | 0.6 |
| timm MobileNetV3-small | 3.7 | 2.7 | 2.0 | 0.8 |
| timm EfficientNet-B0 | 5.2 | 5.2 | 3.9 | 1.1 |
| DINOv2-small at 56x56 | 11.1 | 8.6 | 6.3 | 2.2 |
| The same, frozen | 5.8 | 6.9 | 4.7 | 1.1 |
| ViT-base | 12.7 | 18.1 | 9.8 | 2.8 |

The last two miss the limit. With 5 or 17 tokens a clip, their time goes to copies and comparisons of the weights, which fewer clips do not shorten.
The trial round adds the checksums' coefficients, once for each process tree: 1.4 s for 22 million trained values, and 6 s for 86 million.
