# One executor for users' models: loops over tiles

## Problem

A sweep of a ResNet-8, a MobileNetV3 and a CRNN ran at 0.98 times a plain PyTorch pool, and the target is 2. Three general paths existed: a stage for each
layer, an interpreter of syntax trees that joined those stages ([static-graphs.md](static-graphs.md)), and the interception of calls
([operator-substitution.md](operator-substitution.md)). Each layer read and wrote the whole batch, which is 5 MB for one tensor of ResNet-8, and the code of libraries such as timm was outside the interpreter's subset.

All figures are CPU time on one vCPU of a shared AMD EPYC (AVX-512) at a load average of 60 to 140. Variants alternate in one process, and a figure is a median.
Runs a minute apart differ by 20%, so only a row can be compared. A step is the forward and backward passes of ten fronts of 8 clips and a back of 80. The pool's is one pass of the unsplit model.

## Compiled at run time, or at installation

A prototype generated C++ with constant shapes for each model. The alternative is kernels for general shapes, driven by a plan. Its first version, in us a clip:

| Model | Pool | Generated code | General kernels |
|---|---|---|---|
| ResNet-8, 32x32 | 1,322 | 523 | 606 |
| MobileNetV3, 32x32 | 707 | 200 | 214 |
| CRNN, 32x32 | 344 | 166 | 110 |
| ResNet-8, 64x128 | 1,960 | 813 | 879 |
| MobileNetV3, 64x128 | 1,554 | 433 | 479 |
| CRNN, 64x128 | 2,576 | 866 | 953 |

Generated code was 7% to 16% faster, except where it left the GRU in PyTorch. It took 2.5 to 10 s to compile a model, needs a compiler on every machine of a job, and accepted only multiples of 8 channels.
General kernels were chosen. A plan takes 0.05 to 0.35 s for each batch size, and nothing has to record which executor a job used.

## Where the graph comes from

| Option | Verdict |
|---|---|
| `torch.fx.symbolic_trace` | It omitted `no_grad` and updates of weights, and cannot follow a half that is cut at a submodule's name. |
| `make_fx`, `torch.export` | Not timed again. They import SymPy and TorchDynamo, which earlier took 1 s and more, and neither sees a clock or `random`. |
| A `TorchDispatchMode` on real tensors (chosen) | It is what `make_fx` is built on. Operators arrive with canonical arguments, and with schemas that declare mutation. |

A recording is a proof if the pass is a function of its shapes. Three observers check that. A `TorchFunctionMode` rejects what reads values without an operator, such as `numpy()`.
A profile function rejects built-in functions outside a list of pure modules. The guard's snapshot rejects changed state. Weights are replaced by a constant, so no outcome depends on a session.
Every batch size is recorded separately, since a sample of sizes proves nothing about `if len(x) == 7`. The comparison with autograd remains the last check.

What the first version got wrong, each time by letting one process decide differently from another, or by missing a branch:

- A signal handler or a finalizer that ran during the recording counted as the layer's code.
- A lack of memory selected the fallback.
- A clock behind `os.getenv` was in no executed call. A layer that names a clock, or reads the environment, now has no plan.
- `cProfile` is a profile function that cannot be restored with `sys.setprofile`.

The price: a model with classes of its own needs its code in the workers, so it no longer shares a sweep's standing workers.

## The design

- Values are strided views of buffers, and a gradient has its buffer's layout. So views cost nothing, and GRU, LSTM, LayerNorm and attention needed no kernel of their own.
- An instruction can be tiled if each operand is divided evenly or shared. No batch axis is tracked, so a time-major layout is merely run as one tile.
- Pixels are grouped by the taps that meet the image. One product through tables of offsets is then all three passes of any convolution, with no padding. It replaced a frame of zeros and a NumPy stage for small images.
- A value that crosses a barrier is recomputed if a cost model finds that cheaper than storing it. That covers BatchNorm's output and a first convolution.

A step's time without one feature, over that with all:

| Model | One tile | No recomputation | No Winograd | No prefetching |
|---|---|---|---|---|
| ResNet-8, 32x32; 64x128 | 1.50; 1.60 | 1.09; 1.00 | 1.43; 1.43 | 1.05; 1.06 |
| MobileNetV3 | 1.21; 1.43 | 1.17; 1.24 | 1.00; 1.01 | 1.04; 1.10 |
| CRNN | 1.23; 1.72 | 1.28; 1.12 | 1.39; 1.32 | 1.06; 1.05 |

## Roofline

A vCPU of this machine sustained 5.4 to 6.8 vector multiplications a nanosecond in a loop of nothing else. ResNet-8 needs about 1.0 million vector operations a clip in its convolutions, which is 150 to 190 us.
They took about 330: 3.2 a nanosecond in strided layers, 4.3 in Winograd's products, and a transform of 144 operations took 87 ns. Elementwise passes are a quarter of the step.
A ViT's matrix products run at 3.2 too, so for such models the ratio to the pool is that of two matrix libraries. With MKL on Intel it should be nearer to 1 than here.

## Later changes

| Change | Gain |
|---|---|
| A cost model for the tile, in place of one limit on its largest buffer | Two LSTM layers: from 0.80 to 1.16 times the pool. Their tiles had one row. The model's first version stopped penalising a tile beyond the L3 cache, and so chose whole batches. |
| Dropout's masks from a vectorised copy of PyTorch's generator, which takes 5.7 ns a value, and a kernel for attention's softmax | A small transformer: from 1.43 to 2.74 times the pool |
| Winograd's F(2x2, 5x5), on the same patches | 1.38 for three 5x5 layers |
| Adjacent outputs as one pixel below 16 output channels, and a linear layer's gradient in its weight's layout | Together, from 1.45 to 1.78 times the pool for a first layer of 8 channels before 2 million weights. They were not timed apart. |
| Huge pages for the activations and the tiles | ResNet-8 1.17, CRNN at 64x128 1.12, MobileNetV3 1.06, ResNet-18 1.03. With a stage for each layer they had gained nothing. |
| A large pointwise convolution as a linear layer, which transposes its weight once | timm's MobileNetV3 1.09, EfficientNet-B0 1.04 |
| Convolutions recorded on two clips, with oneDNN | EfficientNet-B0's plan: from 2 s to 0.34 s |
| Each tensor quantised by itself, natively, instead of through a float64 vector | From 27 to 4.6 ms a round for 11 million values, with the same words |

No gain, each within 4%: groups of 8 Winograd patches, patches stored contiguously (kept, because its strides are constants), longer bursts of prefetches, elementwise results in the memory of their input (1% to 3%), and halving or doubling any constant of the cost model.

## Code without a fixed graph

In PyTorch's default layout such a half ran at 0.75 times the pool. Its submodules that do have a graph now run their plans inside an autograd function. Each boundary costs a transposition in each direction.

| Model | Times the pool's step |
|---|---|
| ResNet-8 with a block that is skipped at random | 1.41 |
| MobileNetV3 with an assertion after each block | 1.36 |
| ResNet-8 with a custom autograd function as its activation | 0.82 |

The last misses the target of 1. Recording the function's `backward` too would make it static, but its inputs are visible only through the profile function. That and writes through views were [built later](executor-coverage.md).
A probe operator that tested for checkpointing was counted by the checkpoint itself, so the test uses a private function of PyTorch. A release without that runs such halves wholly in PyTorch.

## Accuracy

The error of the whole gradient against float64, relative to its norm, on five batches of 80 real clips:

| Model | Median, ours | Median, PyTorch's float32 | Largest, ours | Largest, PyTorch's |
|---|---|---|---|---|
| ResNet-8 | 1.0e-3 | 2.0e-4 | 1.6e-3 | 1.3e-3 |
| MobileNetV3 | 2.8e-6 | 2.2e-5 | 1.7e-5 | 1.1e-4 |
| CRNN | 1.3e-6 | 6.2e-5 | 8.3e-5 | 9.3e-5 |
| Three 5x5 layers | 4.9e-6 | 3.5e-5 | 2.5e-3 | 2.2e-3 |
| ResNet-18 | 1.8e-6 | 4.6e-5 | 1.4e-2 | 1.4e-2 |

The large errors are ties: a value crosses a ReLU's threshold. One Winograd convolution has an error of 9e-7, against 1.5e-7 for a direct one, so ResNet-8 crosses more of them than PyTorch does.
The points 0, ±5/8 and ±3/2 would halve that, but constant patches would then lose their exactly equal outputs. They were not adopted.

That was later tested on ResNet-8, with ten other seeds and batches. The model also returned its 5.9 million ReLU outputs, and float64 was then run with those masks.

| | Values across a threshold, in all ten | Error without one | Error with one or two | Error with the same masks |
|---|---|---|---|---|
| The executor | 5 | 3e-6 to 5e-6 | 1.4e-4 to 1.4e-3 | 3e-6 to 5e-6 |
| PyTorch's float32 | 4 | 6e-5 to 2.2e-4 | 1.4e-4 to 3.9e-4 | 5e-5 to 2.2e-4 |

So the median of 1e-3 was one or two values of 5.9 million, and "more ties than PyTorch" was not confirmed. Apart from ties the executor is about 20 times as exact. `test_gradient_accuracy.py` keeps that.

Ties also made the check reject the kernels for 1 of 5 seeds of a VGG and 2 of 4 of MobileNetV2, which then trained in PyTorch. One pair of perturbations had missed the tie in the first. In the second, PyTorch's own
gradients moved by more than the limit of 3%. With up to three pairs, and a limit of 20% for gradients, none of 71 seeds of five models was rejected.
That also [hid small defects](bugs/tie-samples.md), so such an error must now vanish at a perturbed step.

2,500 random graphs, under random tiles and recomputation and in memory full of NaN, equal autograd in float64.

## Whole jobs

One run each on 4 vCPUs, with the fleet of `lab.toml`. The rate is that of versions 2 and 3, and the pool trained 32 relays directly afterwards. The transformer, the LSTM and MobileNetV3 each prompted one change above.
Nothing was tuned to the others.

| Model | Clips a second | Times the pool | With start-up and verification, for 3 versions |
|---|---|---|---|
| VGG-like, 32x32 | 4,122 | 2.52 | 1.96 |
| Transformer, 64x128 | 4,816 | 2.22 | 1.68 |
| Transformer, 32x32 | 18,280 | 1.56 | 0.73 |
| Conv1d, 64x128 | 9,745 | 1.56 | 0.98 |
| timm's MobileNetV3, 32x32 (version 2 alone, before huge pages) | 5,676 | 1.38 | 0.63 for 2 versions |
| Conv1d, 32x32 | 24,444 | 1.09 | 0.46 |
| Two LSTM layers, 32x32 | 9,267 | 1.02 | 0.62 |

The target of 2 is missed wherever the pool needs less than about 1 ms a clip, and by a model with a large payload. Outside the kernels a job costs about 90 us a clip, where the pool's whole Conv1d step takes 178.
The LSTM's products alone take 225 us a clip at 3.6 multiplications a nanosecond, and oneDNN's fused cell is nearly as fast. With timm's MobileNetV3 the kernels were a quarter of the job's CPU time, and Linux 29%.

The sweep of the three models, with and without masking, cut to one seed and 3 versions, from a cold start on 4 vCPUs. Other work on hosts, checks and plug-ins is in the new figures too.

| Commit, in the order of the runs | Wall time, s | CPU time, s |
|---|---|---|
| 74118cd6, before huge pages | 139 | 523 |
| 15c6c52e | 355 | 1,012 |
| 1217c3c7 | 127 | 480 |
| 15c6c52e | 257 | 985 |
| 1217c3c7 | 129 | 492 |

Both runs of 1217c3c7 had the same digests. The ratio of 2.0 leaves no margin: with 6 versions start-up weighs less, and on 32 cores idle time weighs more. Neither was measured.
