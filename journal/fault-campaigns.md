# Fault campaigns on real processes

## Problem

Seeded simulation replaces the sockets, SQLite, shared memory and the processes, and a kill can fall
inside any of them.

## Decision

Each script in `benchmarks/campaigns/` starts jobs through the command line, injects faults only
from outside, and takes `verify`'s verdict. CI runs the same scripts on the tiny fleet, so the small and the
full versions cannot drift apart. `docs/reference/guarantees.md` has the current figures.

## What each found

| Source | Finding | Fix |
|---|---|---|
| `faults.toml` | A rate change within a slot let two uplink allocations overlap, which violated F2. | `a881844` |
| `burst.toml` | A forked child closed descriptors that a memory map closed again later. | `a881844` |
| Kills | Gradients left a relay before their history row was written. | `2786a9d` |
| Kills | A killed host's open steps were recorded as abandoned at the time they were sent. | `746bb20` |
| `placement.py` | A handoff cancelled itself, in jobs whose faults were all among the sensors. | `2e4eaa0` |
| `takeovers.py` | Losing the candidate too took up to 180.5 s, over W/2. | `0d89519` |

We expected the first full-size runs to miss on fairness and on takeover time. `burst.toml` and
`faults.toml` met both at once, and several thousand signals found nothing new. The two later findings
came from a campaign that was meant to compare digests, and from a fault that no scenario had. The miss
was the cost.

## CPU per clip: a miss

The aim is at most 1.3 times `lab.toml`'s. `fault_cost.py` measured 1.44: 185 us against 128 us a clip,
as medians of three alternating jobs of 40 versions on 8 cores, and 1.46 at `e646b3d`. One more job of each, by tier:

| | `lab.toml` | `faults.toml` |
|---|---|---|
| Committed clips | 2.56 M | 1.94 M |
| Satellites | 35 core-s | 61 core-s |
| Relays | 204 core-s | 182 core-s |
| Sensor hosts | 54 core-s | 69 core-s |
| Coordinator | 7 core-s | 12 core-s |
| Sensor hosts' context switches | 56,000 | 120,000 |

`faults.toml` commits 24% fewer clips in the same number of versions, and simulates more events for
them. In one process, with two sensors a round, we counted 28,800 busy slots against 14,400, and 133,000
wake-ups of satellites and relays against 81,000. Most of the extra ones belong to the scenario's links,
not to its faults: at 2 Mbit/s an upload takes more than one slot on each hop (22,000 more), and
2.6 times as many record bytes cross links, with its shorter tick and more handoffs. Requests repeated
during the outage and the partition add about 14,000.

Attempts, one job each; the unchanged job took 335 to 366 core-s in four runs:

| Change | Total | Effect on its tier | Kept |
|---|---|---|---|
| All mobile sensors of a region in one host, so that a relay talks to two hosts and not four | 343 | sensor hosts 74 to 55 core-s, and 68,000 context switches; relays unchanged | no |
| Disk snapshots only around the fault that rolls a disk back | 341 | satellites 63 to 59 core-s | no |

The first was one line in `create_placement`: the group of a mobile sensor is its region's index. It
is worth about 5%, but it puts a fully mobile region into one process, and splits the ranges in
`status.json` into thousands of names. Together the two would give about 1.35, which still misses.
The remaining candidate is the 13,000 extra wake-ups in which a sender only finishes a transfer. Fixing
its end at its start would remove them, but a higher priority or a fault could then no longer interrupt
it, which changes the link model. It was not built.
