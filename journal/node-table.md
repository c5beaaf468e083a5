# A table of nodes and roles

## Problem

`satellite_count` was on 294 lines of 88 source files. It meant the first relay's number, the nodes that route, the possible
replicas, or the nodes with orbits. Ground stations will route without being replicas, and ground servers will be replicas
without orbits. Both come after the satellites, so every `satellite_count + relay` would silently name another node.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A `first_relay` constant | Fixes the offset, but leaves routers, replicas and satellites as one range. |
| An array of roles by node | Any numbering, but a gather for each column of a log, and NumPy in `load_run`, which does not import it. |
| Ranges by role, with predicates and conversions for integers and arrays | Chosen: `records/node_table.py`, commit 96563e10. |

`node in range` searches linearly for a NumPy integer, so the predicates compare bounds. Routing's arrays are indexed by node,
so the routers stay consecutive from 0. `satellite_count` remains on 70 lines of 21 files, as a setting or a count.

## Evidence

96563e10 against its parent:

| Jobs | Equal |
|---|---|
| Seeds 0 to 59 of `tests/seeded` | Every file, except `run.json` and `scenario.toml`, which hold the build's digest and a temporary path |
| The six of `tests/scenarios`, and 3 versions of 200 relays and 20,000 sensors | The bytes of all versions, manifests, link logs, events and relays' histories, and each sensor's rows in order |

Some logs of sensor groups and two final watermarks differed in their bytes. Sensors of several relays share such a log, and
their processes run concurrently.

Seeds 0 to 11 took 20.4, 17.3 and 20.6 s of CPU before and 22.0, 22.0 and 24.6 s after, run alternately on a loaded machine.
That looked like a cost, but was the load. With both commits sharing one core at the same time, six pairs differed by -1.5% to +1.1%.

`tests/experiment/test_node_numbering.py` leaves 13 numbers unused after the satellites in every process of a job with faults,
and requires the same versions, transmissions, figures, verdict and plan.

## What still assumes satellites

- A relay's link losses are seeded by its node, so new nodes before the relays will change those draws. That test has no losses.
- Messages and rows call a router or replica `satellite`, and reports format it as `satellite-N`.
- `get_link_relay_index` assumes that a link that is no crosslink has a relay at one end.
- `JobSize` estimates memory and disk from the counts of satellites and relays.
