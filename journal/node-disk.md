# A node's disk

## The problem

On 32 quiet cores sweep.toml took 145 to 164 s on ext4 and 118 s on tmpfs. It wrote 35 GB to the device,
125 MB a version, with 170,000 flushes. A version has 200 synced commits of a 216 KB payload and 200
unsynced deletions. SQLite wrote each payload to its write-ahead log and, at a checkpoint, to the database.

Everything below was measured on a loaded machine, on ext4 without a journal. Counts repeat; times
varied by up to a factor of two. Bytes are the processes' `write_bytes`, and syncs come from `strace -c`.

## Candidates

20 disks, each with six synced commits of one real payload and a header, an unsynced deletion after each,
and its creation and close. Per payload:

| | KB written | Syncs | CPU, ms |
|---|---|---|---|
| SQLite, write-ahead log (before) | 362 | 2.5 | 2.3 to 2.5 |
| SQLite, persistent rollback journal | 523 | 12 | 2.8 |
| LMDB, `sync=False` and one `sync` after the commit | 264 | 1 | 0.42 to 0.45 |
| Copy-on-write file | 225 | 1.17 | 0.64 to 0.69 |
| Copy-on-write file, packed (chosen) | 118 to 122 | 1.17 | 0.8 to 1.2 |

LMDB takes the least CPU, but this use of it is not safe: it has no checksums, so a commit needs a barrier
between data and root, which is a second flush. Its documentation also rules out remote file systems. The
sweep waits for the device, so bytes counted for more than 0.5 ms of CPU (0.1 s a version, over all cores).

The file has two roots and a CRC-32 for each extent, so one `fdatasync` commits it. The extra 0.17 is the
directory's sync after the file's creation. A log that is replayed at each open was not built: `recover`
opens a disk for each read, and reusing a log's space needs a second mechanism. O_DIRECT and O_DSYNC were not
measured; not every file system accepts O_DIRECT.

A test reverts random sectors to any unsynced content, before each sync and after each commit, and expects a
whole commit no older than the last synced one.

## A flipped bit is not a torn commit

With one sync for each commit, a bad checksum in the newest commit had two explanations, and the reader always
chose the torn write: one flipped bit rolled every key back, and no damage was reported. The two can be told apart
only by something written after the sync.

- A barrier between the values and the root doubles the syncs, and a flipped bit in the root still rolls back.
- Never rolling back makes a torn commit visible in part.
- Chosen: after the sync, write the root again into the other block, with `synced_sequence = sequence`. That is
  one `pwrite` of a block that the next commit dirties anyway, and no sync. It also duplicates the root, and the
  layout is unchanged.

A power loss can drop that write, and earlier disks lack it. A flipped bit then still rolls back one commit, which
the protocol treats as an old disk, but the reader now reports damage.

## Packing

One payload of 216,184 bytes:

| | Bytes | us |
|---|---|---|
| int16 with a mask of zeros | 114,519 | 124 |
| int16 without the mask (chosen below 25% zeros) | 108,108 | not separable from the load |
| LZ4; with byte shuffle | 148,708; 105,729 | 451; 204 |
| Zstandard 1; with byte shuffle | 103,211; 89,529 | 679; 306 |

Wrong guess: half of a payload's values were thought to be zero. In this one 0.3% were. Zstandard would save
another 17% for over twice the time and a dependency.

Another wrong guess: the satellites were thought to store 5 MB a version. They stored 18 MB, of which 13 MB
were the int64 sums. All of those fitted 32 bits.

## Gains

lab.toml to version 5 in one process, with the same final digest in every run:

| | MB written | Syncs | System CPU, s | Wall, s | `nodes/`, MB |
|---|---|---|---|---|---|
| Before | 606 to 611 | 4,353 | 3.7 to 4.1 | 27.0 to 30.7 | 26 |
| The new file, and the three changes below | 257 to 261 | 2,211 | 1.8 to 2.4 | 21.3 to 23.2 | 16 |
| Also sums in 32 bits (one run) | 211 | not counted | 1.9 | 20.5 | 13 |

- A replica hashed each stored blob at each write. It now does so once in an incarnation, and then relies on
  the disk's checksum: 38 us for 216 KB instead of 132 us. It still reads the blob.
- The logs were synced for the final checkpoint and again before the summary. Skipping the unchanged ones
  saves 312 syncs a job.
- `clock.json` is overwritten in place: one flush instead of two, a creation and a rename, twice a round.

## Left as it is

- Node directories are created at the start. Created on first use, each would need its own sync of `nodes/`.
- A lab job has 312 logs, each synced once. By default a host has one relay or satellite, so a log for each
  host would save nothing, and appends to a shared file are not atomic on NFS.
- A version's three files take six syncs in the coordinator.

The full-disk campaign stopped filling its file system, because the job now fitted in its fixed range of sizes.
It draws the size from an unlimited run's output instead.
