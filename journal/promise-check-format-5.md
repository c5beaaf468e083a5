# An independent check of format 5 under real faults

Carriers, the archive's repair, solar fleets and BatchNorm's correction had been tested in one process, but [the campaign of real faults](promise-campaign.md) had none of them.
So `mixed_faults.py` gained the workloads `ground`, `split`, `solar` (about two days of duty cycles, batteries and link outages), `batch_norm` (with the mixup plug-in) and `crash_faults`,
a `fork` case, and SIGTERM. It also exports the history after a kill of a run's launcher, and requires each adoption and acknowledgement of it in the final history.

## The promises

| Promise | Source | Judged by |
|---|---|---|
| P1: one chain of versions, which every client sees in order | guarantees.md | `verify` and `checker/` |
| P2: an acknowledged contribution is in exactly one version | the same | Both, which recompute every version |
| P3: a version survives any two lost satellites or servers | the same, ground.md | Both, and `recover` after a kill without two disks |
| P4's rules 1 to 5, F1, and F2's rates and bound | the same | Both |
| P5 and F3: one true outcome for each contribution and step | the same | Both |
| What a client has received is final, also through a cold start | guarantees.md | The history at a kill against the final one |
| A killed or stopped worker, evaluator, coordinator or launcher changes no result; nor do SIGTERM, `--processes` or an extension | checkpoints.md, commands.md | History, manifests and metrics against one undisturbed process |
| A sweep's job has its seed's result after a host's death | checkpoints.md | The same |
| A fork shares its source's past, and its `scenario.toml` repeats it | checkpoints.md | The same, and the source is unchanged |
| A full file system gives exit status 1, and the job resumes | guarantees.md | The same |
| A lost, paused or cut-off worker, or a killed launcher, costs a cluster only time | cluster.md | The same, with three workers in network namespaces |
| A spread job on three machines loses nothing with one of them | cluster.md | Both checkers |
| Joined commands can be killed, paused, cut off or added, and no result changes | joining.md | `joined_sweeps.py` |
| The Slurm array survives pre-emption and wall times | joining.md | Its script on Slurm 22.05, against a plain sweep's digests |
| No process or temporary file outlives a command | architecture.md | A private `TMPDIR` |

Not checked here: power loss, TLS, different CPUs, earlier formats, a real NFS server, and fleets of over 20 relays.

## Results

Most runs were on a tmpfs, because the disk was saturated. That changes nothing for a killed process, but tests no sync.

| Commit | Seeds of `mixed_faults.py` | Cases, with the cluster's | Jobs | Contributions | SIGKILL, SIGSTOP | Results equal to the undisturbed | Failed cases |
|---|---|---|---|---|---|---|---|
| bc9ceea3 | 5101 to 5103 | 10 | 12 | 2,317 | 109, 73 | 9 of 9 | 0 |
| 6ec61d0a | 5111 to 5114 | 14 | 22 | 4,522 | 81, 60 | 18 of 18 | 2 |
| 903ce4f7 | 5113, 5115 to 5117 | 7 | 11 | 1,732 | 39, 48 | 11 of 11 | 0 |

Together they had 44 resumes, 7 cold starts, 6 pairs of lost disks, 34 other lost or old disks, one full disk, 5 destroyed workers and 4 partitions. Every version and contribution of a finished job was right.
At bc9ceea3, further cases were ended unfinished for lack of time, and are not counted. Seed 5117 has no payloads, so that a fork can take its source's checkpoints, and only `verify` judged it.

| Trial | Commit | Result |
|---|---|---|
| `joined_sweeps.py` from seed 51000 | bc9ceea3 | 34 of 34 schedules pass. |
| The same from 52000 | 6ec61d0a | 97 of 98 |
| The same from 53000, and 52063 again | f184590d | All 17, and that one |
| Slurm, three jobs on three tasks | bc9ceea3 | 4 pre-emptions among 37 restarts, and equal digests |
| Slurm, two jobs on three tasks | 6ec61d0a | 4 pre-emptions, and equal digests. The idle task computed over half of the rounds in the jobs' last attempts, through `--host`, which was a loopback address there. |

A first Slurm attempt timed out while it waited for three departures. Its script pre-empted after a fixed 12 s, when the status showed only two live commands. It now waits for three.

## Findings

| Finding | Decision |
|---|---|
| The history of a fork that was killed during its replay had its source's later rows. | [Fixed](bugs/source-rows-in-fork-history.md). The unchanged case then passed. |
| SIGTERM just after a command's start gave exit status 1. | [Fixed](bugs/termination-before-parsing.md) |
| Seed 511101 of `solar` missed P4's rule 2 by 1 s, by both checkers, and does so without any real fault. | Open, with an expected failure |

That miss is systematic. Five relays had contact but empty batteries, which made every interval eligible, and the other two were in an outage. So a commit was due one ideal cycle after the outage's end.
The relays adopted the version 4 s after it, and trained for 103 s against an ideal 101 s. The tiny fleet with unequal sensors misses rule 1 in that way on 4 of 4 seeds, by 3 to 7 s, and not with equal sensors on the one seed tried.
A fix could have the relay train first with its fastest sensor after an outage, which changes results, and it was not tried.
