# The replicated round

## Problem

An acknowledgement must survive the loss of the aggregator and its successor, disks included. The
aggregator changes every few minutes, crosslinks are slow, and a node cannot tell that its own disk
was rolled back.

## Decision

One record, written whole to five replicas, with no log. A handoff is a planned takeover, so crash
recovery runs the code that every handoff exercises. A restarted satellite is a new member. This was
the starting design, and no other was built: Raft libraries own their sockets and timers, and three
replicas cannot both keep three copies and go on after two losses.

The lab model's record names about 1.3 MB of blobs: weights and strategy state of 217 KB each, and
two sums of 432 KB. A write sends only the blobs that a replica lacks, usually the open sum, and the
aggregator writes at most once a tick unless it commits or changes members.

## Takeover time

On `faults.toml`, W = 348 s, the tick is 29 s, the round trip 28 s and the failure timeout 72.5 s.
The aim is a first quorum write within W/2 = 174 s of the loss.

The scenario's own faults never came close: 89 s at worst. Nor did 138 losses of the aggregator
together with its successor or another replica, at four triggers: median 81 s, worst 122.5 s. But the
promises also allow the second loss during the recovery from the first, and no scenario had that.
`benchmarks/campaigns/takeovers.py` runs each seed twice, to kill the winning candidate 0.5 to 6 s
before its first quorum write. Seconds from the first loss, over 40 seeds:

| | Median | Worst | Over W/2 |
|---|---|---|---|
| One loss, in every variant | 72 | 86.5 | 0 |
| Two losses, at first | 160.5 | 180.5 | 4 |
| The last candidate goes last in the rank order | 149 | 166.5 | 0 |
| And it times out after two round trips, not the failure timeout | 136 | 166.5 | 0 |

The worst case that remains is a candidate whose write had reached the replicas. That is two whole
takeovers in a row, each a failure timeout plus an election. Keeping the short timeout until the new
term is announced would lower the figure, but a loss a few seconds later would cost the same outage,
so it was not built. A shorter failure timeout needs more heartbeats, which wake processes in slots
that are otherwise skipped; it was not tried.

## A handoff that cancelled itself

A job with faults only among its sensors violated F1: a handoff arrived, and no term began for 110 s.
The old aggregator's tick had put a write into the same slot as the handoff. The successor had
started its campaign but not yet handled its own Prepare, so it accepted the write and ended the
campaign as overtaken. The others then promised the new term, and the aggregator stepped down.

In 200 seeded fleets with no fault at all, there were 49 takeovers beside 7,357 handoffs. After the
fix there were none. The shorter campaign timeout above had been committed in between, and the
failing job passed with it, which nearly hid the cause. The seeded campaign could not see it, because
a takeover is safe; it now rejects one that no fault explains.

## Corrupt blobs, in three steps

1. A replica assumed that the blobs of its previous record were intact, and could acknowledge a record
   that no disk held whole. It now reads and hashes the blobs that a write omits, and asks for all of
   them if one is corrupt.
2. Suppose that one replica alone stored the dead aggregator's last write, and its blob is corrupt.
   Every candidate adopted that record and waited for the blob for ever. The first fix (`eb8dafd`)
   kept such a replica out of elections.
3. That hid a lost replica from the supervisor. With two crashes beside it there was neither a quorum
   nor a cold start, in 3 of about 9,400 seeds. The replica now asks to be restarted, which is simpler
   and lists the fault.

## An invariant that was not one

The ledger failed the job if a contribution's base was after its latest version. But an aggregator
that is cut off from the other satellites keeps its role for two failure timeouts, and can be the
gateway of a relay that already has its successor's version. It now steps down. Two schedules
reached this, one in a mutation's run and one in the tens of thousands of plain seeds run until then.

## Divergence

The job used to fail as diverged when the round was empty, one contribution had been refused as
non-finite and no relay was busy. The other relays may only have been out of coverage. It now needs
a refusal from every relay on the latest version, or else `stop.max_commit_gap_s` without a commit.
That can take longer than 3W, so the checker no longer counts such a relay as able to train.
