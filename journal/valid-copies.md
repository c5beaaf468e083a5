# What a valid copy is

## Problem

Five readers had five rules. The scrub trusted the index in memory, and the repair any archive entry.
`verify` counted blobs during the run, and at its end only the archives and the highest record. A cold start
and `recover` trusted the highest record on any disk. Independent tests turned each difference into a wrong answer:
`recover` returned an uncommitted version and a discarded one with status 0, and P3 passed a copy that it did not read.

## The rule

A copy is a version's entry, in the archive or in the record, with both blobs, all readable from one disk alone.
It must continue the chain of parents. Whether it is *committed* is a separate question: after two losses a
committed record can be on one disk, exactly like an uncommitted one. So a cold start adopts it, and `recover` writes
it to `unconfirmed/`. `protocol/archive/chain.py` has the rule, and `verify` its own copy, against `versions/`.

| Evidence of a commit | Why it holds |
|---|---|
| An archive entry, or a record that lists a holder of the version or has dropped its sum | The aggregator does these only after the confirmation. |
| A child | No round closes before its parent is confirmed. |
| Records of one term on a quorum | Every later term adopts it. Records of different terms prove nothing, as in Raft. |
| The reader's log | A client saw it. It is optional, and keeps the last version of a job that SIGTERM stopped out of `unconfirmed/`. |

A finished job has every version in three archives, so it needs only the first.
The log first outranked any number of disks, but a restored backup can make it [outdated too](bugs/outdated-reader-log.md).

## Discarded versions

An extension discards its drain outside the simulation. The drain's versions were committed, and an old disk proves that.

| Option | Result |
|---|---|
| Follow the parents down from the highest record | Wrong. A long drain reaches a higher term than a short extension. |
| A hash of each shard in every poll | It would change the size of messages, and so every job's results. |
| Each holder checks its own parents | The discarded versions are a suffix with valid parents, and the child may be in another shard. |
| A generation number in each disk's root | Exact, but not for stored runs. A node would erase a disk because of one number, which spread jobs and partial restores can get wrong. |
| Each host compares its disk with `versions/` | During a replay that directory still has the drain, and a worker has none. |
| Count the disks behind each branch, and let the coordinator clear a disk before its boot (chosen) | At most two disks are old, so three decide. With fewer, and without the reader's log, the rest is unconfirmed. |

The coordinator deletes a version only if it is beyond the latest, or differs from its manifest and has a [committed rival](bugs/copies-deleted-without-a-rival.md) in the chain.
The manifest alone would let one flipped bit in `versions/` delete all three copies at a cold start.

The disks' contents cannot expose a discarded version that has no rival yet, so a rewind [lists its digest](bugs/discarded-version-without-a-rival.md) beside them.
One case remains: a spread job's coordinator cannot reach the workers' disks before a boot.

## The scrub

The first version dropped the page cache every 60 s of wall time, to spare the main job. That is hundreds of W,
while the promise is one, and the measured cost did not justify it. All figures are from a busy machine with ext4.

| One W's checks on the 32 used disks of `lab.toml` at 40 versions | Sum | Slowest disk |
|---|---|---|
| From the cache | 12.7 to 13.2 ms | 3.1 to 3.2 ms |
| From the device | 31.1 to 33.7 ms | 6.0 to 6.8 ms |

That job took 4.7 s of CPU time for each W. The worst case is a tiny model in one process, where nothing overlaps the reads.
These are three concurrent runs of each variant of `tests/scenarios/tiny.toml`, with 600 versions:

| Variant | Wall time | CPU time |
|---|---|---|
| No check of the index, from the cache | 80.3, 62.6, 64.4 s | 58.1, 53.3, 54.9 s |
| The index too, from the device (chosen) | 89.7, 71.4, 73.6 s | 60.9, 57.4, 59.0 s |
| Also every version in every W | 98.8, 79.6, 80.5 s | 68.1, 64.4, 65.0 s |

The last row would close the window in which a large archive's corruption stays unnoticed. It costs another 10 to 12% of the CPU
time at 600 versions, and its total grows with the square of the job's length. So the period stays N/B x W. A version is at risk only
if one copy is corrupt and both others are lost before a repair has read them, which is three faults.

No cheaper scrub exists. A flipped bit shows only when its byte is read, so a bound of 3W reads every copy in each 3W. A week has about 1,700 W and 1,280 versions.
At about 0.2 MB a version, that is 560 passes over a mean of 640 versions in three copies: about 200 GB from the device for each job, by this estimate.
