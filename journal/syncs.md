# Syncs off the critical path

## Problem

With syncs turned into no-ops, sweep.toml took 40.5 s instead of 49.7 on a quiet host. A sync blocked its standing
host, and so that node in all 20 jobs, and each slot waits for its slowest host.

By `strace`, a lab job of five versions makes 1,000 `fdatasync` calls in relays and 275 in satellites, 223 syncs of node
directories, 313 syncs of logs at each watermark, and 200 truncations. The file system was ext4 without a journal, mounted with
`discard`, so there were no journal commits to count, and each freed extent waited for the device.

A preloaded library timed every file call over 150 us in a sweep of 16 jobs on 8 cores. One run each, in seconds of all processes:

| Blocked in | Before | Changes 1 to 3 | Also 4 |
|---|---|---|---|
| Relays' `fdatasync` | 131 | 0 | 0 |
| Satellites' `fdatasync` | 30 | 0 | 0 |
| Relays' `ftruncate` at a job's end | 115, in hosts | 5.4, in coordinators | 5.8 |
| Opening history logs, with `stat` | 22 | 13 | under 1.1 |
| Renaming `status.json` | 4.4 | under 0.2 | under 0.2 |

## Changes

1. A standing host submits its syncs through Linux's asynchronous I/O, and holds only that job's slot: its sends, its link log and
   its next slot. A relay's contribution is written ahead of its slot, so its completion needs no wake-up. Logs and checkpoints use the same queue.
2. The coordinator compacts the disks, after the hosts have closed them.
3. `status.json` is exchanged with its successor (`RENAME_EXCHANGE`). A plain rename makes ext4 write the new file and discard the old one.
4. The coordinator creates the history logs. Over 200 hosts had queued for the directory's lock.

## Options for a sync

300 files of 110 KB, two trials on each of two machines:

| | Idle, ms | Loaded, ms | |
|---|---|---|---|
| `sync_file_range`, then `fsync` each (before) | 63, 48 | 104, 98 | Blocks the caller |
| 16 threads | 52, 66 | 85, 71 | A thread in each host doubles the tasks under `pids.max`. Not built into the hosts. |
| `syncfs` | 22, 34 | 86, 63 | Waits for other programs' writes: 1.5 s in a trial with smaller files |
| `io_submit` (chosen) | 35, 32 | 36, 36 | No thread, and the process can fork |

Its prices: libc has no wrapper, so the system calls' numbers are listed for x86-64 and AArch64, and other machines block. A process that has
a context exits 70 to 90 ms later on a loaded machine. Tools that intercept `fsync`, such as `eatmydata`, do not see these syncs.
A job's own hosts keep the blocking call, since no other job waits for them.

## Gain

690f6a0 and 75044a5 (changes 1 to 3), alternately. Rounds already ran in the pool of workers.

| | Before | After |
|---|---|---|
| sweep.toml on 32 vCPUs, s | 74.2 (much steal time), 63.5, 64.3 | 64.0, 61.6, 60.9 |
| Waiting for I/O, us a clip | 8.9, 4.4, 8.9 | 1.1, 0.8, 0.9 |
| Flushes, thousands | 81, 85, 86 | 63, 68, 67 |
| Time in discards, s | 270, 149, 265 | 18, 17, 19 |
| 16 jobs on 8 vCPUs, s | 72.1, 75.7, 72.6 | 75.2, 75.8, 72.1 |

That is 4.5% on 32 cores, on a busy host: user time was 130 us a clip, against 84 in the measurement above. The three changes were timed only
together, and the fourth only by the first table. On 8 cores, which were 94% busy before, there is no gain. One run there on tmpfs took 68.3 s, with
18 us a clip in the kernel instead of 21 to 23: what remains is the CPU time of writing 190 MB a job.

## Power loss

Five real losses (ext4 on a device that dropped its unsynced writes) hit a sweep of two lab jobs of 24 versions. The first four also hit a
single run that resumed by replay, and one that resumed by cold starts. `verify` found no violation after any loss, and the
replayed jobs ended with the digests of uninterrupted ones.

Before three of them the processes were killed and the logs copied elsewhere, so the disks could be checked against complete logs. The sweep's
disks had all 825 blobs that a satellite had logged as stored, and all 386 payloads that a relay was uploading. With the deferred
`fdatasync` removed, the same check missed 118 of 118 blobs and 10 of 10 payloads.

That shows that the syncs are real. The kill lets running syncs complete, so their order before the sends is tested by
`tests/experiment/test_deferred_syncs.py`.

## Wrong guesses

- Syncs were thought to be the hosts' only long wait. The truncations, a fifth as many calls, blocked them nearly as long.
- An 8-core machine was thought to show the gain. Its device is as fast as the large machine's, with a quarter of the load.

## Left as it is

- A version's three files take six syncs in the coordinator: 0.1 s a job, and no other job waits.
- A relay's first commit syncs its directory, now concurrently with the file.
- The bytes. Relays write two thirds, which is each packed payload once.
