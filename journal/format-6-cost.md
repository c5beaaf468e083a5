# What format 6's checks cost the main job

Format 6 adds a checksum for every record, a final check of each job's files, a scrub that reads the device, two kinds of logged event and the digests of a job's resolved inputs.
Each was kept whatever it cost, because each closes a way to lose data or to answer wrongly. The question was what they cost together.

`week.toml` with `stop.max_time_s = 4800`, on 32 otherwise idle vCPUs (AMD EPYC), alternately:

| Commit | Wall, s | CPU, s |
|---|---|---|
| ce4b07bf | 129.4, 125.3, 126.7 | 3,785, 3,416, 3,483 |
| 14a2b321 | 137.0, 132.6, 130.4 | 3,778, 3,661, 3,556 |

The median wall time is 4.6% longer, and lies outside the earlier range. The CPU times overlap.
All 40 final digests were equal in all six runs, and every verdict was clean.

The cost was not divided among the changes on this workload. [Checksums](record-checksums.md) and [valid copies](valid-copies.md) have their own figures, from smaller jobs.
These jobs have nine versions each, so a fixed cost for each job weighs more here than in a whole week, which was not measured.
