# Second copies, checkpoints off the machine, and how many machines a job gets

Figures are from virtual machines of 8 cores with a slow network, unless they say loopback. They are
single runs unless several are given. docs/cluster.md has the tables.

## One executor for each worker

A worker took a fork server for each job, so jobs shared no standing hosts, and the launcher counted 312
processes for each. Now one long Dask task owns a worker's executor, and the jobs' tasks submit to it. That task
is also the heartbeat, and ends with the launcher, which replaces an idle timer. The former design was
not timed again at this commit.

## A late machine

| Option | Verdict |
|---|---|
| Declare its jobs lost after a shorter timeout | Not built. A stall of the Dask scheduler would cost every job one of its five attempts. |
| Use the jobs' progress messages as heartbeats | Not built. A machine whose results are in transfer sends none, so a slow launcher would get more copies. |
| Second copies after 5 s without the session's heartbeat | Chosen. A wrong suspicion costs only the copy, which is cancelled when the first answers. |

Copies exist only inside the cluster's executor, and the first result is claimed under the job's lock, so
the scheduler still sees one result for each task.

| Sweep | Without a fault | With | Lost capacity |
|---|---|---|---|
| 64 jobs, 8 machines, one partitioned at 20 s | 50.6 s | 58.4 s | About 4 s |
| 512 jobs, 32 machines, one destroyed at 50 s | 93.7 s | 94.5 s | About 1 s |

A loss during the last jobs was not measured. It costs 5 s and the work since the last checkpoint, which can be 45 s.

Leaving late workers out of a spanning job was a mistake. On an overloaded loopback cluster a resumed job got two machines
of three, probably for that reason, so such a worker is now waited for until it is lost.

## Checkpoints

Unpacked into the job's directory, a checkpoint would look like a run without disks, which `verify` would
fail. So the launcher stores the archives, and the job that continues unpacks them. Logs and versions are
sent as increments; otherwise the bytes would be quadratic in the job's length. A checkpoint from the drain
is not copied, because a raised limit could not continue from it.

On Slurm 22.05 with one node, two jobs of 700 versions met a wall time of one minute three times. After the
first they went from version 425 back to about 270. Both ended with the digests of local runs. The former
example used `scale`, which does not replace a worker that ends; it now uses `adapt`.

## 32 machines

The goal was 85%, and the result is 78% and 81%. Of 93.7 s, 10.8 s pass before the first job, 15 s after the
last start, and 2.7 s in the report. Without the first, it would be 91%. A profile of that start shows Python
converting each of 512 scenarios: `describe_inputs` 45%, and `build_scenario` 29%. The next step is to
share that work between jobs with equal tables. The guess that it was bytecode compilation was wrong: a
warm run saved 1 s.

Unpacking, syncing and hashing a result moved from the launcher's threads to forked processes. Its machine
is then 70 to 85% busy, mostly in the kernel, so it is the limit not far beyond 32 machines.

## How many machines

The first rule was to span from 1,000 relays. But the dense job has the lab's fleet and is 1.6 times as fast on 8
machines. The rule is now the clips of a round, with a threshold between the two measured values, 64,000 and
640,000. It ignores the model: the wide job trains for longer than the dense one, but its bytes take the gain.

### What bounds a spanning job

A version has 960 slots, whose round trips of 2 to 3 ms take 1.9 to 2.9 s. Its contributions reach one
machine, at 60 to 270 MB/s a connection. The serial share was not measured.

| Job | A version on 8 machines | The goal needs about | Contributions, before packing |
|---|---|---|---|
| Dense, 6 times | 4.3 s | 1.1 s | 43 MB |
| Wide, 3 times | Under 12 s | 3.7 s | 394 MB |
| Tenfold, 3 times | 11 s | 7 s | 432 MB |

So the dense job's goal is below the round trips alone, and the wide job's needs sums on the way.

## The tenfold fleet's memory

Total PSS in GiB, on 8 cores of one busy machine:

| Processes | Heap trimmed | Version 8 | Version 19 | Later |
|---|---|---|---|---|
| 900 | No | 18.0 | | |
| 200 | No | | 11.4 | 14.0 at version 39 |
| 128 | Each round, in satellites' hosts | 6.1 | 6.9 | 7.2 at version 22, and at most 7.8 up to version 42 |

A relay's host took 18 MiB whatever its node count, so the process count came first. The growth that remained was freed
heap: one trim took a satellites' host that had just had a peak from 335 to 223 MiB, in 22 ms. Most of those hosts' live
memory is the current hour's contacts as Python objects, which is bounded.

The last run was stopped at version 42, so 100 versions are not measured. From version 23 to 42 the satellites' hosts
went from 4.2 to 4.0 GiB, and the others from 2.7 to 2.9 GiB.

## 512 jobs on 32 machines of 4 cores

One run each, with the launcher on 8 cores. Alone, the same machines trained 1,338,000 clips a second in all, each with its own 16 of the 512 jobs. One
machine had not finished those, and counts with its rate on seeds 1 and 2. With those seeds everywhere the sum was 1,323,000.

| Workers | First job, s | Machines end, s | Their mean | Report, s | Wall, s | Efficiency |
|---|---|---|---|---|---|---|
| Get a job when one has ended | 2.2 | 110.0 to 119.7 | 115.0 | 2.9 | 124.2 | 83% |
| Also queue one | 1.9 | 105.5 to 115.8, and one at 120.2 | 111.4 | 2.9 | 124.7 | 83% |

The target of 90% is 115 s, and is missed. The queue ends the mean machine 3.6 s sooner, but the second run was also the warmer one, and one machine ended late. Three
machines still ran an earlier measurement at its start, for up to 45 s. Of the 21 s above the ideal 104, the mean machine's end has 8, the spread of the ends 9, and the
last result and the report 4.

The launcher was not the limit at 5 results a second: it stored the last within 0.5 s of its arrival. Its limit was measured alone, with 48 results of 20 MB and 16 processes:

| Sync | Results a second | Seconds for one alone |
|---|---|---|
| Each file, concurrently (kept) | 17.1, 19.3 | 0.21 |
| Also `sync_file_range` on all files first | 17.7, 15.6 | 0.16 to 0.19 |
| `syncfs`, which waits for every other writer | 24.3, 20.6 | 0.10 |
| None | 40.9, 27.4 | 0.09 |

So it writes 350 MB/s, and no way of syncing gains much. Two thirds of those bytes are the satellites' disks.

Second copies of the last jobs on idle machines were not built. A job takes 8 s or more alone, so a copy that starts at 106 s could have ended the second run about
4 s sooner, and the first hardly at all.
