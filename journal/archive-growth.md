# The archive: no cost that grows with the job

## Problem

With 10 relays and the lab's model, a version took 0.26 s at first and 0.85 s by version 2,000. Each holder read all of its versions in every W,
because a silently corrupt copy had to be rebuilt within 3W. That bound forces a cost that is quadratic in the job's length.

## The scrub

| Option | Why not |
|---|---|
| A cursor that reads a fixed number of versions at each poll | New versions shift the others within a pass, so the bound is up to two periods. |
| A budget for each holder | The holders become more numerous as the shards fill, so the total still grows. |
| Chosen: a version is read again after a period of max(1, N/B) × W | The whole constellation then reads B versions of each copy in each W, and an archive of up to B versions behaves as before. |

B is 8 MiB of versions, from 32 to 128. The lower limit keeps the former bound for every job of one stripe. The upper one is for tiny models, whose cost is in the calls.
A lost or rewritten disk never depended on the scrub: each satellite accesses its file at each multiple of W.

A poll also listed every version of the shard three times. The inventory is now a bit mask for each 32 numbers, with the first gap of each shard.

## Wrong guess: that the scrub was all

With that alone, a version took 0.35 CPU-s in the first 150 and 0.44 from version 900 on, and then stayed there. The rise ended where the 26th shard began.
Each of 78 holders answers two polls in a W, and searches a route for each answer. Three concurrent jobs on one core, with stripes of one version so that all shards fill at once:

| Shards | CPU-s a version | Bytes of links/ a version |
|---|---|---|
| 1 | 0.344 | 11,300 |
| 4 | 0.359 | 13,000 |
| 26 | 0.412 | 18,700 |

- Longer stripes only postpone that cost, and make the first tenth cheaper still.
- Polling a complete shard less often takes the time from its repair.
- Chosen: shards exist so that a repair is short, so there are only as many as the crosslinks need. At 10 Mbit/s that is 4, and at 500 kbit/s still 26.

A holder's disk is then six times as large, so three things that were proportional to it had to go. A restore writes it in batches. The end of a job does not rewrite it to free a megabyte.
A replica's short-lived blobs no longer fill the root with deletions, which had rewritten the index every few commits.

## Former replicas

Eight satellites join the replica set for each version, and each kept its last record. After 1,500 versions they held 76 strategy states and 112 sums: 69 MB, or 25 MB compressed, in every checkpoint.
Reading them in every W was 5% of the job's time.

| Option | Why not |
|---|---|
| Delete them on `Retire` | That record can still be the best one for a cold start. |
| Delete them some terms or windows later | In an idle fleet the state is still current, and would be sent again. |
| Compute the states again at a restore | It needs the user's strategy, and an open sum cannot be computed. |
| Chosen: the announcement names a committed version | A record before that version is refused by every election and cold start. |

The field is omitted before version 32, so short jobs keep every byte of their logs. With it from version 0 on, 240 seeds of the campaign released blobs 2,903 times, without a violation.

## Result

One run of 5,000 versions in one process, on a busy machine. Its tenths took 0.366, 0.389, 0.391, 0.379, 0.402, 0.378, 0.371, 0.406 and 0.394 CPU-s a version.
The load varied more than that, so the last tenth shared its core with the first tenth of a new job: 0.446 against 0.428, or 1.04 times.

Memory rose from 266 to 310 MB, or 1.17 times, which misses the goal of 1.1. The evaluations have since been kept encoded, and one process's disks share their keys.
By their sizes that saves about 17 of the 44 MB, but the run was not repeated.

## Left

- A disk's index is in memory, at about 3 KB a version over the three copies, and is rewritten after every 14 versions that a holder gains.
- With a fault that has `disk = "old"`, a holder's whole disk is copied in each round in which it writes. That still grows with the job.
- A holder that restarts with its disk hashes its whole shard.
- While a region's links are down, its relays repeat their requests in every slot. An outage of 90 minutes a day for 15 of 50 relays was about a third of that job's samples. It does not grow.
