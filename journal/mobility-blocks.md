# Mobility in shared time blocks

## Problem

About 250 processes ask which sensors a relay has, and the answers must agree. Any mobile sensor can
reach any nearby relay, so one relay's answer depends on the whole fleet's walk. The budget for all
work outside training is 4 core-seconds per version of 480 simulated seconds.

## Design

Each random value is a hash of seed, sensor and move count, so the walk can be advanced for all
sensors at once, in any grouping. A block holds the attachments of up to an hour, and is the only
input to the next block. The coordinator writes blocks ahead of time, and the other processes map
them and use binary search. A process keeps four blocks. If a file is absent or truncated, the
process computes that block itself, with the same result. Traces use the same blocks.

Forced moves are an overlay that keeps the later scheduled moves. Continuing the walk from the
forced relay would be more natural, but would invalidate the blocks that are already shared.

## Measurements

CPU time per 480 simulated seconds, measured in 20 forked processes and scaled to 250; single runs.

| Fleet | Blocks | All processes | Coordinator | Cache after 40 hours |
|---|---|---|---|---|
| 6,000 mobile sensors, dwell 600 s | computed in each process | 0.456 s | | |
| The same | shared | 0.032 s | 0.002 s | 69 MB |
| 10,000 mobile sensors, dwell 3,600 s, 10 relays a process | shared | 0.096 s | 0.001 s | 33 MB |

A mobile sensor's attachment takes 3.5 us to look up. Resident memory grew by under 1 MB between
hours 10 and 40. The nearest relays take 0.07 s for 2,000 relays and 3.9 s for 100,000, through a k-d
partition.
