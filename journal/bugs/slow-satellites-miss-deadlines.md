# Slow satellites delay commits and deliveries (partly open)

## Found by

The independent test of the core.

## Symptom

On the default constellation, a slowed aggregator, successor, replica or gateway made a job miss P4 or F1, often by the rest of the fault's duration.

## Cause

| Case | Cause |
|---|---|
| Two losses and a slow replica | Every quorum needed the slow replica to store the blobs, also the one that would have replaced the lost ones. The slow one campaigned first, and waited a stall timeout for blobs. Healthy aggregators resigned in its place. |
| Two slow satellites | They won the elections in turn. After two resignations the quick check of the queues is off, and the stall timeout had grown to 395 s and then 790 s. |
| A slow gateway | It passes on whole parts, and one part took 50 s on its crosslink, so the relays were that much behind. On a contended link they stayed with it although another had risen. |

## Fix

- **Witnesses.** A joint record supersedes an overdue write that has a failed replica. Once three satellites of either set have stored it, other replicas count with
  only its position and sets. A candidate's quorum contains one of those that counted, and a witness's vote makes it wait for a record that is
  at least as high. The loss of all its copies causes a cold start, although each set may keep a quorum. An earlier verdict was that this takes seven replicas.
  The first version required the three copies within one set, so nothing committed if both sets had the same two lost replicas and slow one.
- **Withdrawal.** A candidate sends a link test to five neighbours with its pre-vote, and withdraws if its queues are slow. Slow satellites campaign last.
- Votes, witness messages and resignations overtake queued records. A late message of a term does not cancel its resignation.
- A gateway that is known to be slow gets a version in 32 parts, and tells its relays to prefer another.
- The delay before a write's repeat doubles while no part arrives.

Costs: up to five link tests for each candidate of a takeover, up to five round trips more before an aggregator with a silent replica resigns, and an estimated 3% more bytes to a slow gateway.

Jobs of the cases' scenarios with random seeds, rates, targets and times of the faults, of which these violated a promise:

| Faults | Before | After |
|---|---|---|
| Two slow satellites, three times a job | 3 of 40 | 0 of 160 |
| Two losses and a slow satellite, three times a job | 12 of 40 | 0 of 160 |
| The same, 4 to 20 s after a handoff began | Not run | 0 of 90 |
| The aggregator, often the only gateway, is slowed at commits | 4 of 120, with witnesses and withdrawal | 0 of 240 |

Wrong guesses: routing control messages around slow satellites was not needed. Treating every overdue replica as silent also delayed
the resignation of a stalled aggregator, so only a missed probe counts. The first version probed every lagging replica in each round trip. Each reply caused
a repeat of the write, and on a ring of five with two satellites at 0.3 kbit/s no term began for 8,000 s. That job now meets P4, which it missed before
any of these changes, but misses F1, which it met.

The two cases with seeds 2 to 11 and shifted faults, 20 jobs in all, keep every promise. An independent reading of the witnesses' rule found no unsafe schedule. In 200 directed trials, a replica was slowed,
two more failed, and the aggregator was then paused or cut off. They had 814 requests for witnesses, 44 votes that followed one and 79 fallbacks, two misses of rule 2, and no other violation.

## Open

- **Every copy of the newest record is lost or slow** (1 of 50 jobs with two slow satellites and one loss). The version and its state
  must then cross a slow link, in any protocol with three copies. If two replicas are paused during the commit, waiting for a fourth copy
  would miss the deadline in the same way. Only a commit that also writes to satellites outside the replica set could avoid both.
- **The aggregator is slowed as it commits the first upload after a gap** (3 of 110 variants of `aggregator_fault_after_gap` miss rule 2 so, by 7 to 16 s).
  The first eligible interval is the one in which the ideal cycle just fits, so the slack is at most about 7 s. Detection, the election and a second
  commit take 10 to 20 s. A commit on several satellites at once might meet that, and was not tried.
- **Many uploads share a slow gateway**, and none ends within the pass (1 of 90 variants of `slow_gateway_delays_delivery`). That is fixed if the gateway is known to be slow.
- With every second gateway slowed, 1 of 200 jobs misses rule 2 by 12 s. Its cause is not confirmed: four uploads shared the slow gateway there too.
- Seeds 15017152 and 15020138 (pauses) have no slack either, and nothing was changed for them.

## Test

tests/protocol/test_impaired_satellites.py and test_slow_gateways.py have the directed tests, and an expected failure for the copies that are all lost or slow.
test_missed_deadlines.py has the four cases and `uploads_share_slow_gateway`, which has passed since [unused grants](unused-grant-keeps-booking.md) are cancelled. [A reserved upload](uploads-shared-a-slowed-gateway.md) fixed
`uploads_share_longer_slowdown`, whose fault is 9 s longer. `aggregator_fault_after_gap` is expected to fail. The mutations `candidate_ignores_witness` and
`witness_replaces_every_copy` guard the witnesses. No test shows the priority of votes by itself.
