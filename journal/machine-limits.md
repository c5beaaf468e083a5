# Fitting a job to the machine

## Problem

The lab fleet with `model.hidden_units = [4096, 4096]` started although `plan` estimated 287 GB. CPU quotas,
`memory.high` and `ulimit -u` were ignored, and `plan` was silent for minutes inside its stated limits.

## Memory

A job now takes the most processes whose estimate fits 85% of the available memory, and is refused if one
process exceeds all of it. The first version kept the estimate of 12 model copies per node. That was fitted to
one process per node, and would have refused jobs that need a sixth of it. The lab fleet with 512 hidden units
and fast links, 4 versions, one run each:

| Processes | Peak PSS, GB | 12 copies per node | 2 + 10 sqrt(processes / default processes) copies |
|---|---|---|---|
| 1 | 1.29 | 7.99 | 2.0 |
| 8 | 2.75 | 8.05 | 2.7 |
| 64 | 4.46 | 8.52 | 5.1 |

The square root is a fit to these three runs, not a derivation. Longer jobs and other models were not measured.

## Processes

As an unprivileged user, tiny.toml ran in 16 node processes under `ulimit -u 30`, in 1 under 12 and 8, and was
refused by name under 4. The launcher's OpenBLAS now starts no threads. Counting a user's threads reads all
of /proc, so it is skipped when even the machine's total leaves room for 1,000.

## Disk

A job with a target is checked for two versions only: its `stop.max_versions` is often far above what it uses.

## Size limits

`plan` of the default scenario with one change, once each on a busy machine:

| Change | Pairs, millions | Seconds |
|---|---|---|
| 10,000 relays; 20,000 | 0.8; 1.6 | 25; 48 |
| 10,000 satellites, grid | 2.0 | 23 |
| 5,000 satellites, range | 13.5 | 122 |
| 9,000 relays, 1,584 satellites, grid | 14.3 | 143 |
| 10,000 relays, 1,584 satellites, range | 17.1 | stopped at 150 |
| 10,000 satellites, range | 52 | stopped at 150 |

Time follows the pairs more than either count, so the limit is 15 million pairs.

## Sockets

They moved from the run directory to a private directory under `TMPDIR`. Abstract sockets would need no
clean-up, but have no permissions. A killed coordinator cannot delete its directory, so each holds a lock on
its own, and every launcher deletes the unlocked ones as it ends.

## The memory of a restarted process

With a mobility trace of 3 million rows, a restarted relay held 110 MiB of private memory, and an original one 7 MiB.
The trace's arrays were not the cause. Reading it leaves large free blocks in the coordinator's heap, which NumPy has
marked for huge pages. `occupy_free_heap` filled them before each fork, and the fillers' headers faulted them in again.
The first processes share those pages with each other; a restarted one owns them once the coordinator trims its heap.

| Fillers | Private memory after a restart |
|---|---|
| At most 64 KiB | 110 MiB |
| Up to 16 MiB | 25 to 29 MiB: one huge page for each header |
| Up to 16 MiB, with their inner pages discarded | 9 MiB |
