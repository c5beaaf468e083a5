# The independent campaign

The earlier campaigns used geography and faults that the protocol's authors chose. So
`checker/run_campaign.py` draws them from a seed, and both `verify` and the independent checker judge
each run. Campaign seeds 9100 to 9104 gave 35 runs on one machine, 10 of them with 200 relays. Five more
ran on three machines: a power loss, a destroyed machine, partitions above and below the hang timeout,
and a killed launcher. None lost or doubled a contribution, forked a version or missed P4.

| Disagreement | Cause | Decision |
|---|---|---|
| 3 of the first 7 runs had a contribution that was acknowledged, merged and later `superseded`. Only `verify` accepted them. | A relay with a rolled-back disk resends old work, and the record keeps one outcome for each relay. | A second outcome is allowed after the relay's crash, if it is not a different decision. The manual had promised exactly one. Repeating the acknowledgement would need every old outcome in the record. |
| A drain had 5,792 s between two versions, with 3W = 1,332 s. | Training had stopped, and the last relays had no coverage. `verify` ends P4 there. | The manual now says so. |
| The new check of exclusive species failed in a job of 6 versions: recall 0.02. | The region's relays were first merged in version 5. Run for longer, the same seed reached 0.68 at version 9. | The check was wrong. It now needs the region in 6 versions. |
| After each partition, the machine was absent from the next job. | Dask removed the worker after about 25 s, and the worker exited once the partition ended. | The manual now says to restart it. The running job kept its digest through a partition of 40 s. |

In 26 of the runs, 254 handoffs were in time and 99 were late: 88 because the aggregator's term had
started over no region, and 11 because of a fault or a cold start.

## Second campaign: large models, plug-ins and descriptor limits

The scheduled round, deferred reading, shared blobs, versions in parts and fewer hashes had each been tested by itself, on the default
model and as root. `benchmarks/campaigns/mixed_faults.py` crosses four kinds of real fault with eight workloads, whose regions, orbits and
links (fast, slow or lossy) come from the seed. Every job runs under `ulimit -n 1024` in a user namespace, which matters: root is exempt from
the limit on descriptors in transit.

| Promise | Source | Judged by |
|---|---|---|
| P1 to P5, F1 to F3 | `docs/reference/guarantees.md` | `verify --exact` and the independent checker, on every job |
| A resume, an extension, or the death of a coordinator, an evaluator or a pool's process changes no result | `docs/reference/checkpoints.md` | The history, manifests and metrics equal those of one undisturbed process |
| So does placement, and a sweep's result is the seed's own after the death of a standing host | the same | The same, for each job of a sweep |
| A full file system gives exit status 1 and its message, and the job resumes | `docs/reference/guarantees.md` | A tmpfs that shrinks at a random version, then the same comparison |
| Every version survives two lost disks during a job, and a cold start keeps it | the same | `recover` after a kill, without the aggregator's and a replica's disks |
| A relay's state takes effect with its acknowledgement | `docs/reference/extending.md` | Each payload carries a count of acknowledged rounds, which must equal the relay's earlier merges |
| A crash restores no charge | `docs/reference/data.md` | No reported level rises, and a depleted sensor sends no step |
| No process or temporary file outlives a command | `docs/reference/architecture.md` | A private `TMPDIR` |

Seed 75, at e053509, had 27 cases and 45 jobs with 7,548 merged contributions: 267 SIGKILLs, 155 SIGSTOPs, 40 resumes (26 with a checkpoint), 9 cold starts,
7 pairs of lost disks and 4 full file systems. Every promise was kept in every job, and all 38 compared results were exact. It takes an hour of CPU time.
Seed 8842 repeated it at 3c2e83c, after the last fix: 47 jobs with 7,829 contributions, 272 SIGKILLs, 151 SIGSTOPs, 42 resumes (29 with a checkpoint), 8 cold starts,
7 pairs of lost disks and 4 full file systems. Every promise was kept, and all 40 compared results were exact.
Earlier forms of the script ran 79 more jobs on seeds 71, 72 and 74.

| Finding | Cause | Decision |
|---|---|---|
| A sweep of a 1.2 MB model with 70 relays and 200 s of latency stopped for ever under `ulimit -n 256`, with 257 descriptors in transit. | A relay's standing host read no frame until its next grant. Each unread segment holds a descriptor, and Linux limits those for each user, so no gateway could send. | Hosts that share blobs read at once. |
| The test of that failed for another reason: "only 9 of 52 processes could be started; raise ulimit -u". | A forker passes its children's sockets as descriptors too, and took the limit for an error. Its parent also read one forker at a time. | Every sender waits at the limit, and the parent reads all forkers at once. Without that wait of 1 ms, hosts spun on a writable socket. |
| The checker rejected `trained_clip_count` in a job of 100 versions. | The model had converged, and 89 contributions had one digest. The checker looked up clip counts by digest alone. | It uses the id too. |
| The checker rejected W in 4 jobs: 1,164 s, for example, against a median of 981 s. | The passes of a job of 5W are a poor sample. That plan's median is 1,164 s over four hours, and 1,218 s over a day. | If the job's passes differ, the plan's first day decides. |
| One sweep's history differed from its reference. | The source was rebased between the two runs, across a change of the protocol; their `build` digests differ. | Run campaigns from a checkout that does not change. |

Three smaller sweeps did not reach the deadlock, because every grant drains a host; the most that they had in transit was 177.

Other probes, each made once:

| Probe | Result |
|---|---|
| One bit changed in whole payloads, between relay and gateway or on a crosslink | The aggregator merges them. `verify` reports P2 from the checksums, and the job exits with 1. With `--no-verify`, nothing would find it. |
| The same in whole versions, in their parts, or in an archive poll | The job fails. |
| The same in an upload's parts, or in a replica's blobs | The upload is repeated, or the replica restarts. The checker recomputes every version. |
| One bit written into a shared file, whose digest nobody recomputes, as a gateway or relay first sends it | A payload gives P2, and a version P1 and P3, in 5 jobs. A version that changed only after every disk had it would be trained on unnoticed: the files are mapped read-only, but not sealed. |
| 3 jobs with 200 relays and a 1.3 MB model, under `ulimit -n 1024` | No process was seen with over 444 descriptors. |
| 16 jobs on 100 hosts, under `ulimit -n 132` | All finish. |
| Shared files, over 140 versions of a sweep on lossy links | Between 26 and 40, with no trend |
| A full `TMPDIR` | The jobs fail with "No space left on device", which does not name that directory. |
