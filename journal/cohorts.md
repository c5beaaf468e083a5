# Cohorts: one execution of the protocol for several jobs

## Problem

A job of `field.toml` spent 48% of its CPU time in training, 42% in hosts and 5% in its coordinator, and three rounds of
tuning the hosts had gained little. Most of a host's cost is the slot's own work, so even `--processes 1` gains only 1.37.
But no size or time depends on a computed value. Two learning rates differed in 0 of 4.9 million rows of a simulated day, once
digests, checksums and losses were masked. So such jobs can run the protocol once.

## Decision

A sweep starts such jobs as one task. Every node keeps its process, and every member its own run directory, disks, syncs,
hashes, evaluator, checkpoints and verdict. The nodes hold a `MemberValues` wherever one job has a digest, a version, a payload or a loss.

| Question | Choice | Reason |
|---|---|---|
| The value's type | A class of its own, with slices, `+`, `len` and `==` | A subclass of `bytes` passes every call that nobody has adapted, with one member's bytes. This class raises `TypeError`. |
| Its type in messages | `Any` at run time, and a MessagePack extension | msgspec calls a hook only for an unknown object, so a job alone runs no Python code for it. A struct would be encoded without a hook, and a link would then be charged for all members. |
| Its hash | A constant | See below. |
| A round | One request, whose worker computes all members | The dispatcher and the relay are woken once. Separate requests were not measured. |
| A checkpoint | The graph is encoded once, with an index for each member value. Every member stores it with its own values. | Each member has an ordinary checkpoint. Any members whose graphs are equal can be restored together. |
| Leaving | The task ends, and the scheduler groups its members again | Stops, divergence, failures and cancellation share one mechanism with every other restart. |
| Grouping | Equal keys outside `VALUE_KEYS`, then equal digests of the built worlds, then agreement on each decision | A shared execution cannot notice every wrong grouping: with `local_epochs`, `data.clips_per_sensor` changes the timeline through the partition alone. |

**Equal digests in one member.** The protocol finds blobs by digest, and sends a replica none that it has. A member whose
weights never change therefore has another timeline than the others, without any defect. With the first member's digest as the hash,
a lookup would miss that match in the second member, silently. With a constant hash, every lookup compares all members, and
raises `CohortSplitError` if only some match. For the same reason no digest of a cohort is plain, even if all members have the same one.
The tables have about ten digests, so the collisions cost little. This check caused 50 of the 166 splits in the trials below.

**A stop.** A checkpoint cannot hold a pending stop, since an extension must be able to start from it. When only some members would stop, all are
saved in the commit's slot without a stop, and marked. Each decides when it is restored, by its current limits. So none repeats any work.
After a divergence, all return to the last checkpoint instead, because the slot is half done.

## Measurements

Wall and CPU seconds of whole commands, with verification and the report, alternately with `runtime.cohort_size = 1`. They ran on 4 vCPUs of a Zen 5
machine whose other cores were overloaded, so equal runs differed by up to 50%. In every row, all verdicts were clean and the final digests equal.

| Jobs | Alone: wall; CPU | Cohorts: wall; CPU | Gain: wall; CPU |
|---|---|---|---|
| `field.toml` to 4,800 s, 2 rates x 2 seeds | 70.5, 78.3, 74.8; 253, 281, 269 | 54.4, 66.0, 60.6; 201, 243, 224 | **1.23; 1.20** (medians) |
| The same, 8 strategies of one seed, so one cohort | 118, 151; 419, 572 | 91, 120; 306, 395 | 1.30, 1.26; 1.37, 1.45 |
| 8 strategies x 2 seeds, to 2,400 s | 138; 526 | 110; 398 | 1.26; 1.32 |
| `lab.toml` to its target at version 4 or 5, 2 rates x 2 seeds | 35.0; 124 | 37.8; 131 | **0.93; 0.95** |
| The same, 8 strategies of one seed, at versions 5 to 7 | 76.6; 290 | 81.2; 255 | **0.94**; 1.14 |

The estimate was 1.2 for pairs and 1.5 for eight. Eight reach less: a lone cohort left 16% to 18% of the cores idle. These jobs are also so short that
their own checks, verification and reports probably weigh more.

`tuning.toml` on 32 vCPUs, one run each. The host was contended during the first.

| `runtime.cohort_size` | Wall, s | CPU, s |
|---|---|---|
| 2 | 97.6 | 2,641 |
| **4**, which `"auto"` chooses there | **78.7** | 2,155 |
| 8 | 86.7 | 2,007 |

Two cohorts of eight leave 28% of the cores idle. `choose_cohort_size` therefore minimises the Euclidean norm of two bounds: the CPU time over the cores, and one cohort's serial time.
Its constants come from a job's serial path and the table above, and are not fitted to other fleets.

**Exactness.** `tests/seeded/cohort_trial.py` runs 2 to 4 members with faults, random checkpoints and random partitions, and compares each one's rows,
versions and disk values with its job alone. None of 1,732 members differed in 639 seeds: 0 to 340 without the two long jobs, and 100 each with
commit rules, unequal sensors and robust merges. They had 997 restores and 166 splits, and 78 members failed as they do alone. The trial crashes nodes only between slots.
`tests/experiment/test_cohorts.py` kills real processes.

## What failed

- **Early stops.** A split costs each member a checkpoint and a restore, about two versions, and a pair saves each a sixth of a version per version.
  The last two rows of the first table lost time. So `"auto"` forms no cohort of jobs with a target or a plateau until the ended ones have had 24 versions.
- **Comparing pickles of the worlds.** A contact plan's caches differ between the process that computes a block and one that maps it, so the first member
  was split off. The plan is compared by its source's digest and its first block.
- **The plan of a round** has the relay's local tensors, which no trial had. The dispatcher refused the opaque value, as intended, and a test on real processes found it.

## What stands in the way

- **Idle cores.** A cohort does not train ahead, and no other machine computes its rounds. Its dry run could use the first member's world and checkpoint,
  and would cost an eighth for each of eight members. `VersionChain` would need `RoundResult.read_update` and the cohort's merger, and the standing dispatcher a `RoundCache` without a network.
- **Few jobs for each machine.** With 2.5 on 8 cores, as `week.toml` has on 16 machines, a pair saves 17% of the CPU time, but a lone job idles for 26% of its span. A worker forms no cohort there.
- **Users' models** need one workspace for each process, so their jobs run alone.
