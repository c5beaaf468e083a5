# What the executor left to PyTorch, and what a whole job adds

## Problem

Users' jobs should be twice as fast as the pool, and never slower. Models of standard layers took rounds at 2 to 4 times its rate, but a custom autograd function at 0.8.
About 25 models were timed to find the worst gaps. Four more were held out until the end.

A round's figures are CPU time on one vCPU of a shared AMD EPYC at a load of 50 to 160. Rounds alternate with the pool's in one process, and a figure is the median of 5 or 9 blocks.
Before and after are separate processes, so differences below 15% are noise.

## Changes

| Change | Model, at 32x32 | Times the pool, before | After |
|---|---|---|---|
| A custom function's `backward` is recorded | ResNet-8 with its own Swish | 0.75 | 2.26 |
| A write through a view gives its base a new value | CRNN after `x[:, :, :2] = 0` | 1.39 | 3.05 |
| A pointwise operator without a kernel reads the executor's memory, in its layout | CNN with a straight-through quantiser; with softplus | 1.03; 1.26 | 1.56; 1.64 |
| That, and PReLU and reflected padding from existing kernels, not timed apart | CNN with both | 0.84 | 2.15 |
| Kernels for division and `sqrt`, timed with the change of layout | ConvNeXt with its own LayerNorm | 1.62 | 1.98 |
| `var` and `std` from existing kernels | Time-delay network | 1.45 | 2.11 |
| Native transpositions at the border of PyTorch, in one process | Halves without a fixed graph | | 1.02 to 1.10 times as fast |

The largest gap was no kernel's. With large clips the check [rejected the kernels](bugs/bias-noise-rejects-kernels.md) of two ordinary models.

**Custom functions.** The profile function that watches a recording also sees `Function.apply` return, with its arguments. Replacing `apply` was rejected, because users keep the bound method, and other threads would see a patch.
After the pass, each context's `backward` runs under the same observers. Saved outputs come back through `detach`, so they need no search by address, which was written first and then removed.
Such a plan need not be linear in its gradient. It therefore gets the gradient of the mean loss, and the start-up checks treat it as code without a fixed graph.

**Slices.** The view's offset and strides are converted to indices of its base, so the executor keeps its own layout. If an axis spans several of the base's, the result has PyTorch's.
Running `as_strided_scatter` in PyTorch for that case gave results that differed from autograd's in a test, and was dropped.

**Division** is not a product with a reciprocal, because `floor(x / scale)` would then differ at exact multiples.

## Not built

| Idea | Reason |
|---|---|
| Kernels after a layer without a fixed graph, such as masking by Python integers | That front's round is at 1.3 times the pool at 32x32, and 2.3 or more at 64x128. The layer may return any shape, so it would be another path with its own fallback. |
| Standing workers for models with their own classes | Four jobs of one model took 24.8 and 26.3 s as `torch.nn` layers, and 24.7 and 34.5 s inside a custom class, on 5 vCPUs. The load reached 156 in the last run. That does not show a gain. |
| Less Python around a step | It is about 12 us a clip, and no line has more than 3% of a round. `take`, `from_numpy` and the like save under 1 us a call. |
| A fused LSTM cell | Its products are 40% of the round and near the roofline. Rounds are at 1.3 times the pool at 32x32, and 0.9 at 64x128. |
| Huge pages during the checks | ViT-base: 15.0 and 15.1 s without, 15.4 and 14.3 s with. |

A perceptron is at 0.9 times the pool, or 0.5 with 400,000 weights in its front. Each sensor must read, differentiate and update its own copy for 8 clips.
A CRNN with an assertion on values after each block is at 0.9 to 1.15 at 32x32.

## Whole jobs

The built-in model's round takes 31 us a clip, but its job on 5 vCPUs 83 to 100. So about 60 us a clip go to the 312 nodes, or 160 with a payload of 1.3 MB, and 7 to 11 s to imports, checks, forks, verification and the report.
In a job of a frozen MobileNetV3 the workers had 9 of 62 CPU-s. No change to a round can bring such a job, or one whose pool needs less than about 400 us a clip, to twice the pool's rate.

The four held-out models had these steady ratios at 32x32, in two runs: 2.11 and 1.83 (DenseNet), 1.44 and 1.49 (5x5 convolutions), 1.29 and 1.11 (MLP-Mixer), 0.83 and 0.91 (time-delay network).
The last prompted the kernels for `std`, and then had 1.33 and 1.37. docs/reference/learning.md has the other figures.

| 8 versions of the built-in model, one run each | Steady us a clip | Against plain | With start-up and verification |
|---|---|---|---|
| Plain | 83 | | |
| Mixup | 130 | 0.64 | 0.65 |
| Masking | 141 | 0.59 | 0.57 |
| SCAFFOLD | 156 | 0.53 | 0.63 |

The target of 0.7 is still missed. In a round with mixup the kernels have 47%, the user's code 20%, and hundreds of lines the rest.

## Start-up

A recording now multiplies two rows, on one stand-in that all weights share, and the checks make two fewer copies of the weights. A third saved copy [was a bug](bugs/check-overwrites-initial-statistics.md).
The gain is within the noise. DINOv2-small takes 6.2 to 8.6 s, against limits of 10.2 to 11.9. ViT-base takes 15 to 16 s against 11, much of it in first touches of memory, and its trial round 9 s more.

## Random models

2,693 random models with random recipes were compared with PyTorch in float64: 2,614 were equal on kernels, and 60 in PyTorch. PyTorch itself cannot train 15.
Four differ by more than the comparison allows, exactly as at 132b8555. One of them diverges; the others differ by 1.5% to 5% in one tensor, and their seeds were not kept. [A larger campaign](bugs/differences-from-pytorch.md#each-difference-traced) traced every such difference.
