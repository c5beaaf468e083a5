# Checkpoints throughout a job, within the disk budget

## Problem

A job kept only its last checkpoint, so a fork at version 170 of 180 took 792 CPU-s where an extension took 70. Continuing anywhere within 5% of a job's time needs over 20 checkpoints.
But a week of the field scenario had to fall from 3.3 MB a version to 1.5, of which `versions/` and the three archive copies are 0.95.

A checkpoint at version 28 was 50 MB, and grew with the job:

| Content | MB | Now |
|---|---|---|
| Versions, once each | 7.8, and 0.22 more for each | A range of numbers for an archive, and a number for any other copy |
| Former replicas' states and sums | 24, and 69 after 1,500 versions | [Deleted](archive-growth.md#former-replicas) |
| Relays' payloads | 12 | A span's checkpoint follows a commit, when one or two relays hold one |
| Units | 4.2 | Compressed, up to 64 in a file |
| Evaluations | 0.002 for each version | Chunks of 32, which checkpoints share |

The checkpoints at versions 48 and 96 were 5.2 and 5.9 MB, before their units shared files.

## References to `versions/`

A host compares each newly archived version's entry with its manifest once, and from then on saves only its number. A version that is not published yet is copied.
A checkpoint has a hash chain over its manifests, so a damaged version passes it over, after the resume has tried to repair that from the disks.

- Hard links were rejected: a copy of the run, or any tool that adds file sizes, counts them twice.
- References to the satellites' disks were rejected: a crash erases those, and a replay moves them.
- With frozen parameters, `versions/` has whole files, which can be a hundred times the archive's. Those jobs copy the archive once.

## Which to keep

Thinning by wall time depends on the machine, and a week on 32 cores has too few intervals of 45 s. So a checkpoint is due at the first commit of each span of versions.
With 48, a week has 26, which take about 0.12 MB a version, and a fork replays at most 4% of it. With 32 the directory would exceed 1.5 MB a version. A job keeps up to 64, because the restore itself costs about 2%. A job of 200 versions still replays up to a quarter.

A fork with other faults replayed from the start, because the saved schedule was the source's, and a cell may have run past a new fault.
The schedule is now rebuilt from the scenario at every restore, the earlier events are renumbered, and the checkpoint must be 2W and two rounds before the fork. `test_long_job.py` compares such forks with whole replays.

## The rest of a version's bytes

| | Before, MB | After |
|---|---|---|
| `audit/` | 0.43 | 0.12: the weights' common divisor of 8 is removed, and the byte planes of the zigzag values are Huffman-coded. Narrowing to int32 would give 0.22. |
| Contact cache | 0.17 | At most 14 files |

Without the cache, `contacts.csv` cost 57 ms for each simulated hour at the end of the job, and of each continuation. It is now appended hourly, and a checkpoint has the prefix's CRC-32.
Byte planes would also save 14% of each archive copy. That was not done: each replica would compress each version.

## The time of a checkpoint

For 2,000 relays in one process, the job waited 1.63 s with a file for each node, and 0.87 s with 64 nodes in a file. The files fell from 17.4 to 6.1 MB. The rest is the walk of the object graphs, which divides among the hosts.

Wrong guess: that compressing the blobs was cheap. It was in one process. With a process for each relay, each compressed the same version before it found the file, which was a tenth of a short sweep's CPU time. Blobs are now only packed.

## Result

A fork of the 5,000-version job at version 4,900 took 106 s, against the job's 2,478 s, and had the same manifest. It needed 38 s to copy and restore 4,800 versions.
Two checkpoints could then be 192 versions apart, so the worst case was about 5.5%; the span at that length is now 96.
Listing that job's archives takes 45 ms in each checkpoint, which is the part that still grows. Its checkpoints' units were 0.80 to 0.87 MB at every length.

A version of the field scenario, from its first 50 and 100: `versions/` 0.25 MB, the archive 0.70, `audit/` 0.13, logs 0.18, checkpoints 0.11 to 0.14, contacts 0.05 and other disks 0.02.
That is about 1.46 MB. The whole week was not run for this entry.

`season.toml` was killed at version 2,100 of 2,160. Its resume had the versions, metrics and contacts of a fork that ran on from version 2,020. It took 190 s of the job's 1,500:
about 70 s for 97 versions, and most of the rest probably for a verification that began again at version 0. The job's PSS rose from 276 to 377 MB, mostly in the verifier's process.
`plan` gave 20 minutes against 25, 421 MB of memory, and 716 MB of disk against 740.
A first form of that scenario, with 24 satellites, half-hour rounds and daily outages, was stopped at about day 42, because it needed an hour.
