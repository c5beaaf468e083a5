# Checkpoints, moves and results as one incremental copy

## Problem

In [the full-size sweep](full-size-sweep.md), the launcher wrote 243 GB to keep 72, exited 504 s after the last verdict, and reached 20.8 GB of RSS. The scheduler reached 4.9 GB, and a worker held 19 GB of disk.

| Cause | Effect |
|---|---|
| A result was sent whole, stored as parts, read back, unpacked, and hashed for its checksums and again for its verdict | Twice 72 GB written, all after the jobs' ends |
| The copy of a checkpoint belonged to one attempt | After each of 97 moves, all versions and logs came again, in one message. |
| The launcher rewrote `metrics.csv` for each version | 1.5 GB of writes for a file of 2.4 MB, of which an unknown share reached the disk |
| Each progress event had all of `metrics.csv`, and the scheduler keeps 1,000 events | 1,000 of 2.4 MB, at two copies each, would give its 4.9 GB. That was fixed earlier. |
| A former attempt stayed until its job's result | A worker had up to 18 of them. |

A result of `field.toml` at 200 versions has 315 MB:

| Part | MB | When it is final |
|---|---|---|
| `nodes/` | 164, of which 12 archives are 146 | Only at the end: the roots change with each commit, and a restore or a compaction moves every value. |
| `versions/`, `audit/` | 75 | At once |
| Logs, contacts | 48 | Their prefixes, at each checkpoint |
| Retained checkpoints | 28, in 1,960 files | At the next checkpoint |

At full size the archives alone are 35 GB, or 130 s of that volume. So they had to be written before the jobs end.

## Design

The launcher keeps `checkpoints/copy/TREE/` with ordinary files, and a `.state` file with the last checkpoint and the covered length of each file. A covered byte never changes.
An attempt's first checkpoint compares digests. If a file differs, a new tree links those that match, and replaces the former one when its state is committed.

The launcher keeps a running SHA-256 of each file, valid while the inode, size, modification time and change time are unchanged. For a result, the worker reads each file once, unless the launcher's digest is already its writer's.
That pass gives the whole digest, that of the launcher's range, and those of the missing pieces. The launcher checks each piece, and `RecordChecker` and the verdict's check get the whole digests without reading.
The staged result links to the tree, so a refused one leaves the checkpoint usable.

Each running attempt has an equal share of 256 MiB in flight. A semaphore would let a few silent workers hold all of it. A job has one download at a time, and a new one interrupts it, for the same reason.

### Reading the copy back

A bit that the launcher's device flips changes no time. So the result was installed with it, and the worker's intact files were deleted. A byte can wait an hour for that.

| Option | Cost if all 40 results of `week.toml` arrive at once, at 250 MB/s | Verdict |
|---|---|---|
| Read all of it at the result | 72 GB, 290 s | The tail may take 70 s. |
| Read it ahead of the job's forecast end | None, but it competes with the last moves | Not built. A flip in the last five minutes is still installed. |
| Install first, and delete the worker's files after a later read | The same 290 s before the exit | Added later, for what the next option omits: 42 GB, or 170 s, beside the report. Results and the report do not wait for it, but the exit does. An interruption skips it. |
| **Read the versions, sums and logs always, and the archives and checkpoints while no other result waits** | 30 GB, 120 s | Chosen. No record that exists once can be lost, but alone it installed a flipped bit of an archive. |

Those figures are computed. The chosen one keeps within 70 s if the results arrive over about 90 s or more, with the report and the results' own writes. In the second full-size run, half of the machines ended 220 s before the last.
One result reads at a time, so that the first ones are installed meanwhile. It drops each file from the page cache first, and a read error counts as an absent file.

A synthetic copy of one such job, on three cores of a loaded machine, three times each. `/proc/self/io` showed that every byte came from the device.

| | Files | MB | Wall, s | CPU, s |
|---|---|---|---|---|
| Versions, sums and logs | 4,092 | 755 | 2.2 to 2.8 | 1.6 to 2.0 |
| With archives and checkpoints | 6,064 | 1,700 | 4.4 to 5.2 | 2.9 to 3.5 |

### The archives

| Option | Verdict |
|---|---|
| Mirror each disk's blocks | Not built. A restore changes the layout, so each move would write up to 0.9 GB again, and the last moves come just before the end. |
| Restore a disk with its former layout | Not built. It needs each extent's position in the checkpoint, and a second allocator. |
| Build the disks on the launcher at the end | Not built. It saves the network, but the 35 GB are still written after the verdicts. |
| **The job sorts its archives at its end, and the launcher builds that order from `versions/`** | Chosen. The order depends on no restore, and the bytes never cross the network. |

The sorting took 0.26 s of CPU time at 200 versions. Only a job on a worker that has a checkpoint does it. A wrong prediction costs only the transfer of that file.
A holder that is replaced has its shard written again; no holder was replaced in the measured jobs.

### Syncs

A checkpoint appends to 312 logs, where it used to write one file. These are seconds for 312 appends of 9 KB, on Btrfs over six NBD devices with 3 ms of delay, on a loaded machine:

| Method | One job | Four at once | Sixteen at once |
|---|---|---|---|
| `sync_paths`, which has one queue for the process | 0.39, 0.43 | 0.61 to 1.57 | 2.4, 5.6 |
| Eight threads for each job | 1.65, 1.76 | 1.99 | 2.5, 3.0 |
| `syncfs`, and then `sync_paths` (chosen) | Not measured | 0.19 to 0.33 | Not measured |

Forty jobs save about one checkpoint a second, so the first would have been half busy or worse. On an ext4 that other programs kept busy, `syncfs` took 2.7 to 23 s.
So the launcher waits for it for at most 1 s, and only before 256 or more syncs.

### Checkpoints at commits

A commit in the last eighth of the interval now ends it, so the interval stays the longest repeated work. Two jobs of `week.toml` to 43,200 s took three checkpoints each, and wrote 46 MB of them instead of 87, in one pair of runs.
The jobs waited as long for them (2.3 s), and had the same digests. Waiting for the next commit after the interval would have no bound in a job that stalls.

### `--join`

A joined command shares the selection and the checks of a checkpoint's files, the state's format, the restore and the judge of a result. It still stores each update as one immutable file:
a former holder may wake and write, so its successor can link only files that never change. Its result is still copied whole.

## Measurements

Network namespaces on six shared cores, one run each. Three jobs of `field.toml` with 130 versions and a checkpoint every 15 s, on two workers. The newer build also had the new planner of moves.

| | Before | After |
|---|---|---|
| Attempts | 16 | 11 |
| Kept, MiB | 642 | 688 |
| Written by the launcher, MiB, with the checkpoints' states | 3,152 | 2,567 |
| Received, MiB, likewise | 3,099 | 2,174 |
| From the last verdict to the exit, with the report, s | 15.3 | 3.4 |
| The launcher's peak RSS, MiB | 957 | 423 |
| A worker's peak disk, MiB | 1,951 | 679 |

The states dominate there: one has 14 to 39 MB while relays hold payloads, and 4 to 5 MB at a commit.
One job of 120 versions, whose worker was killed halfway, separates them. The launcher wrote 390 MB, of which 155 were states, and kept 191: a ratio of 1.23. Its result sent 36 MB.

24 small jobs of 400 versions, with a checkpoint every second, show what grows:

| Checkpoints copied | 1,062 | 2,159 | 3,133 | 4,356 | 5,381 |
|---|---|---|---|---|---|
| The launcher's RSS, MiB | 177 | 190 | 199 | 206 | 212 |
| The scheduler's | 88 | 94 | 96 | 99 | 101 |

The launcher still holds a digest for each file of a running job, and its `metrics.csv`: about 5 KB for each version in that run. A Dask worker grew steadily from 114 to 157 MiB, which was not traced.

The launcher's own process now writes the files, which an unpacking process did. For 60 jobs of four versions, its CPU time rose from 4.0, 4.3 and 5.1 s to 5.8, 5.8 and 6.0. The wall times were 15, 15 and 18 s before, and 16 s each after.

A Dask worker with three jobs used 0.195 cores, and 0.16 without Dask's profiler, in one run each. The manual now turns that off. A checkpoint costs the worker about 0.7 s, mostly for the frames' CRCs and for compression.

Dask's scheduler also kept each task group for ever, about 3 KB, and starts a new group whenever all calls of a function have ended. Short calls now share the group of the sessions.

## Forty jobs at once

The full-size run at f1971969 (40 jobs, 16 workers, TLS) found three problems that 10 jobs on 4 workers had not shown.

| Problem | Cause | Change |
|---|---|---|
| The launcher took 1.25 cores, half of it system time, for 25 MB/s | Each hash and system call of 40 threads passed the GIL on, and Dask's thread needs it for each TLS record. | `write_lock`: one thread at a time decodes or writes. No holder waits for a worker or a sync. |
| | The main thread read 40 statuses four times a second. | Without a terminal, it reads one when its line is due: once in 10 s. |
| A moved job was on no machine for 12 to 104 s | Its transfers shared the launcher equally with every periodic checkpoint. | `TransferPriority`: a checkpoint waits up to 30 s for results and moves. An unanswered call loses its priority after 5 s. |
| The launcher grew by 0.15 GB every 240 s, to 1.9 GB | Free memory in the threads' malloc arenas, which `malloc_trim` does not return in full | One heap, trimmed every 10 s |
| The scheduler held 445 MB | It logs its last 1,000 messages to each worker, with the calls' arguments. | Arguments over 2 KB are scattered to the worker. |

The reproduction has 40 threads that copy synthetic checkpoints without a pause, over TLS from three workers, for 12 s. The launcher has three cores.
A checkpoint has 23 MB: 312 appends, 12 versions with their sums, and a state of 15 MB. It also builds 12 archives. These are the ranges of three runs each:

| | Before | All but the lock | The lock around writes | Around decoding too (chosen) |
|---|---|---|---|---|
| Received, MB/s | 99 to 112 | 104 to 106 | 122 to 141 | 160 to 162 |
| User time for a checkpoint, ms | 146 to 161 | 155 to 158 | 134 to 150 | 117 to 120 |
| System time, ms | 153 to 170 | 156 to 161 | 98 to 113 | 68 to 72 |
| Voluntary context switches | 9,449 to 9,777 | 9,300 to 9,751 | 3,774 to 4,446 | 1,758 to 2,182 |
| The main thread's time, ms | 8 to 10 | 3 | 3 to 4 | 2 |
| The scheduler's logged messages, KB for a checkpoint | 38 | 4 | 4 | 4 |
| Peak RSS, MiB | 725 to 820 | 399 to 473 | 471 to 483 | 432 to 509 |
| RSS at the end, after `malloc_trim`, MiB | 356 to 363 | 114 to 115 | 118 to 120 | 118 to 119 |

- An urgent transfer of the same size took 6.5 and 8.7 s beside the 40, and 0.6, 1.0 and 1.8 s with the priority and the lock around writes.
- A switch interval of 0.5 ms changed nothing clearly: 342 ms of CPU time against 338 without the lock, in one run each. The threads release the GIL long before either interval.
- The garbage collector freed nothing, so the growth was not cycles. The thread of each `_await_client` is harmless with one heap.
- The first version left a task group in the scheduler for each scatter, as uploads already did. Scattered data now shares the sessions' group.
- The reproduction is four times as fast as the full-size launcher, and too short to show the slow growth. These changes have not run at full size.

The launcher still holds 800 bytes for each file of a running job, and that job's `metrics.csv`. For 40 jobs of 1,000 versions, that is an estimated 0.25 GB, which it frees as they end.
The lock also limits a single job's transfer to one core for decoding and writing, which was not measured.

## Left

- A job that moves still gets its versions, sums and logs before it starts, 0.6 MB a version, because its archives are rebuilt from the versions and its worker verifies all of it. `send_records_ahead` sends those while the job runs.
- A damaged copy whose worker is lost restarts from version 0. The tree has up to 64 earlier checkpoints of about 490 files each, but sending them would slow every move. Choosing one on the launcher would read the whole copy at each loss of a worker. Neither was built, since only time is lost.
- A moved job's result lacks the checkpoints from before its move, as it always did.
