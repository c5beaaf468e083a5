# Results of the fault campaigns at cdc722c

The checks of that release were more lenient than the present ones; see [verdict-rules.md](verdict-rules.md).

## Missed deadlines

Faults add more misses, because nodes learn of a slow or lost satellite only by a timeout. In the
seeded campaign, whose fleets have one to nine relays, 431 of 300,096 seeds miss a deadline (one misses two):

| Promise | What happened before the deadline | Seeds | Example for `--replay` |
|---|---|---|---|
| P4 | A node was slow | 150 | 5000803 |
| P4 | A satellite was lost | 126 | 5010241 |
| P4 | A relay or its sensors failed | 41 | 5006632 |
| P4 | No fault, on lossy links | 58 | 5013505 |
| P4 | No fault and no loss | 25 | 5004141 |
| F1 | In a run with faults, the aggregator set before its successor started | 29 | 5012649 |
| F1 | A handoff was repeated | 1 | 5294565 |
| P3 | A copy was rebuilt 57 s late, after two losses | 1 | 5299280 |
| None | A takeover after two losses took over W/2 for each | 1 | 5230158 |

The median P4 miss is 92 s. A change of the protocol changes what a seed does.

## Campaigns

Measured on AMD EPYC virtual machines. The full fleet has 80 satellites, 200 relays and 20,000 sensors, and
ran with `--set data.path=wildlife30.npz`. The tiny one has 40, 6 and 48, and built-in data. No run
had a violation, except as noted.

| Command | Workload | Result |
|---|---|---|
| `tests.seeded` | 300,096 seeds from 5,000,000, on built-in data | No violation of P1, P2, P5, F2 or F3. **431 seeds miss a deadline**; see [Missed deadlines](#missed-deadlines). |
| `tests.faults.geometries` | 500 geometries from seed 5,000, without faults, on built-in data | 489 are clean. 6 are refused, because no relay ever sees a satellite. 3 fail at `stop.max_commit_gap_s` without a violation. **2 violate P4** (5124 and 5169, both with no staleness allowed and a training longer than W); see [Missed deadlines](#missed-deadlines). |
| | 512 more from seed 6,000 | 6 are refused for the same reason. **2 violate P4** (6036 and 6509). |
| `tests.seeded.mutations` | 23 rules, the quorum of three among them | A directed test or a seed catches each; 600 seeds alone catch 13 |
| `scheduled_faults.py` | `faults.toml`, 2 seeds | Every fault fired, no cold start, the same digests with `--processes 8` |
| | | Commit gap: median 480 s, worst 489 s, the partition included; 3W is 1,044 s |
| | | Takeover, 8 times: median 81.5 s, worst 86 s; W/2 is 174 s |
| | | Final macro recall 0.602, and 0.593 without faults |
| `takeovers.py --set training.sensors_per_round=1` | `faults.toml`, 4 seeds, the next aggregator lost too | Takeover: median 106 s, worst 110 s |
| `kills.py` | `lab.toml`, 2 jobs; tiny, 25 jobs on one core, 2 of them in 12 processes | No hang in 828 SIGKILLs and 422 SIGSTOPs, with 182 deleted and 129 old disks, and the aggregator with a replica 60 times |
| `sweep_kills.py --processes 16` | Tiny, 6 sweeps of 8 jobs on standing hosts, with 24 signals to their processes | Every job had an undisturbed one's history; no process or socket remained |
| `satellite_pairs.py --skip-empty-disks` | Tiny, 3 jobs, one with 10 losses of two archive holders | Every version byte for byte, without each of 290 pairs |
| `resume.py` | 10 relays on lossy links, 8 kills of everything, each resumed in 1 to 1,000 processes | An uninterrupted job's history |
| `power_loss.py`, also with `--replay` | Tiny, 2 jobs each, 4 losses a job | No version lost; a replay gave an uninterrupted job's history |
| `disk_errors.py` | Tiny, 8 corruptions and 4 full disks | Each was repaired, or gave a clear error and resumed |
| `excess_losses.py` | Tiny, 7 faults beyond the assumptions | 4 finished and 3 failed with a reason; P3 was reported for 3 |
| `placement.py --placements one_process default` | Tiny, 18 faults on every trigger | The same digests in both |
| `mobility.py --versions 6` | `lab.toml`, half of the sensors moving every 180 s | A moving sensor completes 0.70 of a fixed one's steps; every step has an outcome |
| `checked_faults.py` | `scheduled`, `signals`, `disks` and `sweep` | Both checkers accepted every run |
| | `periodic`, with 563,486 parameters and 5% loss; and with 250 versions, crosslinks of 200 kbit/s and 186 unplanned faults | The same |

`burst.py` runs `burst.toml`, here for 2 seeds. No link exceeded its budget. Recall is a mean over the last
ten versions and the seeds; the other cells are ranges.

| | `longest_unserved` | `first_come` | Unconstrained links |
|---|---|---|---|
| Longest wait for inclusion, in versions | 5 | 46-48 | 1 |
| The slow region's inclusions per relay, over the others' | 1.17-1.18 | 2.09-2.11 | 1 |
| The same for merge weight | 1.16-1.17 | 2.04-2.05 | 1 |
| Complete uploads accepted | 100% | 99% | 100% |
| Recall of the four exclusive species | 0.896 | 0.931 | 0.890 |

In this geometry `first_come` favours the slow region and starves the easternmost one.
