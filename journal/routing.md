# Route search

## Problem

Every satellite routes its own messages, inside the slot barrier. The search must count message
size, booked volume, silent satellites and waiting. It must give the same route whatever the process
asked before, or placement would change results. The aims were 100 us on lab and 2 ms on tenfold.

## Decision

Dijkstra's algorithm over satellites, with one bucket per arrival time. It starts from the links
open at the start of a 15 s window, and reads later links in order of start, only as far as the
search has advanced. Satellites in a bucket are expanded in ascending order, so no tie depends on the
order in which a process added links.

Microseconds per query of 1,000 bytes, from a random source, with one query per window. Three runs on
one core of a shared AMD EPYC at load average 16:

| | lab, one destination | lab, all | tenfold, one | tenfold, all |
|---|---|---|---|---|
| As built | 124, 124, 127 | 314, 305, 297 | 980, 892, 1,180 | 4,923, 6,568, 6,421 |
| Open links rebuilt in each window, not updated | 686, 690, 689 | 868, 872, 812 | 5,240, 5,470, 4,385 | 8,138, 8,178, 9,641 |
| No lower bound on a hop's arrival | 275, 264, 271 | 716, 724, 725 | 1,908, 1,609, 1,692 | 9,865, 5,480, 7,166 |

The lower bound rejects a link with one comparison if its receiver is already reached by the earliest
slot that any link could make. With a query every 2 s and a load average of 4, lab took 85 us for one
destination (one run). Routes to all satellites miss both aims, by about three times. A process's
first search in a new block took 0.9 ms on lab and 6.5 ms on tenfold (one run each).

## Sets and stored adjacency lists

The table above is of the first version, in which each process kept the open links as dictionaries. In a job, that upkeep was half of a
search's cost, because a satellite searches only a few times a version. The block's file now holds the adjacency lists of every window:
0.5 MB an hour for lab.toml. With 1,584 satellites and the `range` topology they were twice the rest of the
block, so a large block has longer windows. Where all links take the same number of slots, the satellites of one arrival time are expanded as sets, and
the last search is continued by the next query with the same parameters. [slot-cost.md](slot-cost.md) has the gains.

On about 11,000 random searches of lab.toml and tenfold.toml, every route equalled the first version's, ties included. In one warm process, a query of one
destination takes 0.8 times as long. Where the hops differ in length, as with `slot_us = 0`, it takes 1.7 times as long.

## Arrays for large constellations

With 10,000 satellites in a grid, routing took 51% of a job. The first guess was that `Router` should keep more than its last search. But a search
belongs to one source and time, and most of the profile was single packets from gateways to the aggregator, each of which visits half the constellation in Python.
So the search itself had to be cheaper.

From 400 satellites on, a bucket is expanded by about six NumPy calls on a padded table of neighbors, and the predecessors are looked up only along the
routes. The loop over openings and endings, and the rule for ties, are shared with the search on sets. The table is rebuilt once enough links have changed, since each later change
costs Python time in every search. The arrivals are now a list instead of a dictionary and a set, which also helps the small case.

Microseconds per query of 4 kB, from a random source to one or four destinations. Each is the best of three runs on a shared AMD EPYC at a load average near 70, and all three columns gave the same routes.

| Satellites | Release a5a638b3 | Sets | Arrays |
|---|---|---|---|
| 80, `range` | 137 | 113 | 139 |
| 200, `range` | 345 | 292 | 246 |
| 400, `grid` | 467 | 372 | 214 |
| 1,584, `grid` | 2,420 | 1,394 | 484 |
| 10,000, `grid` | 14,376 | | 1,662 |

Where the hops differ in their number of slots, as large messages do under a `links.rate_factory` for crosslinks, every link is still relaxed in Python.
[constellations.md](constellations.md) has the whole jobs.

## Considered and not built

- **A search in C.** The extension is optional, so the same rules would have been written twice, to gain at most the 9% of a job that routing still takes.
- **Breadth-first search over neighbor bitsets.** It is exact only if all hops take the same time.
  Plan files have a rate and a light time per contact, so a second search would have been needed.
  Stored bitsets also grow with the square of the constellation.
- **Several labels per satellite.** They would recover the fewest-hops route among equal arrivals.
  With one label, a route that waits can take more hops than necessary; its arrival is still the
  earliest. One label also makes the routes of a query a tree, which multicast relies on.

## Checks

Arrivals equal those of a search that relaxes every contact until nothing improves: on random plans
with mixed rates, delays, sizes, booked volume, avoided satellites and horizons, and on orbits across
a block edge. Each query on the random plans is repeated on a fresh router, to show that history
changes no route. With `slot_us = 0` the same code gives the published arrivals of the HDTN and A-SABR
plans.
