# Deterministic simulation testing

## Problem

The bugs that lose data need two or three faults at exact moments. A full-fleet job with real kills
takes two minutes and cannot be repeated exactly.

## Decision

`tests/seeded` runs the real protocol, link model, supervisor and main loop in one process, with a
tiny model and disks in memory. A seed picks 5 to 12 satellites, a contact plan, link impairments,
scenario faults and crash rates. A crash falls before the history write, the store or the sends, or
among the sends. After 1,200 s the faults stop, and two more versions and a drain are required. A seed
costs about 0.5 s.

The seeds have three modes, because one rule for all would be too weak: within the promises' budget
there may be no cold start, with surviving disks no failure, and with destroyed disks only the failure
that names what a client saw.

## What it found

Every change of the protocol redraws the schedules, so a seed number holds only for its commit.

| Finding | How rare | Fix |
|---|---|---|
| A rolled-back relay kept a newer contribution open, because the retained one was matched by digest only | 5 of the first 300 seeds | `627e4f3` |
| A resume with too few satellites up never tried again | 19 of 11,800, the first at seed 953 | `fd1dcf0` |
| A replica with a corrupt blob, kept out of elections, left no quorum and no cold start | 3 of 9,400 | `89b8fbd` |
| A deposed aggregator failed the job at a contribution to a later version | twice in all runs until then | `a5a2456` |
| With three disks lost, a cold start installed a deposed aggregator's unconfirmed version. It had the committed one's weights but another closing time. | 2 of about 55,000 | `a94e963` |
| An unconfirmed joint record below the highest write lost three members. Candidates adopted it, and the supervisor, which watched only the highest and the confirmed write, made no cold start. | 1 of about 55,000 | `58ea5de` |

900 clean seeds had looked like enough, and the next failure was seed 953. The last three findings
needed tens of thousands. The full campaign was abandoned seven times, each time for a fix.
At `58ea5de` all 100,000 seeds passed, in 13.5 core-hours.

## What it missed

It checks safety and eventual progress, so it passed anything that only costs time. A handoff that
cancelled itself was found by a job on real processes, and a takeover slower than W/2 by a directed
experiment (`replication.md`). It also had no silent corruption and no long gaps in coverage until
bugs were suspected there. Nor did it judge P4's 3W or F2, until [it used `verify`](#judging-every-promise).

## Mutations

`python -m tests.seeded.mutations` removes one rule at a time. A directed test caught each of the first 19.
The campaign alone, with at most 1,000 seeds at `2e4eaa0`, caught ten:

| Mutation | First failing seed |
|---|---|
| `unconfirmed_version_is_served`, `lower_base_is_refused` | 0 |
| `lower_base_is_merged` | 1 |
| `quorum_of_two` | 2 |
| `outcome_ignores_payload_digest` | 62 |
| `restarted_replica_counts` | 154 |
| `no_write_back` | 272 |
| `no_joint_change` | 592 |
| `incarnation_from_disk`, `node_revives_its_record` | 0 and 4, but as stalls, not as the forks that the rules prevent |
| `replica_stores_lower_record`, `replica_ignores_its_promise`, `joint_record_needs_one_quorum`, `replica_trusts_stored_blobs`, `corrupt_replica_keeps_running`, `contribution_not_on_disk`, `no_boot_nonce`, `nonce_needs_no_write`, `sensor_accepts_unconfirmed_version` | none |

So a clean campaign says little about those nine rules, and the directed tests carry them.

The runner itself misled twice. It once reported every mutation as not caught, because its
subprocesses could not import a dependency; that is now an error. And one mutation was "caught" by a
KeyError in its own replacement text. Reading each failure also paid off the other way: one had nothing
to do with its mutation, and was the deposed aggregator above.

## The quick set

A fixed set of 90 seeds stopped reaching the refused duplicate after an unrelated change. That branch
occurs about once in 100 seeds. Shorter rollbacks did not make it more frequent (1, 1, 1 and 0 in four
sets of 90), and nor did one relay that crashes ten times as often (1, 1, 0, 0). The quick set now runs
90 seeds and then continues until it has reached every branch, up to 500.

## New seeds after a clean campaign

Seeds 0 to 99,999 were clean at `58ea5de`. A later run from seed 200,000, stopped about half way,
failed at 201,844 and 278,292 with a merged payload that was never sent. A relay stores a result that
lies ahead of the clock, on the assumption that it only waits until then. But a late copy of a grant
for its previous payload, which the tiny model had made identical, started the upload 11 s before the
training ended. A relay now ignores grants until it has asked, and seeds 200,000 to 299,999 are
clean at `63a3f76`. So a clean campaign of this size can
still miss a fault that occurs about once in 50,000 seeds.

## Judging every promise

The campaign above drew only fast links and short jobs, and had its own weaker checks. Now each trial writes
a run directory that `verify` judges, and a seed picks one of eight profiles (`docs/reference/guarantees.md`). That
doubled a seed's cost, to 1.1 s. The independent checker has its own P3 and P4, written from the promises' text.

On the last release's protocol (`55b9764`, with disk changes logged), 134 of seeds 0 to 199 fail:

| Fault | Seeds of 200 | Example |
|---|---|---|
| A version adopted twice | 78 | 0 |
| A wrong or missing outcome | 30, and P5 in 38 | 9 |
| Late or repeated handoffs | 6, and F1 in 36 | 95 |
| P4: a slow aggregator, or a round left open before a gap | 24 | 159, 32 |
| P3: repair time grows with the job | 5, and 4 of 9 `long_job` seeds | 1007 |
| Duplicates multiply along a route | 1 | 5 |
| A takeover slower than W/2 | 1 | 53 |

Runs on the corrected protocol. A run's seeds were new when it started.

| Commit | First seed | Seeds | Failed | P3 | P4 | P5 | F1 |
|---|---|---|---|---|---|---|---|
| `d8844cd` | 1,000,000 | 300,096 | 585 | 4 | 487 | 71 | 23 |
| `7542d7e` | 2,000,000 | 115,200 | 203 | 1 | 196 | 0 | 6 |
| `ee1fde4` | 4,000,000 | 68,000 | 141 | 1 | 136 | 0 | 4 |
| `a99700c` | 5,000,000 | 300,096 | 431 | 1 | 400 | 0 | 30 |

None violated P1, P2, F2 or F3. The goal of no violation is not met. `docs/reference/guarantees.md` has the last run's
kinds, with a seed for each; it also had one slow takeover. By rule, its P4 misses are 1, 263, 1 and 135.
Seeds below 70,000, 3,000,000 to 3,005,999 and 4,100,000 to 4,101,599 served for exploration.

The failures fell by three kinds of change, and only the first improves the protocol:

- **Protocol.** Tests of idle and slow links, a backoff for elections, a former aggregator that campaigns last,
  a wait for a version that is due, a retry of a silent gateway at each poll, a search of all satellites for a manifest.
- **Link model.** A part whose contact ends delivers the bytes that had crossed. Before, all of it was lost,
  although P4's cycle assumes that a transfer resumes.
- **`verify` became more lenient.** A cycle's W/2 can be spent at the loss, a slow gateway's crosslinks limit it,
  and the quorum write includes the commit's bytes and counts in rule 4. F1 excuses a cut-off successor. P5 accepts a retrained, identical payload.
  One allowance goes beyond the text of P4: W/2 after a relay's silent sensors return. It became stricter in two
  places: a relay's own fault no longer removes its coverage, and a lossy transfer has no minimum of one repeated chunk.

Rejected: a relay that changes its gateway after a timeout. It cleared some slow-gateway seeds, but raised
`burst.toml`'s longest wait from 5 versions to 12.

Most P4 misses that were read have one cause. The deadline comes from an ideal cycle that knows every contact and
rate, but the nodes learn of a slow or lost satellite only by a timeout, and with few relays no other makes up for it.
On a lossy link, one lost part can cost more than the mean that the cycle allows. The last run's misses
were classified by their faults, not read.

Seed 5002263, whose next term began 381 s late at a W of 94 s, looked like a fault of the election. Its votes show otherwise. A
restarted replica is a new member, because it cannot tell its disk from an older copy. Two replicas restarted during a
partition, so they were replaced only 300 s later. In that joint change the aggregator was paused and then cut off, which left
the old set two of its five members. That is a third unrepaired loss, but over 3W after the first two, so P4 does not exempt it.

There are now 23 mutations. A directed test or a seed catches each, and 600 seeds alone catch 13.

With the carriers there are 40, and one run of each caught all: 37 by a directed test, and 3 first by a seed. One no longer applied to the source, which is now an error.
A test now counts only if it passes without the mutation.
