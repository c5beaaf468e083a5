# Forecasting the relays that a partition cuts off

## Problem

With crosslinks only within planes, 6 of 10 relays had dozens of passes and were in no version. `plan` called P4 infeasible, but gave
only the size of the largest group of satellites.

Such relays now use [carriers](split-core.md). The forecast remains for the time that they wait.

## Options

| Option | Assessment |
|---|---|
| Relays that see no component of five satellites | Names nobody: every ring has ten. Not built. |
| Relays that do not see the largest component | Rings tie, and the replicas can start in a smaller one. Not built. |
| Follow the component of the first replicas through time | Chosen: `experiment/preview/partitions.py`. It shares `rank_first_replicas` with the job. |

## Evidence

Five regions, 20 versions, one run each. The forecast covers the first 2.8 hours.

| Constellation | Forecast: never connected | The job in those hours |
|---|---|---|
| Walker 80 in eight rings, 10 relays | Relays 4 to 9 | Exactly those are in no version. |
| Spire at 2,000 km, 200 relays | Relays 60 to 174 | Those 115 have 6 merged contributions in all, and 40 of them have none after 4.4 hours. |

The forecast uses the links that are open at one instant. A real packet can wait for a crosslink, and real replicas may be in the
smaller part of a split, so it is not exact. Both jobs' other relays are cut off for over 3W too, which is why there are two lists.
