# Data larger than memory

## Problem

Every data set was converted to float32 and standardised as a whole. 1 GB of uint8 needed 4.7 GiB, also in `plan`, and each fork copied its page tables. `import-audio` held every clip twice, a worker got each file as one message, and `evaluate` used one core.

## Decisions

All figures are from a 32-core machine that other work loaded twice over, so CPU seconds are the more reliable ones. The large set is wildlife30 enlarged to 64x128 and shifted: 2.4 million clips, 20 GB of uint8.

**Convert a batch, not the set.** `ClipArray` standardises what an index selects, with the operations of the whole-set conversion, so payloads are equal. Sets of up to 256 MiB as float32 are still converted once, because the fused front then reads clips in place.
For larger ones, each sensor converts the clips that its round will draw. A conversion inside the native front would need a case for each type and memory order, to save 5 us of a clip's 400.

| The lab's fleet, 6 versions, four blocks | Job, s | CPU, s | Whole command, s | Peak of anonymous and shared memory, with page tables |
|---|---|---|---|---|
| 47 MB, converted once | 14.7, 13.3 | 167, 157 | 22, 18 | 4.0, 4.1 GiB |
| 20 GB, in the page cache | 15.1, 15.0 | 175, 177 | 72, 43 | 4.2, 4.9 GiB |

The second figures are with the next two changes. No whole job was run with less memory than data.

**Prefetch each clip.** The first version relied on page faults, which the table above cannot show to be wrong. With an empty page cache, for batches of 32 clips of 8 KiB:

| Access | Time a clip | Bytes read a clip |
|---|---|---|
| Page faults | 4,585 us | 7.2 MB, the device's read-ahead |
| `MADV_RANDOM` | 313 us | 12 KiB |
| `MADV_WILLNEED` for each clip, then the copy (chosen) | 23 to 34 us; 5 us if cached | 12 KiB |

**One pass for the statistics.** The mean, the deviation, the extremes and the finiteness check took five passes. One pass in float64 took 95 CPU-s and 41 s, because threads contended for the GIL on chunks of 2^18 values.
Chunks of 2^20 cut the wall time a value from 1.16 to 0.50 ns, and exact integer sums cut the CPU time from 3.4 to 1.0 ns. The pass now takes 27 CPU-s and 4 s. `bincount` was no faster.

**Hash in blocks.** One SHA-256 of 20 GB is serial. A directory's digest covers blocks of 32 MiB, which eight threads hash in 5 s, and which are also the messages to a worker.
It starts with a digest of the names and sizes. Otherwise the search for a moved `data/` would read any `/data` that it passes. The launcher and the fork server each hash once; passing the digest on is not done.

**A mapped file can change under a job.** Each read is enclosed by two `fstat` calls, so no changed byte reaches a version or a checkpoint. A check at the job's end would leave tainted checkpoints.

**A PyTorch data set is converted once.** Calling `__getitem__` in the workers would support random transforms. But the labels and the mean need a whole pass anyway, every use would pay for decoding, and any state of the data set would make results depend on placement.
So a command stores the items as arrays, and refuses a data set whose items differ between reads. Each converting process calls the factory itself: forks share an open file's offset, which corrupts reads under `DataLoader` too.

**Evaluation forks.** 5,697 clips of 64x128 took 17.0 s in one process and 2.3 s in 32, with equal metrics. If a batch changes one of the model's tensors, one process repeats all of them in order.
