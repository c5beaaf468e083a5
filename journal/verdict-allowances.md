# Which allowances the verdict keeps

## The problem

The verdict passed a stall of six times 3W, and a study in which 22 relays were in no version. Each excuse had been added to both checkers at once, after a trial that looked unfair, so their agreement tested none of them.
The rule is now: an allowance stays only if the promises have it, or if no protocol could do without it.

## Removed

| Allowance | Options | Choice |
|---|---|---|
| A failure setting excused a split ([bug](bugs/excused-late-handoffs.md)) | Log a failed contact when a node tries it, as with carriers; write a second table of contacts; log every drawn fault by the hour. | The last. The first misses a pass that no relay tried, so it cannot confirm a setting time. The second adds a file to every copy, checksum and transfer. Only a job that lets contacts fail pays for it. |
| An earlier fault excused a planned split | A window of W before the setting; the last time at which the plan gives a quorum. | The second, because a fault that ends before then leaves a handoff possible. |
| The voters were guessed ([bug](bugs/guessed-voters.md)) | Add incarnations to `replicas_changed`; a new row. | A new row. The fault schedule and the status use the former, and need it only for a complete change. |
| Other policies, slow attempts and two settings removed F2's bound ([bug](bugs/starved-relays-excused.md)) | `partial`; a violation. | A violation: starvation is the failure that F2 names. The cost is that a `first_come` baseline can exit with 1. |
| A fault anywhere restarted rule 5 ([bug](bugs/faults-off-the-way-back.md)) | Recompute D without each fault; require a route through the link. | The second. The first needs a table for each of thousands of failed contacts. |
| The routes' grid ([bug](bugs/route-grid-skips-contact.md)) | An exact search, like `checker/`'s; a finer grid. | First a finer grid, because the exact search runs for each wait, and a week has 16,000 or more. Then [profiles](#routes-without-a-grid). |

## Kept, because no protocol could do without them

**A takeover after the aggregator's crash.** A crash can come just before the handoff's last message would have left, and the others learn of it only through silence. So some term begins after the setting, whatever the lead. The delay is P4's own W/2, from the crash.

**A fault that takes the quorum at the last moment.** A term begins with a quorum write. A protocol could hand off earlier, but the successor then holds the round and sets too: for any schedule, a fault can begin just before the planned write and outlast the pass.
This argument does not cover a fault that begins long after a protocol could have known that it should hand off; the verdict does not distinguish that.

**No successor.** If no other satellite has a pass, no link leads to one.

**An attempt that P4 makes stale counts as half.** With others contributing, rule 3 forces a commit every 3W, so work that takes over (`max_staleness_versions` + 1) x 3W must be refused. Below that, a protocol could wait longer than this one does.
So the verdict gives such a relay eight attempts instead of four, and then reports it.

## Kept, because the promises have them

Rule 5's bound is loose with small buffers and slow stations (the median wait uses 5 to 7%), because it charges each hop a transfer of every relay, and counts buffer space. Both are the promise's words.

## Routes without a grid

A slot of 1 s for a week of 80 carriers is 48 million cells in each table, against a limit of 2 million, so a long job kept a coarse grid.
Each router now has a *profile*: ranges of departure times, each with one delay to the core. Bellman-Ford passes on only the new ranges, so one search serves every wait, in microseconds.
Last departures alone, without the delay of a range, would not describe a chain of open crosslinks, over which the arrival moves with the departure.

| Measurement | Grid | Profiles |
|---|---|---|
| The largest excess of U over `checker/`'s, at 60 times in each of 12 seeds | 566 s; over 100 s in 4 seeds | 0 in 11 seeds. In one with losses, -1.4 to 2.7 s, because the two count a loss near a hop's ends differently. |
| The same for D | 143 s | Under W/64, until [the relay's own hop lost its grid](bugs/download-bound-started-on-a-grid.md) |
| CPU time of all bounds, in 12 hours of 80 carriers with 5% loss: rings, and crosslinks by range. One run each. | 1.9 s, 12.5 s | 1.5 s, 8.7 s |

## Still open

- U is charged [no hop between replicas](bugs/upload-bound-charged-the-cores-hops.md), but it still waits for a link to an aggregator that the plan has separated from its quorum.
- A setting for late crosslink messages still excuses a handoff that starts no term, because no log has the late messages. The term must still begin in time.
- `checker/` does not judge F1's times.
