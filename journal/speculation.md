# Speculative training on a cluster

## Problem

On 8 machines a version of `heavy.toml` took its training plus its slots: the workers idled from the last result, through the
uploads and the commit, until the next downloads. A trace of one version (2.63 s) had requests from 0.05 s, nine tenths of the results by
1.60 s, and the commit 1.0 s later. One relay was invited only at 1.79 s, so its whole round was serial.

All machines have 8 virtual cores. The figures are seconds a version, from traces of single runs unless several are given.

## Options

| Option | Verdict |
|---|---|
| Order the queue by the simulated time at which a result is due | Nothing to gain in these scenarios: all rounds last equally long, so that is the order of arrival. Results are due from 112 s to 160 s of a 480 s round, and three fifths of the slots follow the last. |
| Let the clock pass a result's slot, and wait only at the merge | The payload's digest is in the relay's disk, header and history, so those writes would have to wait. Not built. |
| Send a version to a machine with its first round, not on request | Kept. It saves one round trip, which is too little to time. |
| Run the evaluator under `SCHED_IDLE` | `heavy.toml`: 1.69 and 1.68 with it, 1.64 without. Not kept. Evaluation already overlaps the next version. |
| **Compute the next version's rounds before the job reaches them** | Kept |

A plan depends on the time of its invitation, which depends on the whole protocol, so no formula predicts it. But no size or time depends on a
tensor. A second simulation with placeholder payloads, in one process and without disks or logs, therefore has the job's own timeline. That dry
run gives every plan and manifest ahead of time. The speculator merges the real results by those manifests, with the job's own `Merger`, and
requests the next version's rounds at once.

The job trusts none of it. A host's request names the digest of its real base version and its whole plan, and it shares a result only with an equal
request. A wrong guess costs only CPU, and the speculator exits at the first.

## Gain

| 8 machines, the same in each row | Without | With | Hosts' wait for results, without and with |
|---|---|---|---|
| `heavy.toml`, with 85 core-s of training | 2.73, 2.75, 2.62 | 2.32, 2.15, 2.04 | 0.8 to 1.3, and 0 |
| `dense.toml`, mean of versions 2 to 8 | 1.17 | 1.01 | 0.04 to 0.22, and 0 in most |
| `wide.toml`, versions 4 and 5, and 4 to 6 | 2.90, 2.80 | 2.46, 2.18, 2.02 | 0.9 to 1.2, and 0 |

Every round of those jobs was a hit. A dry run takes 0.7 to 1.0 s of one core for a version. For `tenfold.toml` it takes 7 s, twice the job's own
version, and that job never waits for a result. So a fleet of over 900 nodes has none.

| Further change | Before | After |
|---|---|---|
| `wide.toml`: large results become shared blobs on the root, which one thread hashes and writes | 2.40, 2.82 | 2.90, 2.80: the dispatcher's CPU rose from 0.4 to 1.1 s, and results came late, but the satellites' fell from 3.2 to 2.3 s |
| Also unpacked in threads, with the speculative sum added as results arrive (both with speculation) | 2.46, 2.18, 2.02 | 1.84, 1.75, 1.96 |
| The root trains only behind a backlog of 1.5 s, not 0.4 s (`heavy.toml`) | 1.68 | 1.64: noise, but the root's rounds then no longer end last |

## The new bound

A version now takes the longer of (training / cores + one merge) and all of its slots on the root, not their sum.

| Scenario | Training and merge on 56 cores | Slots, with every result present | What the slots are |
|---|---|---|---|
| `heavy.toml` | 1.2 to 1.7 | 1.2 to 1.4 | 380 to 670 slots in series, beside 2 core-s of evaluation |
| `dense.toml` | 0.5 | 0.8 to 0.9 | Half is the start of rounds with 100 sensors each |
| `wide.toml` | 1.0 + 0.5 | 1.7 | 0.45 is the strategy's commit, in one slot |
| `tenfold.toml` | 0.4 | 3.1 | 14 core-s of hosts, while a third of the root is idle |

So 16 machines gain little over 8. Only cheaper slots, or a root with more cores, can go further.

## Wrong guesses

- One placeholder for all rounds would have made the sums of different rounds equal, and a replica is not sent a blob that it has. Each base version has its own.
- `wide.toml` was first excluded by its model's size. With shared blobs its dry run is as fast as the lab's, so only the cache's memory limits the model.
- A longer backlog for the root was right for 8 machines and wrong for 2: see cluster-futures.md.

# Training ahead in a sweep

## Problem

A sweep with more machines than jobs left each root idle during its protocol, and nothing trained ahead. Nor did a single week: `can_speculate` sized the dry run's archive by `stop.max_versions`, which was 100,000.

## Design

No estimate of the job's length is needed. The speculator now ends when its archive reaches an eighth of the free memory, which also serves a job that stops at a target.

A sweep's job speculates while its share of the machine is at least eight cores. It starts from the job's start or from a checkpoint that is at most one version old, and stops when another job arrives.
A speculator that ends by itself, because it is wrong or late, is not started again. The cache holds results only while a speculator is connected, so the other jobs pay nothing.

## Gain

One job of the field scenario under `--join`, with 8 vCPUs (AMD EPYC) for each command. The two variants ran at the same time on different cores. The first run of each had much steal time.

| s a version | Without | With |
|---|---|---|
| Alone | 1.84, 1.34, 1.24 | 1.84, 1.16, 1.10 |
| With one helper | 0.88, 0.82, 0.75 | 0.89, 0.85, 0.77 |
| Batches of 32, alone | 3.75, 2.66, 2.52 | 3.20, 2.54, 2.42 |
| Batches of 32, with one helper | 2.05, 2.01, 1.77 | 1.48, 1.56, 1.30 |
| 40 relays and batches of 24, with two cores for the root and two for its helper | 0.86, 0.87, 0.84 | 0.96, 0.90, 0.95 |

The first rule also let a smaller root speculate if it had a helper. The last row ended that.

With a helper, the field job is as fast as its dry run, and loses 2%. That run's profile is as flat as the hosts': the cells' prediction has 30%, and the satellites' messages 20%.
A cohort does not speculate, because it has no pools.
