# The verdict with carriers

## Problem

The first checker for carriers was weaker than the promises.

| Promise | The checker | Now |
|---|---|---|
| A disturbance on the route in use starts the bound again. | Any router's fault did, at its start and its end, and so did each pass of a satellite that was down. | Only one on the traced route does, and each once. |
| It starts when a status could show the effect. | It started at the missed deadline, which doubled it. | At D(U + W/2) |
| It holds over the links that remain. | A contact-failure setting removed all bounds, and a slowed link or a fault near crosslinks those of its time. | Slowed links keep their reduced rate, and every wait has a bound. |
| A hop has W/16. | It also had twice `late_delay_s`, whether or not a message was late. | Removed |
| The greater of the mean and the real losses | Their sum, with all losses of the wait, and none between carriers | The greater, during each hop |
| A cycle has W/2 for each lost satellite. | Any fault since the relay's last base removed its cycle. | W/2 for each involved router that is lost |
| A relay trains within its planned time plus W. | It only had to begin, and any outage excused it. | It needs a result. |
| Each relay's wait has a stated bound. | No stale refusals for a day | Four attempts of U and D |

## Finding the route in use

The logs name no payload on a carrier's links.

| Option | Assessment |
|---|---|
| Let carriers log each bundle | The protocol would supply its own excuse, and the logs would grow by a row for each hop. |
| Use the route of U | The protocol rarely takes it: a relay uses the first carrier that is early enough. |
| Log each send that a fault blocks | A carrier that already knows of a silent neighbor tries nothing, and status traffic tries every link. |
| Follow the `upload` transmissions from the relay, until each buffer is empty | Chosen. It overestimates where other relays' bundles share a carrier. Only late waits are traced. |

Failed contacts are a function of the seed, but the plan's file need not exist where a run is verified. A second contact file would have needed
its own checkpoint positions, so the link model logs those that a node tries.

## Wrong guesses

| Guess | Result |
|---|---|
| A flooded status needs no restart, because D over the remaining links is what flooding achieves. | The promise grants one, and a run in which all satellites were down for 20W was reported for 54 s. |
| A restart can trace the route from its own start. | The relay had uploaded again 6 s before it, to a carrier that then crashed. |
| A relay that can train at one instant must have a result W later. | A moving sensor left during that W in 2 of 150 seeds. W now runs only while a sensor is usable. |
| An attempt of F2 should count only if its bound spans no more versions than the staleness limit. | The bound is about three times a usual cycle, so by `"auto"` hardly any attempt would count. Not built. |

## Small buffers

Portions that each wait for the previous one's arrival gave 200 relays with buffers of 1 MB a bound of 44 round trips. The median wait used 4% of it.
Without crosslinks, portions on different satellites share nothing, so they now go in successive passes. With crosslinks they can meet
in one buffer, and the sequential bound remains; it is loose if the crosslinks are intermittent.

The rule that each portion takes the relay's whole transfer now holds only for a buffer's portions, which consist of whole payloads.

## The second checker

`checker/` has the same rules from the manual, with Dijkstra's algorithm in continuous time instead of tables on a grid, and shares no code.
One author wrote both, so their agreement tests the arithmetic, not the reading of the promises. Every planted stall in `tests/verify/test_carriers.py` is reported by both.

Seeds with `--checker`, at 508bbab3:

| First seed | Kind | Seeds | With a miss, in both | Disagreements |
|---|---|---|---|---|
| 3048001000 | Servers | 150 | 1: a training (3048001114) | 0 |
| 3148001000 | Servers, failed contacts | 150 | 0 | 1, an error of `checker/` that is fixed |
| 3548001000 | Satellite aggregator | 60 | 0 | 0 |
| 3648000000 | The same, failed contacts | 90 | 2: rule 5 (3648000015) and rule 2 (3648000020), with buffers of one payload | 0 |
| 4048000200, 48000000 | No carriers | 400 | 0 | 0 |

An earlier 200 seeds from 3148000000 had two disagreements. In one, a fault had only shifted `verify`'s sampled starts, which counted as a later D; that is fixed.
In the other only `verify` found an eligible interval, which was not traced; it samples twice as often.

## What remains loose

- Work that is refused by its header counts every satellite that its relay saw as a holder, so a crash of any of them starts its bound again.
  Stale work did too, which hid a planted delay of a refusal. A status implies that refusal, so it now counts only after a restart of its relay.
- With buffers of 1 MB or slow station links, 200 relays' median wait uses 5 to 7% of its bound. A relay that was included once can then be stale
  many times within F2's bound.
- U and D lead to the real aggregator, so a satellite aggregator in a poor position lengthens them.
- `verify` rounds each hop up to W/64. That skipped a route which `checker/` found in seeds 3010000041, 3510000107 and 3510000155; with W/1024 both agree.
  A finer grid only narrows that band, and multiplies the tables, so it was not adopted.
  A contact that no step of the grid fits is now used by bytes that wait for its start. Before that, a plan of such contacts gave no bound at all.
  That settled seed 3510000107. In the other two the rounding of successive hops adds up.

## A review against the promises

| The checkers | Now | Accepts |
|---|---|---|
| Rules 1, 2 and 4 dropped a cycle or a fetch that any fault touched, until the relay's wait ended. | It starts again with the status of W/2 after the fault, or after U. Only a fault before its end counts. | Less |
| Rule 1 needed the relay's contact in the first W, as rule 2 does. | Any relay's cycle counts. | Less |
| F2 allowed four attempts from any inclusion. | Two, and the next commit. A refusal, a slow training or a disturbance earns each of the others. | Less |
| F2 was `partial` for a relay in no version. | [Violated](bugs/relays-left-out.md), unless the job is short | Less |
| `checker/` added W/64 to each hop, and so passed seed 3649500008, which was 5 s late. | It has no grid. | Less |
| `checker/` counted a frozen part on any node. | Only on the core | Less |
| A cold start restarted rule 5, but no cycle (seed 3399000078). | Both | More |
| A status could show a fault before it happened (seed 3010000015). | It is issued W/2 after the fault. | More |
| A relay had a cycle on a version on which it was refused as not valid, and was owed a later version that nobody could cause. | Neither | More |
| After a refusal, a version was due only if it committed within a round and W of the result. | Of U, as in rule 5 | Less |
| A setting for late messages or failing contacts excused a planned split in F1. | Only a logged failure of a contact does. A job without carriers has no such log, so there the second setting still does. | Less |

A fault could also restart a cycle if it struck at any time in the 3W. That would have kept the old excuse: a fault in the last W/2 moves every cycle out of the interval.

| Longest wait for inclusion, as a share of its bound | Four attempts | Two |
|---|---|---|
| 10 relays on rings without stations, 20 versions | 38% | 70% |
| 50 relays, no crosslinks, two stations, one day | 27% | 62% |

Rule 5 promises an acknowledgement, not a commit, so the two attempts end with the next commit. Giving that commit to four attempts too made the bound
later than before in seed 3149000014, which an expected failure showed.

## Real faults, with a third checker

A script that shares no code with either checker judged the clients' histories of 35 jobs of 7 to 14 relays, each node in its own process: with servers, with rings with and
without stations, and with satellites as clients; 23 had partial sums. They had over 1,100 SIGKILLs of nodes, about 500 SIGSTOPs, and 41 kills of the launcher, of which 17 led to a cold start.
It checked the chain of digests, each acknowledgement against the manifests, each outcome, each version against `payloads/`, and `recover` without two of the five fullest disks.
It found no violation. None of the 470 stale refusals was merged, or preceded the version that made it true.
