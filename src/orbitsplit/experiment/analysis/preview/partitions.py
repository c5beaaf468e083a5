"""Forecasts a split core: where its replicas are, and which relays are separated from them."""

import itertools
import operator
from typing import Any

import numpy as np

from orbitsplit.contacts.graph import label_components
from orbitsplit.contacts.rows import (
    Rows,
    select_overlapping,
    select_packet_links,
    select_rows,
    select_uplinks,
)
from orbitsplit.protocol.consensus.record import QUORUM_SIZE
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, to_seconds

SAMPLES_PER_PASS_WINDOW = 8
MAX_SAMPLE_COUNT = 1500
QUORUM_SAMPLE_COUNT = 8
MAX_VICTIM_COUNT = 32  # In a larger component, only the loss of replicas is tried.


def summarize_cut_off_relays(world: World, contacts: Rows, horizon_us: int) -> dict[str, Any]:
    """Return the relays that are cut off for over 3W, or whenever they have a pass.

    A relay is cut off from a pass without a path to the replicas, until a pass has one.
    """
    node_table, window_us = world.node_table, world.timing.pass_window_us
    step_us = max(window_us // SAMPLES_PER_PASS_WINDOW, horizon_us // MAX_SAMPLE_COUNT, 2)
    times_us = np.arange(step_us // 2, horizon_us, step_us)
    if (schedule := world.plan.core_schedule) is None:
        return {"relays": [], "never_connected_relays": [], "longest_s": 0.0}
    uplinks = select_uplinks(contacts, node_table)
    since_us = np.full(node_table.relay_count, NEVER_US)
    longest_us = np.zeros(node_table.relay_count, dtype=np.int64)
    was_connected = np.zeros(node_table.relay_count, dtype=bool)
    for time_us, is_connected in zip(
        times_us.tolist(), schedule.mark_connected(times_us), strict=True
    ):
        start_us, end_us = time_us - step_us // 2, time_us + step_us // 2
        rows = select_overlapping(uplinks, start_us, end_us)
        relays = node_table.get_relay_index(rows["source"])
        connected = relays[is_connected[rows["destination"]]]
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


def summarize_core(world: World, horizon_us: int) -> dict[str, Any] | None:
    """Return how the plan holds a split core together, or None if the core is not split."""
    if (schedule := world.plan.core_schedule) is None:
        return None
    times_us = np.arange(0, horizon_us, schedule.step_us)
    groups = [schedule.list_members(time_us) for time_us in times_us.tolist()]
    return {
        "first_group": [f"satellite-{satellite}" for satellite in groups[0]],
        "group_change_count": sum(itertools.starmap(operator.ne, itertools.pairwise(groups))),
        "quorum_fraction": float(schedule.mark_connected(times_us).any(axis=1).mean()),
    }


def explain_fragile_quorum(world: World, contacts: Rows, horizon_us: int) -> str | None:
    """Return a message if the loss of two satellites can leave no three replicas connected."""
    node_table, schedule = world.node_table, world.plan.core_schedule
    if node_table.has_ground_core:
        return None
    crosslinks = select_packet_links(contacts, node_table)
    for time_us in range(0, horizon_us, horizon_us // QUORUM_SAMPLE_COUNT + 1):
        links = select_overlapping(crosslinks, time_us, time_us + 1)
        if schedule and schedule.has_quorum(time_us):
            members = schedule.list_members(time_us)
            is_fragile = _can_split_quorum(links, members, node_table.satellite_count)
        else:  # Any other core spreads its replicas, which fails only in one ring or chain.
            is_fragile = schedule is None and 0 < np.bincount(links["source"]).max(initial=0) <= 2
        if is_fragile:
            return (
                f"two lost satellites could split every quorum of the replicas, as at "
                f"{to_seconds(time_us):,.0f} s; commits would wait for their return. More crosslinks "
                'avoid that, and so does round.aggregator_site = "ground"'
            )
    return None


def _can_split_quorum(links: Rows, members: list[int], satellite_count: int) -> bool:
    labels = label_components(links, satellite_count)
    component = np.flatnonzero(labels == np.median(labels[members])).tolist()
    victims = component if len(component) <= MAX_VICTIM_COUNT else members
    for pair in itertools.combinations(victims, 2):
        is_lost = np.isin(links["source"], pair) | np.isin(links["destination"], pair)
        labels = label_components(select_rows(links, ~is_lost), satellite_count)
        if np.bincount(labels[members]).max() < QUORUM_SIZE:
            return True
    return False
