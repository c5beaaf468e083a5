# Shells and limited crosslinks

## Problem

Starlink's first 4,408 satellites are five shells, so they could only come from an OMM file, in which every pair in range was linked: hundreds of links
for each satellite, where a real one has three or four terminals. A version took 136 CPU seconds, and the start 78.

## Decision

One schedule of terminals (`orbits/terminals.py`) serves both `links.max_crosslink_count` and a grid's link to another shell. Blocks of the plan are computed
without state, in any process and order, so a link cannot simply be kept until it breaks. The pairs are instead a function of a fixed epoch, and a pair of consecutive epochs is one contact.

| Terminals | Rule | Reason |
|---|---|---|
| All but one, for 64 minutes | Nearest by mean squared distance, among those that stay in range | These are the neighbors that an operator would choose, and they rarely change. One product of integer matrices finds them, so BLAS cannot change the plan. |
| The last, for 8 minutes | Any satellite in range, in a fixed pseudo-random order | Near neighbors move together, so they would form closed rings and leave the shells apart. A random matching joins them, and shortens the routes. |

The second rule tests each free satellite against 32 others, and then the few that are still free against 128, 512 and 2,048. So its cost is linear in a dense constellation,
and in a small one it tests every pair: a limit that no satellite reaches gives exactly the unlimited plan.

## Measurements

CPU seconds with `--processes 1` and the lab's fleet, as the mean of the first three versions, with their checkpoints. Each is one run on a shared AMD EPYC at a load average of 70 to 200,
on which release a5a638b3 took 1.2 to 1.7 times as long as on an idle one (136 s for the OMM file, and 25 s for 10,000).

| Constellation | A version: a5a638b3, now | `plan` | Start: a5a638b3, now | Peak MiB: a5a638b3, now, `plan` |
|---|---|---|---|---|
| 4,408 in five shells, `grid` (`benchmarks/scenarios/shells.toml`) | refused, 8.3 | 10.3 | 10.5 now | 744 now, 866 |
| The same from an OMM file: unlimited, and now with 4 crosslinks | 166, 6.5 | 10.3 | 105, 15.5 | 4,698, 735, 870 |
| One grid of 10,000 (`large_grid.toml`) | 41.7, 23.8 | 16.6 | 18.9, 23.9 | 1,137, 1,130, 1,430 |
| One grid of 7,000, which nothing was tuned to | 23.2, 12.7 | | 11.2, 11.4 | |

The versions of the grid of 10,000 have the same digests in both. The random links give the five shells a diameter of 14 hops, where that grid has 80.

**The limit.** The training is the same in all of these, and took about 4.5 s a version in these runs. The protocol adds at least one hop for each satellite whenever a term is announced,
and a hop for each link of every route, each with a row in that satellite's own log. With 10,000 satellites, a profile of the slots shows 20% training, 16% logs, 14% the link model and now
9% routing. Beside those 70 s of slots, the checkpoints of its 10,200 nodes took 14 s. So the aim of 12 s, which is 0.48 of the earlier time, was missed at 0.57, and
a free router would still leave 0.53. The next gains are in the checkpoint and in the number of logs, not in the routes.

## Checks

A simulated day of each five-shell constellation, with one step of two sensors in a round, verified without a violation. Each was interrupted and resumed once.

Of about 280 seeded trials with shells, rates or both, four violated F2. All four have carriers and no crosslinks, and left a relay out for hours.
Seeds 83100000206 and 83350000238 do the same without the feature, and 123000000472 with its shells alone. Seed 83350000206 passes without its rates, and its cause was not found. Its training stops before the bound of that relay's carriers, and a strict expected failure pins it.

## Considered and not built

- **The longest remaining contact first.** A plane of 22 satellites has four others of its own in range forever, so each plane would be a component.
- **A spanning tree first.** It guarantees connectivity, but with single links between the shells, which all their traffic would cross.
- **Recovering a grid from the elements.** Real files have spares, gaps and satellites that are still climbing.
