# The launcher and the fork server

## Problem

A job forks about 310 processes from one that has built the whole world. That process must have no
threads, and needs the allocator and thread-count variables set before its libraries load. The
caller may be a notebook or a threaded program, so it cannot be that process. A sweep must not pay
for imports and data loading once per job, and nothing may survive a killed launcher.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Fork from the caller | Unsafe with threads, and the environment is already read. |
| `multiprocessing` with `spawn` or `forkserver` | Imports the caller's `__main__` again, so scripts need a guard. It also pickles. |
| A fresh interpreter per job | Repeats imports and data loading, and jobs share no pages. |
| One fork server, started with `python -m` | Chosen. |

Tasks name directories instead of carrying scenarios or results. So messages are small enough for a
`SOCK_SEQPACKET` socket that never fills, and every job really runs from its saved `scenario.toml`.

Each coordinator leads a process group, and the server is a subreaper. It reports a lost job only
after it has reaped that group, so a resumed job cannot meet a node of the previous attempt.

The lock is an open file description lock, because `status` can query one without acquiring it.
With `flock`, a `status` call could have made a starting launcher fail.

## Measurements

One run each, on a shared 32-vCPU AMD EPYC machine under `ulimit -n 1024`.

| Measure | Value |
|---|---|
| `--help` | 0.15 s |
| The lab's job: `run.json`, version 0, version 1 after the command | 2.3 s, 3.0 s, 5.8 s |
| Its processes and total PSS in the first 4 versions, sampled every 2 s | 316, 3.5 GiB (estimate: 4.0 GiB) |
| A sweep of 4 lab jobs: imports and 4 world checks before the first job | 2.0 s |
| Its peak processes and total PSS, with 3 jobs at once | 944, 8.6 GiB |

Three jobs per core is a guess that matches the process limit on 32 cores. It was not tuned.

## Wrong guesses

- The server was designed around PyTorch's import. The built-in model does not import PyTorch when
  the native kernels exist, so the server now preloads it only for models that need it.
- A single run first built its world twice, once to compute the default process count. Placement
  already caps the count, so the launcher passes only an upper limit.
