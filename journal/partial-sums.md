# Partial sums on board

## Problem

A carrier takes a whole region's payloads to a station, and the core only adds them. Their sum is smaller than a few of them.

## Decision

A carrier adds the payloads of one base version and one clip count, without a weight. The core multiplies the sum by their common
weight. Integer addition is exact, so the version has the same bytes. The manifest lists each entry with its own digest, and the
audit's checksums are linear, so `verify` needed no change.

| Option | Assessment |
|---|---|
| Sum any payloads, weighted on board | The weight depends on the staleness at the merge, which a carrier cannot know. |
| Merge the new entries of a sum that has a decided one | The core would need that entry's payload, to subtract it. |
| Merge a sum whole or not at all | Chosen. After a conflict, the other entries' relays upload again. |

Conflicts must therefore be rare. Only a relay's first upload is summable, and a bundle stops being so once a copy of it may exist.
The core cannot check an entry, so the carrier checks each digest and payload first.

## Measurements

The lab's fleet with light training, 8 simulated hours, one run each.

| Case | MB on the stations' links: off, on | Merges per relay and day: off, on |
|---|---|---|
| Walker, 2 stations | 825, 443 | 47.1, 47.1 |
| Walker, 6 | 1,667, 886 | 88.0, 88.0 |
| Spire, 2 | 475, 213 | 27.7, 27.7 |
| Rings, 2 | 2,610, 1,104 (crosslinks: 6,419, 3,650) | 171.7, 171.7 |
| Spire at 2,000 km, split core | Crosslinks: 5,965, 2,307 | Not compared |
| Stations at 100 kbit/s | 665, 553 | 35.9, 43.5 |
| Buffers of 1 MB, before their reservations | 764, 680 | 42.9, 44.4 |

## The default

Off. On the default links the sums halve the bytes, and gain no merge. A conflict costs its entries a cycle, and the `buffer` rule
and a strategy's own `get_weight` cannot be used with them, so a default of true would refuse valid scenarios.
