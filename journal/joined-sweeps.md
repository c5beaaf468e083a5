# Sweeps without a launcher

## Problem

A sweep needed one long-lived launcher. With `sbatch --array` on one directory, all tasks but one exited with 2. In a trial without the lock,
two launchers overwrote each other's finished summaries with `failed`.

## What a shared file system guarantees

| Source | Fact | Use |
|---|---|---|
| `open(2)`, under `O_EXCL` | `link` of a unique file is the portable exclusive creation. It can report an error although it has succeeded. | It appends an entry, and the command then reads whose entry that is. |
| RFC 1813, RENAME | It is atomic to the client. | It installs a result. |
| `rename(2)`, BUGS | On NFS, a failed call may have renamed the file. | Each step can be repeated, and fails harmlessly. |
| `nfs(5)`, `lookupcache` | A client caches that a name is absent, until its directory's attributes expire. | A reader opens the directory first. Only delays depend on that. |

## The leases

| Option | Verdict |
|---|---|
| The lock that a plain sweep has | A paused holder keeps it forever, and some mounts show it only on its own machine. |
| `flufl.lock` and similar lock files | They have a lifetime, but no fencing: a holder that wakes still writes. |
| A file `leases/JOB/EPOCH` for each claim | Each command would list every job's directory at every poll. A check of the epoch before a `rename` also leaves a window, in which a holder can pause. |
| Revoke a holder by renaming its directory | An NFS request names a directory by its handle, which a rename keeps. |
| One journal for the sweep, chosen | A poll is one failed `open`. A publication is itself an entry, so the check and the write are one `link`. Members and pins change in the same order. |

The first four were rejected on paper, and not built. Optuna's journal storage is the model, but it appends to one file under a lock.

A command has one heartbeat, not one for each lease. An observer counts only the time in which it has itself been reading the counter. Otherwise
every command would expire all others when a file server returns. `status` has no history, so it watches for four heartbeats. The file server's clock would answer at once,
but needs a write.

A holder that returns with a finished result discards it if another has the job. Accepting it would save at most one job's work, and would
forbid a successor to delete the former epochs' files.

## Installing a result

A new job's directory could appear by one `rename`, which fails on a directory with content. An extension needs two, and a command can pause between deciding on the first and calling it.
It would then move a later result away. So the first rename's target, `previous`, gets a file that is never deleted, and a late call fails.
That left one empty file for each result, and the user's files in the leases' directory after a kill. [Other steps](joined-installation.md) have replaced these.

## Checkpoints

The cluster's copy of a checkpoint already sent each log's bytes once for each attempt. Three costs still grew with the job:

| Cost | Now |
|---|---|
| A new attempt or holder sent everything again. | It links its predecessor's increments. It adds to them if it still has their checkpoint's manifest, which shows that it started there. |
| An extension's first checkpoint had the whole stored history. | It omits what the stored job's last checkpoint covers. |
| Each update listed all versions, and repeated every blob. | It counts the versions. A blob that has lasted 16 versions moves to the increments. |

One job of `tests/scenarios/tiny.toml`, with a checkpoint every 48 versions:

| Version | Increment (kB) | State (kB) | CPU time (ms) |
|---|---|---|---|
| 96 | 768 | 343 | 15 |
| 480 | 797 | 371 | 11 |
| 960 | 784 | 393 | 12 |
| 1,488 | 796 | 394 | 8 |

With `record.payloads`, an update still lists every payload. A successor unpacks the whole history once.

## Dividing the jobs

Rounding each command's share up was wrong: seven jobs on six equal commands gave 2, 2, 2, 1, 0, 0. A command now claims a job only if no command with room would have fewer for each core.
The first of a generation waits 1 s for the others, mostly during its checks. No wait covers a batch queue, so a command hands a job over when another with half its load has had room for 5 s.

At first every command checked every job. On 150 jobs of one version, four commands on one core each took 145 CPU seconds, against 76 for a plain sweep.
With checks only shortly before a claim, and drawn at random from the next jobs, they took 90 against 70.

## Cost

Eight jobs of 20 relays and 800 sensors, with six versions, their verification and the report. Four cores of a busy machine, with the output on the local disk, in alternating runs:

| Command | Wall time (s) | CPU time (s) |
|---|---|---|
| `sweep` | 24.5, 25.7, 24.9 | 87.5, 91.8, 89.8 |
| One `sweep --join` | 26.3, 26.6, 27.4 | 91.3, 92.3, 94.2 |
| Two, on two cores each | 26.3, 25.7, 26.5 | 92.5, 92.5, 93.9 |

A plain sweep draws its figures while the last jobs are verified. A joined one cannot, because a result is published with its verdict.
On the 150 short jobs, in one run each, a plain sweep took 35.7 s, one joined command 41.9 s, and four 26.0 s.

## Slurm

Debian's Slurm 22.05 ran the manual's recipe as an array of three on one node, with a `timeout` of 45 s, and three jobs of 60 versions. A partition of higher priority pre-empted one task, and later all three.
They had published their checkpoints and left 2.8 s and 3.6 s after the other job's submission. The script requeued all three once more at the timeout. All ended with 0, and with the digests of a plain sweep.

## Campaign

Each schedule has four jobs of 12 versions, two or more commands, five to nine faults and a lease of 2 s. Seeds 0 to 199 at bc1361bc had:

| Fault | Count |
|---|---|
| SIGKILL, SIGTERM | 125, 137 |
| Pauses past the lease, and those before a `link` or `rename` | 236, 77 |
| Partitions, lost replies | 124, 135 |
| Full local and shared disks | 128, 135 |
| Added commands | 110 |

The commands made 1,656 claims and expired each other 337 times. No result was lost or replaced, and 198 sweeps had the versions and the history of an undisturbed one.
The other two were stopped at a command's wrong exit status: [a signal in an import](bugs/signal-in-class-statement.md), and [a checkpoint without increments](bugs/joined-checkpoint-without-increments.md).
After those fixes, only seeds 172 to 179 were run again, and passed. A seed fixes the draws but not the timing.

The first attempt to remove the fencing replaced no result. The former holder hung instead, because its epoch's directory had been deleted and it never created that again.
A rightful holder would have hung too after such a deletion. It now creates the directory, so the journal is the only fence, and `--without-fencing` fails with a replaced result.

An earlier run of 126 seeds found [two](bugs/joined-status-after-late-command.md) [bugs](bugs/joined-inspection-of-replaced-job.md), and reading the code [three](bugs/joined-failures-without-end.md) more.
The campaign's partitions apply only to a command's launcher, not to the processes of its report. It does not model NFS's caches.
