# Routes of carriers as tables

## Problem

A relay compares about a dozen passes for each upload, and a carrier its links for each bundle. Without crosslinks a route takes
hours, so the existing search, whose horizon is W, finds none. With a longer horizon it would read hours of contacts for each query.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| The existing earliest-arrival search, with a horizon of hours | One search for each pass, relay and upload, in 200 processes that share nothing |
| Each satellite's next station pass | Exact without crosslinks, but rings and intermittent links would need a second mechanism. |
| One search from all stations, on a grid of time steps | Chosen: `contacts/carrier_routes.py`. A query is one array read. |

A table has a cost for each carrier and each of 384 steps. The coordinator computes it, and the hosts map it from the cache. Bellman-Ford
relaxes all steps of a link with one NumPy call. With time reversed, the same search gives the newest status that a satellite can
hold, so a relay queries no carrier that cannot have news. `tests/contacts/test_stations.py` compares the tables with Dijkstra's algorithm.

The grid rounds each hop up to a step, so a real bundle arrives no later than planned. The hop count breaks ties, which keeps a bundle from circling a ring while it waits.

## Silent stations

Routes by the plan alone kept sending payloads to a station that was down. The status now names the silent stations, and nodes use
tables without them. Nothing tells the core of a dead satellite, so its neighbors find detours by timeouts, and relays [upload further copies](carriers.md).
