"""Forecasts which relays the contact plan's partitions separate from the replicas."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from orbitsplit.contacts.graph import iterate_components
from orbitsplit.contacts.rows import Rows, select_crosslinks, select_overlapping, select_uplinks
from orbitsplit.protocol.consensus.record import QUORUM_SIZE, REPLICA_COUNT
from orbitsplit.simulation.cold_start import rank_first_replicas
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, to_seconds

SAMPLES_PER_PASS_WINDOW = 8
MAX_SAMPLE_COUNT = 1500


def summarize_cut_off_relays(world: World, contacts: Rows, horizon_us: int) -> dict[str, Any]:
    """Return the relays that are cut off for over 3W, or whenever they have a pass.

    A relay is cut off from a pass without a path to the replicas, until a pass has one.
    """
    node_table, window_us = world.node_table, world.timing.pass_window_us
    crosslinks, router_count = select_crosslinks(contacts, node_table), len(node_table.routers)
    step_us = max(window_us // SAMPLES_PER_PASS_WINDOW, horizon_us // MAX_SAMPLE_COUNT, 2)
    times_us = range(step_us // 2, horizon_us, step_us)
    samples = iterate_components(crosslinks, router_count, times_us[::SAMPLES_PER_PASS_WINDOW])
    if node_table.has_ground_core or all(len(components) == 1 for components in samples):
        return {"relays": [], "never_connected_relays": [], "longest_s": 0.0}
    uplinks = select_uplinks(contacts, node_table)
    since_us = np.full(node_table.relay_count, NEVER_US)
    longest_us = np.zeros(node_table.relay_count, dtype=np.int64)
    was_connected = np.zeros(node_table.relay_count, dtype=bool)
    samples = iterate_components(crosslinks, router_count, times_us)
    for time_us, component in zip(times_us, _track_replicas(world, samples), strict=True):
        start_us, end_us = time_us - step_us // 2, time_us + step_us // 2
        rows = select_overlapping(uplinks, start_us, end_us)
        relays = node_table.get_relay_index(rows["source"])
        connected = relays[np.isin(rows["destination"], component)]
        since_us[connected], was_connected[connected] = NEVER_US, True
        isolated = np.setdiff1d(relays, connected)
        since_us[isolated] = np.minimum(since_us[isolated], start_us)
        longest_us[isolated] = np.maximum(longest_us[isolated], end_us - since_us[isolated])
    is_never_connected = (longest_us > 0) & ~was_connected
    is_cut_off = is_never_connected | (longest_us > 3 * window_us)
    return {
        "relays": [f"relay-{relay}" for relay in np.flatnonzero(is_cut_off)],
        "never_connected_relays": [
            f"relay-{relay}" for relay in np.flatnonzero(is_never_connected)
        ],
        "longest_s": to_seconds(int(longest_us[is_cut_off].max(initial=0))),
    }


def _track_replicas(world: World, samples: Iterable[list[list[int]]]) -> Iterator[list[int]]:
    """Yield the component that holds the replicas in each sample. It is empty without a quorum.

    The replicas start as in a job, and move only over crosslinks. When their component splits, they
    are assumed to be in its largest part.
    """
    first_replicas = rank_first_replicas(world, 0, list(world.node_table.core_nodes))
    holders = set(first_replicas[:REPLICA_COUNT])
    for components in samples:
        holder_counts = [len(holders.intersection(nodes)) for nodes in components]
        has_quorum = max(holder_counts) >= QUORUM_SIZE
        component = components[int(np.argmax(holder_counts))] if has_quorum else []
        holders = set(component) or holders
        yield component
