# Users' models: general kernels, frozen parameters and memory

[tile-executor.md](tile-executor.md) replaced these kernels. Commit 15c6c52e has their code.

## Problem

Ordinary models ran at 0.4x to 0.7x a plain PyTorch pool, in 9 to 11 GiB. A frozen ResNet-18 with 15,390
trained parameters uploaded 45 MB. Each standing host rebuilt and checked a user's model.

All figures are CPU time on a shared 32-vCPU AMD EPYC at a load average of 80 to 190. Runs a minute apart differed
by up to 1.8x, so only figures of one row, or of runs made at once, can be compared.

## Kernels

PyTorch's profile of a round of `inverted`, in us a clip: convolutions 245, BatchNorm 128, SiLU 89, of 647.
Fronts on 8 clips added a dispatch cost of 70 to 160. No library removes that without a compiler at run time:
`torch.compile` needs one, and PyTorch exposes oneDNN's cached layouts only for inference. Neither was timed.

Three kernels cover the usual layers:

- **Convolution.** All three passes of any geometry are one product whose operands are addressed through offset
  tables. Depthwise layers use the same tables with a load in place of a broadcast.
- **Normalization, residual sum and activation** in one operation. The backward pass recomputes the activation's
  argument, so only the input is stored.
- **Pooling** over any windows, without stored indices.

`torch.fx` turned a user's own module into a graph of them, until operator-substitution.md replaced it. The existing comparison with plain autograd remains the
last check, and a model that fails it runs in PyTorch. The kernel for the first convolution became redundant.

One process, rounds alternating with the pool's steps, pool's time over ours:

| Model | Before | After |
|---|---|---|
| `mixed-pooling` | 1.12 | 1.93 |
| `inverted` | 0.83 | 1.59 |
| `residual` | 0.96 | 1.35 |
| `strided` | 0.89 | 2.24 |

**The convolution alone is no faster than oneDNN's** (140 to 190 GFLOP/s each, from 32 channels), except for
first layers and strided depthwise gradients. The gain is in everything around it. With 16 output channels
the first version reached only 80 to 90, because each multiplication needed its own broadcast. Broadcasting pairs
of channels gave 155 to 160; that is not in the table. Layers with 8 channels still use half of each vector.
Winograd's transform was not built for general layers. Fronts were not batched, since a native front of three
layers costs 15 to 45 us a clip. bf16 was not tried.

Two models that nothing was tuned to, measured like the table: 2.13 for squeeze-and-excitation blocks with GroupNorm,
and 1.32 for 7x3 convolutions with 12, 28 and 56 channels, GELU and overlapping pooling. A guess for the second was
that loads stall behind masked stores. Summing in padded scratch memory gave 1.31 against 1.41 and was dropped.

Above 200,000 weights a stage calls PyTorch's operator, without a module. ResNet-18's round stayed at 0.60 of the
pool's speed. Its last layers see 1x1 images, so eight of nine taps meet only padding; omitting them gave 0.91.

## Frozen parameters

A digest must be the SHA-256 of the whole model's file. Keeping a second digest would have touched the records,
the histories and the checker. Instead the frozen tensors come first in the whole file, so a commit continues a
cached hash over the trained bytes alone. The partial file carries that digest with a checksum of its own, and
`compute_digest` returns it. The protocol did not change.

The frozen bytes are part of the nodes' software, and no link carries them. One copy under `nodes/` would fail
`recover` on a copy of the satellites' directories, and hard links would share their damage. So five satellites'
directories hold real copies, which the coordinator renews at each version.

A layer may modify a parameter without gradient, as a moving average does. Those that change in the checked steps
stay buffers. A later change through `.data` advances no version counter, so each forward pass sums the frozen
tensors that custom code can reach: 5% of a frozen ResNet-18's round.

## Memory

A page fault cost 900 us per MiB on this virtual machine, and 120 to 520 with huge pages. Two `inverted` jobs at once
on the same cores took 423 us a clip without huge pages and 371 with them. **Without the limit on open rounds the same
change looked like a loss** (5.1 to 6.9 GiB, one run each), because the peak only counted how many relays happened
to be in a round.

Peak PSS with 2.4 million parameters, one run each:

| Change, cumulative | GiB |
|---|---|
| Before | 18.8 |
| Trimming after a slot that grew the process, with huge pages | 14.8 |
| The limit on open rounds | 11.5 |
| Trimming by the free bytes that are resident, not by growth | 12.6, at the time of the first checkpoint |
| Trimming after a checkpoint's commands too | 10.1, and 7.9 between checkpoints |

ResNet-18 was not run on the whole fleet. Each relay's process holds the version, its payload and a frame of that,
so 200 of them need about 27 GB, before the satellites and the open rounds. Sharing those bytes between processes
was not built.

## Standing hosts and `plan`

Stages of kernels hold only numbers, so the coordinator pickles them. Another model is rebuilt once for each
seed, without the checks. Until its first round a host spends 4 to 6 ms on the former, 15 ms on a GRU, and 0.4 ms on
the built-in model. The coordinator's check costs 80 to 180 ms a job.

`plan` now times one step of a user's model. Measured / estimated on three cores; the cost of a contribution's bytes
was then raised by half:

| Case | Memory, GiB | Core-seconds a version |
|---|---|---|
| `inverted` | 3.3 / 4.0 | 22 / 19 |
| `mixed-pooling` | 5.6 / 4.2 | 22 / 19 |
| `large` | 10.1 / 11.6 | 69 (an earlier build) / 41 |

Reading every process's PSS took up to 10 s under this load, which delayed the CPU samples of the same script and
gave figures a third of the true ones. CPU time and memory must come from separate runs.
