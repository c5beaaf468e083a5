# A ground core, with carriers

## Problem

Most constellations that could carry a model have no crosslinks, or none that stay connected. The quorum protocol cannot run over
delays of hours, and such a job was refused at its start.

## Decision

Five servers run the replica, election, aggregator and archive code unchanged. Satellites and stations only store and forward
(`protocol/custody/`), and the relay keeps its payload until the core's outcome. [The manual](../docs/reference/ground.md) has the steps.

| Option | Assessment |
|---|---|
| Acknowledge after three carriers have a copy | The payload can still become stale, so the acknowledgement would be false. |
| Route each reply back to its relay | It needs a route for each relay, and is lost with its carrier. |
| Flood one status with every relay's last outcome | Chosen. Any carrier can answer any relay, and a lost status is replaced by the next. |
| Let a carrier refuse stale work | Another copy may have been merged, so it first forwarded the header, and relays idled for a cycle. A status proves the refusal if it has both a version beyond the limit and no outcome for that base. |
| Name silent satellites in the status | The core learns of one only after a route's delay, and of its return after another. A relay instead suspects a lost copy's carriers, and uploads further copies. |
| Several outstanding contributions for each relay | A later one can overtake and supersede the first. Not built; a model of two stations gave 136 merges a day with it, against 49. |

The bound in `verify` has [its own entry](carried-verdict.md).

## Wrong guesses

| Guess | Result |
|---|---|
| A relay may take any carrier within W/4 of the best. | The bound has only W/8 to spare, less the tick that a late round waits. Three seeds missed rule 1, one without a fault. |
| A grant needs room for the upload alone. | The carrier collects it at its next poll, so an upload lost its station pass by a fraction of a second. |
| A payload crosses a link as one bundle does. | Its second bundle missed the pass, and waited 50 minutes. |
| Two timeouts mean that a neighbor is down. | With 10% loss, a bundle took a detour that barred its return for W. |
| After a lost message, a carrier can forget all about that neighbor. | It forgot the neighbor's offer too, and fetched no version until the next status. |
| A carrier's own status is recent enough for its routes. | It avoided a station that the relay knew to be back. The request now carries the relay's list. |
| A partial download should always be resumed. | The later version would have fitted the pass, and missed rule 4. |
| A full buffer can defer each request alone. | The same relay lost the freed space each time. The queue now keeps its order. |

## Measurements

The lab's fleet, 200 relays, on five cores of a busy host. A model of ideal cycles over three days, without losses or control
traffic, gives the reference for the merges. No job had a violation or a refusal.

| Constellation, stations | Simulated | Merges per relay and day: mean / minimum | Of the model's |
|---|---|---|---|
| Walker, 2 | 8 h | 47 / 12 | 96% / 86% |
| Walker, 6 | 72 h | 89 / 32 | 99% / 100% |
| Walker, 12 | 8 h | 131 / 63 | 95% / 91% |
| Rings, 2 | 8 h | 171 / 144 | 99% / 99% |
| Rings, 6 or 12 | 8 h | 177 / 177 | 98% / 98% |
| Spire, 2 | 72 h | 34 / 9.3 | 97% / 93% |
| Spire, 6 | 8 h | 39 / 12 | 81% / 86% |
| Spire, 12 | 8 h | 77 / 27 | 89% / 96% |

The first cycle weighs on a short job: over 8 h, "Spire, 2" reached only 77% / 60%.

| Job | Clips a second | Clips a CPU second |
|---|---|---|
| Satellite aggregator, three runs | 40,800 to 49,600 | 12,100 to 12,400 |
| The nine cases as one sweep, with their verification | 39,100 | 9,100 |
| "Walker, 6" alone, 5,000 contributions | 32,700 | 10,100 |
| "Rings, 6" alone, 5,000 contributions | 29,600 | 9,600 |
| "Spire, 2" alone, 5,000 contributions | 24,100 | 9,100 |

A single job is slower because its relays act at different times. "Spire, 2" needs five slots for each contribution, of which the
core's heartbeats take over a quarter, and the workers idle meanwhile. [Later measurements](ground-job-rate.md) follow that up.

About 3,000 seeds ran across the fixes above, and none violated P1, P2, P5, F2 or F3. Of the last 778, seed 3000003220 missed P4's rule 4, without a fault,
because [statuses filled its link](bugs/statuses-starved-a-version.md).
