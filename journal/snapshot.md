# Each job runs from a snapshot

## Problem

At 15c6c52e a factory ran in the user's live directory. A trace inferred its inputs by wrapping `open` and a list of libraries, and a worker emulated
the directory with symbolic links and wrappers on `PATH`. Neither could be complete. Seven open bugs had that cause. Five ended with exit status 0:
two [lost files on workers](bugs/worker-files-lost.md), and three [missed a changed input](bugs/unobserved-inputs.md).

## Options

| Question | Chosen | Rejected, without a trial unless stated |
|---|---|---|
| Where the code runs | A private copy, as in Ray, Metaflow and Nextflow | More wrappers: each of the earlier ones left another hole. An overlay mount: shared clusters often forbid user namespaces. |
| What it has read | inotify, with one `IN_ONESHOT` watch for each file. That gives at most one event a file, so no thread must drain the queue. Each process reads it after each call of the user's code, so a local input is synced before the version that depends on it. | A watch on each directory overflows when a layer opens files in every pass. `ptrace` and `LD_PRELOAD` cost time or miss static programs. |
| Where the workspace is | `TMPDIR`. Its state is on disk, so the fork server or the next command saves a killed task's files. | The run directory: `du` or a backup would open the placeholders, and fail the job. |
| Where paths are translated | In `Factory`, so scenarios, checkpoints and messages keep the user's paths | A rewritten scenario for each task |
| How files return from workers | Immutable batches in an outbox, deleted after the launcher's sync | In the job's result: pools, agents and lost attempts have none. |
| Loading a model | In the caller's process. If that has other threads, a new one with `unshare(CLONE_FS)` takes the working directory. | A child process: in an earlier trial, cloudpickle could not return four of seven test models. A plain `chdir` would send other threads' relative writes into the workspace. |
| What to omit from a large study | All but the smallest 32 MiB and 1,000 entries, and what a string literal names. A directory is listed only until it exceeds its share. | Measuring the whole tree first takes time in proportion to the recordings. |

Modules that are symbolic links stay links within the workspace, because code looks for files beside `Path(__file__).resolve()`.

## Measurements

Seconds for `run tiny.toml --processes=1 --no-report` with its verification, three alternating runs each, on five cores of a machine whose other
cores were busy. The recordings are sparse files.

| Study | 15c6c52e | Snapshot |
|---|---|---|
| No factory | 1.95 to 2.24 | 1.91 to 2.16 |
| A strategy's file | 2.06 to 2.42 | 2.16 to 2.42 |
| Also 50 GB in 500 files | 2.07 to 2.46 | 2.13 to 2.57 |
| Also 50 GB in 100,000 files, in 200 directories | 2.07 to 2.32 | 2.19 to 2.45 |
| The same files directly in the study | 2.28 to 2.57 | 2.05 to 2.36 |
| 950 files of 35 kB, all of which are copied | 2.06 to 2.51 | 2.54 to 2.80 |

So a study just below the limit is the worst case, at about 0.4 s. Twelve jobs of three PyTorch models, with and without an augmentation, on 15 relays for two
versions, gave the same digests locally and on three workers. Runs with a model and a strategy from each of the four earlier releases verified, loaded and extended after their study was moved.

## Wrong guesses

- The replacement was estimated at 1,000 lines, for a source that would shrink by 2,000. Commit 0a3801be removed 3,397 lines and added 3,032. The prototype had
  no size limit, cluster, moved study, stored run or earlier format.
- Opened files are not all that matters. A repeated sweep kept its result after the user added an optional file, or one that a glob matches. Listed directories and
  quoted names are now compared too. That is a heuristic, but a miss leaves a consistent job: a continuation runs the stored manifest.
- A stored input need not be in the next snapshot, since a study can outgrow the limit. It is now taken from the run.
- Landlock confines the simulator too. A spread job could not read its TLS certificate, and a worker could not sync an outbox that did not exist when the rule was made.
- In a workspace, `verify` by a relative path found no version and reported violations. The tests had used absolute paths only.
- The loader of modules walks a package, and so opened its placeholders. They now have a fixed modification time, which `lstat` shows without an event.
