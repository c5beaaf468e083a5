# One job of a user's model on 32 cores

## Problem

Whole jobs should run at twice the pool's rate. Earlier figures came from 5 busy vCPUs, where CPU time is the limit, and gave 0.6 to 1.6.
On 32 idle vCPUs (AMD EPYC with AVX2) the limit is another one. These are single runs of 6 versions at 32x32, before the changes below:

| Case | Until the model is checked, s | Version 1, s | Each later version, s | After the last, s | CPU-s | The pool's version, s | Whole job against the pool |
|---|---|---|---|---|---|---|---|
| Built-in model | 1.3 | 2.1 | 0.77 | 3.2 | 89 | | |
| Perceptron | 2.9 | 1.4 | 0.85 | 4.0 | 73 | 0.06 | 0.03 |
| Frozen MobileNetV3 | 5.3 | 1.7 | 0.83 | 4.6 | 76 | 1.07 | 0.41 |
| MLP-Mixer | 3.2 | 2.0 | 1.24 | 4.4 | 154 | 0.94 | 0.36 |
| Time-delay network | 3.7 | 2.2 | 1.50 | 5.1 | 180 | 1.40 | 0.46 |
| LSTM | 4.3 | 2.2 | 1.71 | 3.6 | 216 | 0.87 | 0.28 |

**A version takes about 0.75 s even if training is free,** and training adds to that, because the clock waits for the rounds before any upload. The cores were 15% to 36% busy.
A trace of the perceptron's job on four cores had 336 slots a version. The slowest host of each slot added up to 0.43 CPU-s, the coordinator to 0.14, and its time between slots, mostly the version's syncs, to 0.12 s.
With the run directory in memory, the built-in model's version took 0.72 s instead of 0.92.

So one job can reach twice the pool only if the pool needs well over 1.5 s a version, however fast the kernels are. A sweep hides that latency behind its other jobs.
The same floor hides most of a plug-in's cost: mixup, masking and SCAFFOLD kept 0.85, 0.95 and 0.72 of the steady rate, where CPU time alone gives 0.53 to 0.64.

## The start and the end

| Change | Gain | Kept |
|---|---|---|
| No garbage collection in the fork server | Importing PyTorch: 1.75 and 1.97 CPU-s before, 1.29 and 1.37 after | Yes |
| The launcher imports the checker during the last job | 0.1 s between the verdict and the report | Yes |
| `MADV_COLLAPSE` of the heap before the hosts are forked (6e24dc2e, removed in 83aa483a) | A fork and an exit take 12 ms instead of 33, and a job on four cores 4 CPU-s less. The collapse takes 0.4 to 0.6 s. On 32 cores, jobs of the Mixer took 12.4, 9.9 and 11.8 s against 14.3, 11.1 and 10.3, and the built-in model's 8.5, 7.3 and 7.8 against 7.5, 6.4 and 7.2. | No |
| The data load in a thread during PyTorch's import (399d0628, removed in 886daa6a) | Both took 1.17 to 1.26 s against 1.18 to 1.35, and with 700 MB 1.90 to 2.09 against 2.09 to 2.21. | No |
| Checksum coefficients without a copy | ViT-base: a peak of 6.4 GB instead of 7.7, and 6.8 CPU-s after the checks instead of 9.5 | Yes |
| The checks perturb, copy and compare a large model's tensors in threads | Those parts have 2.6 of ViT-base's 15 CPU-s. No cores were idle to measure the wall time. | Yes |

What remains of the start is PyTorch's import (1.3 s), those of the launcher and the fork server (0.8), the data (0.2, or 2 for 700 MB), the contacts (0.2) and the checks (0.4 to 1.6, mostly five to seven recordings).
The end is the drain, the exits, the summary, the verification (0.4 to 0.7) and the report (about 2), one after the other.
ViT-base's checks still take 15 to 16 CPU-s against a limit of 11. A third of that is the first touch of 4.8 GB.

## Rounds

Cycle counts of each native call showed products at 0.45 to 0.6 cycles a vector, which is the roofline, and with half of a round's time. Python has 10% to 20%.
The figures are the old CPU time over the new, with two processes taking turns of 50 ms on one core.

| Change | Gain |
|---|---|
| Four vectors of an exponential take turns | Alone in a loop: sigmoid 1.2, GELU 1.1 (AVX2: 1.2) |
| That, products of 96 columns as 3 + 3 vectors, long rows in the gradient of average pooling, and a native sampler, not timed apart | 5x5 convolutions 1.09, perceptron 1.09; Mixer, time-delay network, DenseNet and a frozen front 1.02 |
| Also sigmoid and tanh stored, with their slopes from their results, and GELU stored | LSTM 1.15; Mixer 1.05, and 1.06 at 64x128; CRNN 1.01 |

Storing changes some tiles, and so the order of sums: the digests of the CRNN and of the Mixer at 64x128 changed. The others did not.

Two guesses were wrong. A transposition without masks was no faster, because its time in a model is cache misses.
Visiting an exponential's rows before its columns, to lengthen the inner loop, made the LSTM's round slower.

## Result

docs/reference/learning.md has the ratios. Its separable network and its SqueezeNet were written after these changes, and never profiled. The DenseNet and the Mixer were.
The Mixer's start fell from 3.2 to 2.8 s, and that of masking from 3.5 to 2.5 s, in single runs on different virtual machines. The target of twice the pool is missed in every whole job.

## Not built

- Uploads that start before the slowest round has ended, and slots that do not wait for unrelated hosts. They would lower the floor, but change the clock's design.
- A path for fronts with a fixed graph that skips the sessions' Python. It could save about 6 us a clip, or 1% of a version on 32 cores.

## A job of three versions

The target was `short_job.toml` twice as fast. **It is missed.** On 32 idle vCPUs, a5a638b3's code took 6.2 s in its fastest run:

| Step | s |
|---|---|
| The launcher's imports, and then the fork server's | 0.29 and 0.40 |
| The data set and PyTorch's import | 1.19 |
| The world, with the model's checks | 0.41 |
| The hosts' forks, and later their exits | 0.35 and 0.27 |
| Three versions | 1.29 |
| The summary, the final check and the sync | 0.35 |
| The verification | 0.49 |
| The report | 1.14 |

PyTorch's import, the world, the forks and the versions are in series, and alone take more than half. With the verification, the slowest figure and one set of imports, the limit is about 4.7 s.

| Change | Measure | Kept |
|---|---|---|
| Each figure is built and drawn in its own process, and the map no longer waits for the pass over the logs | On four vCPUs, the report took 1.21 and 1.32 s instead of 1.61 and 1.55, with identical figures. | Yes |
| PyTorch is imported into huge pages, with Python's arenas | A fork and an exit take 11 to 18 ms instead of 19 to 30. But on four vCPUs, the job's 312 forks took 4.4 s instead of 1.6, probably because the coordinator's writes had split those pages. | No |

On four overloaded vCPUs, the whole job is no faster: 16.0, 15.4 and 15.2 s against a5a638b3's 15.1, 15.4 and 15.5. The figures gain only from idle cores.

Not built, each for at most 0.25 s: starting the fork server before the launcher's imports; loading PyTorch's libraries in a thread; drawing the figures beside the verification; and writing the summary while the hosts exit.
