# Shells and limited crosslinks

## Problem

Starlink's first 4,408 satellites are five shells, so they could only come from an OMM file, in which every pair in range was linked: about 600 links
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

## Considered and not built

- **The longest remaining contact first.** A plane of 22 satellites has four others of its own in range forever, so each plane would be a component.
- **A spanning tree first.** It guarantees connectivity, but with single links between the shells, which all their traffic would cross.
- **Recovering a grid from the elements.** Real files have spares, gaps and satellites that are still climbing.
