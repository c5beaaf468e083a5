# Leader, coordinator and the order of their actions

## Problem

`Aggregator` had 683 lines. It led the consensus and ran the round, and `_advance_round` ordered both with 19 conditions and 11 returns.
A core without handoffs needs the two apart. "Overdue" was computed in five places.

## Options

| Option | Result |
|---|---|
| One snapshot, and one pure decision | Not built. Proposing replicas sends probes, and a due close can extend the round, so later conditions depend on earlier effects. |
| Lazily evaluated facts | Not built. The function would only look pure. |
| A priority table, and a new snapshot after each action that is not final | Chosen. `choose_next_action` gets the previous action, and returns a later one. |

`TermLeader` and `RoundCoordinator` have no timers. `Aggregator` keeps those, and what needs both: how a close and a handoff yield to each other.

## Checks

Seeds 0 to 399 gave the same versions, histories, link logs, events and branch counts as the last release. All 27 mutations were caught.

Two mistakes were found on the way. A dropped `inherit_close` changed 12 of 200 seeds, and failed no directed test. A timer that ignored `has_flushed`
made one directed job spin for ever, and changed none of those 200 seeds. Neither kind of check sufficed alone.
