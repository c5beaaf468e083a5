# What cells, disks and logs cost

## Problem

The target was half the CPU time of two parts of the hosts, with every row, sync, hash and check kept. It is missed.

A `SIGPROF` handler in each host sampled the Python stacks of two jobs of week.toml, to 7,200 s on three loaded cores. These are percentages of all hosts' 11,859 samples, without the run's first quarter.

| | Satellites | Relays | Sensors' hosts |
|---|---|---|---|
| SHA-256 | 2.1 | 2.0 | |
| Logs | 2.1 | 2.3 | 2.1 |
| Disks | 3.6 | 4.4 | 0.2 |
| Packing, with its CRC | 0.8 | 1.2 | 0.1 |
| The cell and the sensors | | 9.1 | 2.9 |

| For each contribution | |
|---|---|
| A relay's history | 5 appends of 23 to 118 bytes, each an `lseek`, a `write` and a `pwrite` of the length |
| A relay's disk | 6 `stat`, 5 `pwritev`, 1 `pread` and one sync of 120 KB, of which 108 are the payload |
| Satellites' link logs; sensors' logs | 5.2 appends of 49 bytes; 1.3 of 232 |
| Linux's threads | 2.3% of the hosts' time here. Three quarters of that is the syncs' own worker, and not background writeback. |

The record of lengths takes 0.4%. The writers' checksums take nothing in the hosts, and only checkpoints hash bytes a second time (0.35%).

## Kept

Small changes need a quieter measure than a sweep. So 30 or 40 processes took turns on one core, each running one relay's rounds or file operations, with the old and the new code at the same time. Times are us a round, in three runs.

| Change | Part | Before | After |
|---|---|---|---|
| Each link's transfers are tabulated once a round, and lossless ones are cached by rate. A step gives the meter one exchange. The earliest end is computed only for a round that is not predicted. | Relay, 0.5% loss | 958, 967, 957 | 788, 790, 787 |
| | Relay, no loss | 691, 744, 632 | 640, 694, 588 |
| A schedule carries its repeated bytes, so the sensors' host draws no losses | Sensors with their encoding, 0.5% loss | 529, 542, 527 | 393, 406, 395 |
| | The same, no loss | 362, 394, 341 | 348, 379, 330 |
| Mobility blocks of up to four hours, not one (included above; two alternating runs) | Relay and sensors | 999, 959 | 921, 945 |
| A commit has one loop and no context manager, and frees extents by bisection | A store, its sync and its deletion | 453, 457, 491 | 378, 387, 405 |

A predicted round also drops its tables, which were half of the objects in a relay's checkpoint. That changed no time of the round itself.

The two jobs then ran with and without all of these, at the same time on the same three cores. The third pair had the sampler. Rows and versions were equal.

| CPU-s | Without | With |
|---|---|---|
| Relays | 41.7, 37.5, 39.1 | 38.6, 36.1, 39.4 |
| Sensors' hosts | 6.8, 6.0, 6.4 | 5.3, 5.1, 5.5 |
| Satellites | 39.8, 35.3, 37.7 | 39.2, 35.6, 39.2 |
| Training, which did not change | 87.5, 78.9, 80.5 | 88.8, 79.5, 81.2 |

That is 3% of the hosts' time over the training's in the mean, and nothing in the worst pair. In 15 versions a sensor trains about once, so the cache of rates hardly hits there. No long job was timed.

## Not kept

| Option | Result |
|---|---|
| zlib's level, window, memory level or fixed trees | A small frame takes 18 to 26 us with each, in a cold process. Level 1 saves 8 us of a sensors' frame and makes it 13% larger. |
| Link logs without compression | About 1% of the hosts' time, for 57 kB a version, which is 4% of the results |
| zlib-ng at level 1; ISA-L at level 0 | 12 us a small frame, and 10% larger; 11 us, and larger than plain |
| zlib-ng's CRC-32, which has the same values | 3 us instead of 49 for 216 KB, or about 1% of the hosts' time. It is the best remaining option, and needs a new dependency. |
| Fewer calls in an append | 1% of an append |
| Columns of steps by slices, and constant ones by `count` | 84 us instead of 88 |
| `POSIX_FADV_WILLNEED` for a replica's blobs before a scrub | 1.9 waits instead of 3, but 20% more CPU time |
| Larger reads in a scrub, or `POSIX_FADV_RANDOM` | 10% to 25% less for scattered versions, and 80% more for consecutive ones, which are the usual case |
| `pwrite` at the known end of a log, without the `lseek` | Not built: 0.3%, and it would overwrite frames that another process has appended |
| One append for a round's gradients and its result | Not built: the payload is stored between them, and history precedes a store |
| Link rows in memory until a later append | Not built: a kill would lose rows that `verify` needs |

## What stands in the way

Of the 21% for files and hashes, 3.6 are one hash of each received version and payload, 2 are the replicas' and holders' reading of their blobs, and 2.5 are the compression. Each of the other system calls is a write, a sync or a check.
No line of the cell has over 0.3% of the hosts' time. Much less needs a formula beside the trainer, which [was removed](field-rounds.md) because it repeats the trainer's rules.

## Wrong guesses

- The cell was taken for most of a relay's time. It is a fifth.
- The 1.7 TB that the full-size run wrote looked like amplification. It is 170 KB a contribution, and the relay's one sync has 120 of those.
- A third fewer calls in a round were expected to save a third. In a real relay, the cell's share fell by 8% and 19% in two sampled runs.
