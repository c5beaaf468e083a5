# What `round.handoff = false` is, and what a handoff costs

## Problem

On 40 relays behind a slow uplink, both settings reported 26 handoffs in four hours, of 18 kB each, for a model
of 216 kB. The baseline did commit its round before every change of aggregator (0 contributions were open at all
26, against up to 15), but each change had the same name. And `handoff` bytes were the offer and the votes alone,
because the state reaches the successor earlier, when it becomes a replica.

## Options for the baseline

- Never change the aggregator. Crosslinks keep a satellite reachable after it sets, so this would compare two
  routes to a fixed server, and not what becomes of an open round. It was not built.
- Commit, stop, and let the replicas time out. That measures the failure timeout, although the setting time is
  known. It was not built.
- Commit, then pass on the role with the committed version. Chosen, under the name rotation. It uses the same
  election and replication, so P1, P2, P3 and P5 need no new argument, and F1's check applies unchanged.

## Options for the bytes

- Every write that reaches the successor. Five replicas get those writes anyway, and a multicast crosses each link
  once, so this would charge replication to the handoff.
- Blobs sent to the successor alone. Chosen: they are the bytes that the change adds. If another replica joins in
  the same write, the shared transfer stays `record`.

Sending those blobs as `handoff` would put them ahead of a quorum's writes, and the offer behind them. They keep
the priority of `record`, and only the link log names the mechanism.

| | Handoffs | Rotations | Mechanism's bytes, before | Now | `record` |
|---|---|---|---|---|---|
| `true` | 26 | 0 | 0.48 MB | 33.8 MB | 549 MB |
| `false` | 0 | 26 | 0.41 MB | 23.6 MB | 564 MB |

Both final digests are unchanged.
