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
bugs were suspected there. It still does not judge P4's 3W or F2; `verify` does, on real jobs.

## Mutations

`python -m tests.seeded.mutations` removes one rule at a time. A directed test catches each of the 19.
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
