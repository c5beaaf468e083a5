# A quiet idle fleet

## Problem

With two relays whose sensors slept, an hour carried 610 MB, against 79 MB in training. The target is 5%, in less wall time.

| Traffic in the third hour, MB | Before | After | Change |
|---|---|---|---|
| Rate tests | 586 | 0.02 | Empty probes; a rate test only if three are delayed |
| Records and blobs | 12.9 | 3.4 | No merged sum, no move of replicas, no write for each boot query |
| Link tests | 7.8 | 0 | The probes replace them |
| Versions for gateways | 2.6 | 0.01 | Subscriptions, and no supply for idle regions |
| All | 610 | 3.7 | |
| Slots | 5,274 | about 1,000 | Relays wait for an event, and polls share the tick's slots |

A training hour has 740 slots. With one process for each node on three cores, a further idle hour takes 1.9 to 2.4 s, and a training hour 2.8 to 3.0 s.
In one process, the lab's fleet fell from 803 MB and 32 s of CPU to 7.7 to 8.6 MB and 2.5 to 5 s, against 1,834 MB and 20 to 25 s in training. Its idle hour still has up to 6,000 slots, against 3,050.

## Finding a slowed aggregator

Sensors can return at any time, and the commit is then due within one cycle.

| Option | Result |
|---|---|
| Rate tests only after a relay's notice that it trains (548b8097, removed by e3d54907) | 3.2 to 3.7 MB an hour, but three pinned cases missed rule 1, by 1 s, 1.5 s and 60 s. A takeover outlasts a training of 13 s. |
| An empty probe at each tick | One of them missed, by 1.8 s. |
| A probe at each poll until 5W or while a region is active, and then at each tick | Chosen. That case then missed by 17 s, because the new term handed off during the upload. Boot queries' writes had delayed that handoff before. A term that begins over no region now waits for a running training. |

The link layer already reported every queued bulk packet on a slowed link. It now also reports a probe that crosses within its slot.

## Outages of relays

548b8097 slowed a relay's repeats to one a tick after a long outage. Two jobs then missed rules 1 and 2, by 20 s and 11 s, because the commit is due one cycle after the links return.
That backoff was removed. The figures above for outages were measured with it, and such hours now take more slots.

## Handoffs

The remaining 3 MB are six or seven handoffs, each with a version and the strategy's state. That is 4.0 to 4.7% of a training hour with one or two relays, so a larger state, longer rounds or more hops to the successor can exceed 5%.
An aggregator that stays would save them, but violates F1. Handing off among replicas without a pass would pass the checker, and leave the round far from its relays. Neither was built.

The hour that holds the last commit carries 13 to 14 MB, because a region counts as idle only once its round is overdue.

## Surprises

- After an outage of the lab's relays, satellites repeated interrupted uploads to each new term: 29 MB an hour, which also counted as work.
- A version query that crossed a handoff started a link test of 1.3 MB, which alone exceeded the margin.
- A training whose sensors fell asleep was extended until the next day.
- Seed 11021299 now misses rule 1 by 3.6 s. Its upload resumes at the same time and offset, but loses more frames. It repeats two more frames, of 3.7 s each, where the former run had 1.9 s of slack.
  Of 16 other draws of the losses, 9 missed against 2 before, which suggested a regression. Of 100 further draws, 25 miss against 15, which chance can explain (p = 0.11). Rule 1 has no allowance for lost frames.

## Repeats in the link layer

Without the backoff, a cut-off relay got a timeout and repeated its request about once a second, and each cost a slot. Any slower repeat misses P4, but nothing in those slots reaches another node.
So after W of an outage of the relay's own links, its link layer keeps the last request of each type for each gateway, and sends it in the slot in which they return. That is no later than any repeat was.
Upload parts still fail at once, because the relay must know which bytes to send again. A gateway's outage still gives timeouts, because the relay must choose another. Jobs with carriers were not measured, and keep their timeouts.

The third and fourth hour of a job whose relays are cut off after the first, in one process on a loaded machine:

| Fleet | Training hour: slots, CPU s | Idle hour before | After | Its share of the training hour's bytes, before and after |
|---|---|---|---|---|
| 1 relay | 737, 0.6 to 0.7 | 3,560 to 3,790, 0.7 | 850 to 880, 0.3 | 4.3%, and 4.95% in an hour with seven handoffs |
| 2 relays | 733, 0.6 to 0.7 | 3,680 to 3,920, 0.7 | 940 to 970, 0.3 | 4.0% to 4.6% |
| The lab's | 3,046, 20 to 26 | 7,030 to 7,120, 4.7 to 6.4 | 3,910 to 4,230, 0.6 to 0.7 | 0.3% to 0.4% |

**A toy model misses the 5%.** A training hour of `tests/scenarios/tiny.toml` carries only 1.75 MB, and an idle one 0.16 to 0.43 MB, mostly control messages. Replicas need heartbeats to notice a loss, whatever the model's size.
