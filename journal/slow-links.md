# Consensus on slow links

## Problem

A write was one message with the record and every blob that a replica lacked, and every timeout was
a multiple of that message's time across the constellation. Three failures followed.

- The handoff was offered once any quorum had the record, and overtook the successor's copy.
- At 10 million parameters the failure timeout was 1,209 s, against a pass of 483 s.
- Heartbeats are small, so an aggregator whose links had slowed to 0.1% was never replaced.

## Decision

1. Blobs travel in parts of 1/8 tick, and the record is control traffic. Blobs that fit one part
   still go in one message with the record, so the lab's job sends no parts.
2. The handoff waits until the successor has stored the last record, and writes pause for that.
3. The aggregator judges its own progress and resigns. It stores its own copy last, so that no
   takeover adopts a record whose blobs are only behind the slow links.
4. A replica has one bulk transfer outstanding, and a write that took t is followed by t without one.
   So superseded sums are not sent, and sums take at most half of a link.

Not built: replicas that judge the aggregator. They cannot tell an idle round from uploads that do
not arrive. The aggregator learns of those from the gateways' searches, and then tests its links.

## Results

Simulated times. The cases are in `tests/protocol/cases`; "before" is 5a3c2b2.

| | Before | After |
|---|---|---|
| Crash at 1,000 s until the next term, 54,046 parameters | 66.5 s | 66.5 s |
| The same at 10,055,126 parameters | 1,203.5 s | 64 s |
| `handoff_livelock`: offers, terms by handoff, takeovers (1 crash) | 24, 14, 1 | 17, 16, 1 |
| `handoff_deposes_aggregator`: the same (3 crashes) | 19, 9, 6 | 19, 18, 3 |
| `degraded_aggregator`: from the fault until the next term | no takeover | 163 s |

The two handoff cases without faults and with FedAdam, where the refusal is at about 12 kbit/s:

| kbit/s | Repeated offers | Late handoffs | Verdict |
|---|---|---|---|
| 500, 200, 100 | 0 of 99 | 0 | clean |
| 50 | 0 of 40 | 1 | one job of two violates |
| 25 | 0 of 91 | 41 | both violate |

The violations at 50 kbit/s were outcomes sent to a gateway that had set; see `fault-free-deadlines.md`.
The refusal is a bound for any protocol, so rates just above it start and can violate. The message
recommends 20 times the bound.

## Wrong guesses

- The stall timeout first halved at each handoff. A takeover is usually followed at once by a handoff,
  so the backoff never grew, and a fleet with every link slow committed nothing for 3,000 s. It now
  halves only after a quick write. At 1/200 of the planned rate such a fleet commits 9 versions in
  that time but still violates P4; at 1/20 it is clean.
- Only bulk was routed around a slow satellite. At 100 bit/s, votes through it took longer than a
  campaign, and no term began for 1,600 s. Control traffic now goes around too.
- A successor that was already dead was replaced only after the failure timeout, longer than a short
  term. Three unanswered probes now suffice.
- The reserve before a gap was first kept for a takeover before the commit. The new P4 also needs it
  after the commit: a crash then delays the fetch, and the next contribution misses the pass.

## Rule 2 has no slack after a gap

If a relay can train during a gap, some interval ends exactly one quorum write after its first
possible upload. The gateway's poll (up to 10 s) was then a violation. Removing it near gaps, and
letting a close use its reserve where the next round would be late without a fault, cleared 8 of 21
such random geometries together. The others had request bytes on links of 0.25 kbit/s, sensors slower
than the median, or `max_staleness_versions = 0`, where a close wastes the work in progress.

Moving a close for the first condition alone made one geometry worse: with no staleness allowed, the
later close wasted the training of the relay that mattered. A close now leaves its usual range only
for a time that meets every fault-free condition. After that, and the checker's allowance for request
bytes, 4 of 25 geometries that had failed or were known to be tight still violate P4.
