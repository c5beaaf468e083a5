# Users' models on the pool of workers

## Problem

The targets are 1.4x a plain PyTorch pool for a sweep of a small model, 1.1x for one job, and 0.8x for ResNet-18.
On 8 idle vCPUs a sweep of `residual` reached 0.65x, and one job 0.81x. The sweep spent 154 us a clip in the kernel,
because each job forked 312 hosts from a process with PyTorch, and they then copied its pages.
docs/reference/learning.md has the current figures. [static-graphs.md](static-graphs.md) and [large-models.md](large-models.md) continue this entry.

## Sweeps and small models

Six jobs of `residual` with two versions each, from a cold start on 8 idle vCPUs, alternately. Each row adds to the one above.

| Design | Clips/s | User time, us a clip | Kernel time |
|---|---|---|---|
| Hosts of its own for each job | 13,114, 11,628, 13,399 | 399, 427, 388 | 143, 170, 150 |
| Standing hosts, and workers of its own (ba61459) | 14,720, 14,041, 16,211 | 414, 438, 382 | 63, 73, 58 |
| Fewer calls of PyTorch (1e0f13a), and huge pages for every worker | 16,436, 14,425, 15,313 | 365, 413, 400 | 61, 72, 68 |

The first change gains 12% to 21%. The second is within this table's noise.

**Workers of its own.** Only workers and the evaluator run a model's code, so only they need to inherit it. The hosts get a
learner without the model. A shared host must never block on one job: its usual client waits for a dispatcher to listen, which a
cancelled job's never does. So it connects once, and drops the job if that pool closes. Such a sweep's standing dispatcher forks no worker.
A floating-point mode that a factory sets reaches a single job's hosts, but not standing ones.

**Fewer calls.** Between large tensors the interpreter runs with cold caches: a `to` that does nothing took 7 us, and a
scalar `exp` 28 us. An intercepted pass has none of the user's code in its backward pass, so that pass no longer binds
the tensors, restores attributes or seeds the generators. That needed a check for foreign saved-tensor hooks after every call, where it had followed
only kernels. A round's speed relative to the pool's, in one process, the two alternating 12 times:

| Model | Before | After | With huge pages too |
|---|---|---|---|
| `residual` | 1.11 | 1.28 | 1.15 |
| `inverted` | 0.99 | 1.01 | 0.96 |
| Three custom blocks of convolution, BatchNorm, ReLU and pooling, one of them on the sensors | 0.77 | 0.93 | 0.86 |

Huge pages were expected to save TLB misses. They gained nothing, so only large models use them.

**What remains.** In the sweep, the kernels take 42% of the machine, the interpreter 23%, PyTorch 14% and Linux 10%. A round of custom
modules is at most 1.3x the pool's, and one of `mixed-pooling`'s standard layers 1.8x, so only the latter can reach the targets. A custom module on the
sensors is the worst case: it makes 40 passes of 8 clips a round, where the pool makes 4 of 80.

Not built: deferring each intercepted call, with a placeholder as its result, so that consecutive calls fuse into one autograd node.
Code that the mode does not see would get a placeholder, and a custom function would silently lose its gradient.

## ResNet-18

50 relays and 80 satellites on 8 idle vCPUs, versions 2 and 3, one run each:

| Change, cumulative | Clips/s | Peak PSS, GiB |
|---|---|---|
| Before | 502 | 14.7 |
| Huge pages that workers and the dispatcher keep, and large frames sent without a copy (5547fa4) | 547 | 17.0 |
| Satellites trim their heaps only 16 times a round. Not kept: a repeat of the row above gave 572. | 583 | 17.4 |

A round in one process was 0.76x the pool's, with a tenth of it in `quantize_change`, whose arrays of 45 MB were mapped anew
each time. In the job, the cores are idle for 44% of the time, and clear pages for 14%. Every payload is hashed, copied into and out of
each hop's process, and synced, and the clock waits for each such slot. Reaching 0.8x needs payloads that processes share instead
of copying, and hashes and sums off the clock's path. Neither was built.

## Failure

The copy was first avoided by a second method of `Connection`. It bypassed the subclass that packs payloads for other machines,
and three cluster tests failed. `send_frame` itself now skips the copy of a large read-only buffer.
