# One instruction set for a sweep

## Problem

On workers with AVX-512 and AVX2, a job's digest depended on which one got it, and nothing said so. After a failover, the other build's
checkpoint was discarded, the job started again, and `machine.json` was overwritten.

## What each control changes

Hashes of single operations on an AMD EPYC with AVX-512, NumPy 2.4.6 and PyTorch 2.13.0, with one variable at a time:

| Variable | Changed |
|---|---|
| `NPY_DISABLE_CPU_FEATURES`, without AVX-512 | NumPy's float64 `exp` and `arctan2` |
| `OPENBLAS_CORETYPE=Haswell` or `Zen` | Nothing: OpenBLAS already chose Haswell here |
| `OPENBLAS_CORETYPE=Nehalem` | NumPy's float32 matrix product |
| `ATEN_CPU_CAPABILITY=avx2` | `softmax` |
| `ONEDNN_MAX_CPU_ISA=AVX2` | `conv2d` |
| `MKL_ENABLE_INSTRUCTIONS=AVX2` or `SSE4_2` | Nothing on this CPU |
| `MKL_CBWR=COMPATIBLE` | PyTorch's matrix product |

So selecting the native kernels is not enough. The libraries read these variables when they load, so the executor restarts its fork
server if a task needs a narrower set. A machine that has exactly the set gets no variable and no restart.
`MKL_CBWR=COMPATIBLE` is not set: it would have to apply on every machine, and change all existing results with PyTorch.

## The default

| Option | Consequence |
|---|---|
| The narrowest worker's set | No worker idles, but the numbers depend on who had joined in the first seconds, and differ from a run without the cluster. |
| Always AVX2 | Every existing result from AVX-512 changes. |
| The launcher's set, chosen | `--cluster` changes no digest. Narrower workers idle, with a warning that names the setting. |

A spread job leaves narrower workers out too, unless it resumes with disks on the cluster, since one of them may hold those.

Another CPU type is reported even with an equal set. MKL's row shows that the limit is incomplete, and one machine cannot show that a limited
CPU equals an older one: the tests mock the narrower CPU. A false notice costs less than a missing one.
