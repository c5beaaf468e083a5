# Commit rules, and rounds longer than three pass windows

## Problem

Under the timer, the lab's constellation, half of it, permanent contact and another cut all reached the target in 40, 40
and 32 minutes on three seeds: five or four rounds of 480 s. A study of the system needs a round that links can delay.
Separately, a round of three hours was cut to 19 minutes even where `plan` said that P4 never applies.

## `buffer` and `all`

| Question | Options | Choice |
|---|---|---|
| Uploads arrive while a complete round is being written | Close several versions in one write; refuse them; queue them | A queue in the aggregator's memory. Every consumer of the record assumes one new version per write, and P5 says that a full link is no reason to refuse. Nothing queued is acknowledged, so a crash loses only time. |
| The longest wait | `round.duration_s`; the longest round that P4 allows | The latter. With the former, `all` on the default 480 s would be the timer again. |
| When a complete round closes | At the next close that the contact forecast calls safe; at once | At once, after any due change of replicas or aggregator. The forecast may delay a close by half a round, which is most of what the rule should measure. Only the second was built. |

Gateways and relays already had a mode without an announced close, for `round.handoff = false`. The rules use it.

Under `all`, the same four systems reach the target at different times (seeds 1 and 2): the lab's constellation in 31 and 25
minutes, half of it in 58 and 53, permanent contact in 18 and 14, and cut 2 in 26 and 20. Every version held all 200 relays.

### What the seeded trials found

Of 1,188 trials with a rule (seeds from 1,000,000,000), 8 violated a promise, none of them P1, P2 or P5.

| Seeds (last digits) | Cause | Change |
|---|---|---|
| 372 (P3) | Every write restarted the aggregator's tick. With versions faster than ticks, it never polled the archive, so a dead holder stayed. | Under a rule, a write does not postpone the tick. |
| 869, 1161 (P4, rule 4) | Wrong guess: under `all`, a relay whose late work is in the open round has no use for the current version, so it was told to wait for the next. It may be the only relay in view. | It fetches the version, and does not train on it. |
| 304, 627 (P4) | A slowed satellite stayed in the path, as under the timer. | None |
| 1082 (P4) | Restarted sensors needed a confirmed version during a gap. | None |
| 27, 758 (P4) | Not read; 27 missed by 2 s. | None |

With the streamed uploads and the shared backoff, 27, 304, 627 and 758 run clean, as do the first 400 seeds. 1082 still misses, by 2.5 s.

## Long rounds

The shortening was not pointless: rule 3 of P4 limits a round that holds an acknowledged contribution whatever the coverage.

| Option | Result |
|---|---|
| Exempt rule 3 where no interval is eligible | Weakens a promise. Rejected. |
| Send no reply until the commit | A gateway repeats an unanswered payload four times, which would inflate the crosslinks' bytes. Not built. |
| Reply `pending`, which is no outcome | Chosen. The relay keeps its contribution and asks again at the close. |

A decision for the whole job cannot be safe, since a job can be extended past any horizon. So the first 12 pass windows only
select long rounds, and each round checks its own span for an eligible interval. That check samples 32 starts per window
rather than the close forecast's 256, because every new aggregator repeats it.
