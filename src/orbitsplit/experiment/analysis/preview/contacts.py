"""What the planned contacts allow: passes, coverage, crosslinks and each relay's cycle.

Faults, losses and control traffic are ignored.
"""

from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.capacity import GroundLinks
from orbitsplit.contacts.graph import find_components, iterate_components
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.rows import (
    Rows,
    concatenate_contacts,
    join_adjacent,
    order_contacts,
    select_passes,
    select_rows,
)
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.learning.training.work import estimate_round_steps
from orbitsplit.protocol.timing import estimate_durations
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, SECOND_US, to_seconds
from orbitsplit.verify.cycle import CycleCosts, compute_cycle_costs, compute_loss_factor
from orbitsplit.verify.inclusion_bound import InclusionBound

MAX_HORIZON_US = 24 * BLOCK_US
MAX_CONTACT_COUNT = 1_500_000  # shortens the horizon of a large fleet
MIN_HORIZON_WINDOW_COUNT = 12
CROSSLINK_SAMPLE_COUNT = 48
START_SAMPLE_COUNT = 1500


@dataclass(frozen=True)
class RelayCycles:
    """By relay, in seconds, over all sampled start times. Infinite: not within the horizon."""

    covered_fraction: FloatArray
    longest_gap_s: FloatArray
    shortest_cycle_s: FloatArray  # fetch, train, upload and a quorum write, on idle links
    longest_wait_s: FloatArray  # fetch, train and upload, sharing the satellites' budgets
    covered_interval_fraction: float  # half of the relays get contact in the first W of 3W
    eligible_interval_fraction: float  # and one of those completes its cycle within 3W


def choose_horizon_us(world: World) -> int:
    """Return how much of the plan to examine: what the job can use, within a cost limit."""
    stop, plan = world.scenario.stop, world.plan
    horizon_us = (stop.max_versions + 1) * world.timing.round_us
    if stop.max_time_s is not None:
        horizon_us = min(horizon_us, int(stop.max_time_s * SECOND_US))
    return _limit_horizon_us(plan, horizon_us)


def _limit_horizon_us(plan: ContactPlan, horizon_us: int) -> int:
    block_count = MAX_CONTACT_COUNT // max(len(plan.blocks.get_block(0).contacts), 1)
    horizon_us = max(
        min(horizon_us, block_count * BLOCK_US), MIN_HORIZON_WINDOW_COUNT * plan.pass_window_us
    )
    return min(horizon_us, MAX_HORIZON_US, plan.get_end_us() or MAX_HORIZON_US)


def load_contacts(plan: ContactPlan, horizon_us: int) -> Rows:
    return concatenate_contacts(list(plan.iterate_contacts(horizon_us - 1)))


def summarize_passes(
    contacts: Rows, plan: ContactPlan, horizon_us: int = NEVER_US
) -> dict[str, Any]:
    uplinks = select_passes(contacts, plan.node_table, plan.is_onboard)
    uplinks = join_adjacent(select_rows(uplinks, order_contacts(uplinks)))
    durations_s = (uplinks["end_us"] - uplinks["start_us"]) / SECOND_US
    # `contacts` lacks the rows that start after the horizon, with which a pass may continue.
    is_whole = uplinks["start_us"] > 0
    for index in np.flatnonzero(uplinks["end_us"] >= horizon_us).tolist():
        source, destination, _, end_us, *_ = uplinks[index].tolist()
        is_whole[index] &= plan.find_adjacent_contact(source, destination, end_us) is None
    durations_s = durations_s[is_whole] if is_whole.any() else durations_s
    return {
        "count": len(uplinks),
        "min_s": float(durations_s.min()) if len(uplinks) else None,
        "median_s": float(np.median(durations_s)) if len(uplinks) else None,
        "max_s": float(durations_s.max()) if len(uplinks) else None,
    }


def summarize_crosslinks(contacts: Rows, plan: ContactPlan, horizon_us: int) -> dict[str, Any]:
    """Return the connectivity at sampled instants, and over the horizon with store-and-forward."""
    count, is_satellite = plan.node_table.satellite_count, plan.node_table.is_satellite
    crosslinks = select_rows(
        contacts, is_satellite(contacts["source"]) & is_satellite(contacts["destination"])
    )
    times_us = (np.arange(CROSSLINK_SAMPLE_COUNT) + 0.5) * horizon_us / CROSSLINK_SAMPLE_COUNT
    sizes = [len(components[0]) for components in iterate_components(crosslinks, count, times_us)]
    return {
        "contact_count": len(crosslinks),
        "connected_fraction": sizes.count(count) / len(sizes),
        "min_largest_component_size": min(sizes),
        "eventual_component_size": len(find_components(crosslinks, count)[0]),
        "hop_diameter": plan.hop_diameter,
    }


def _compute_costs(world: World) -> CycleCosts:
    return compute_cycle_costs(
        world.scenario,
        max(world.plan.hop_diameter, 1),
        world.timing.crosslink_kbit_s,
        world.learner.version_byte_count,
        world.learner.max_update_byte_count,
    )


def _compute_relay_loss_factor(world: World, relay: int) -> float:
    region_name = world.relays.region_names[world.relays.region_index[relay]]
    return compute_loss_factor(world.scenario, region_name)


def _estimate_relay_training_s(world: World, relay: int, is_shortest: bool = False) -> float:
    """Return a training's duration with the relay's median sensor, or else with the fleet's.

    It has the steps and the sensor types of a typical draw or, if `is_shortest`, the steps of the
    smallest sensor.
    """
    sensors, training = world.sensors, world.scenario.training
    own = slice(*np.searchsorted(sensors.home_relay, [relay, relay + 1]))
    clip_counts = world.partition.clip_counts[own]
    if not clip_counts.any():
        return to_seconds(world.timing.training_us)
    is_drawn = world.scenario.sensors.types and not is_shortest
    tail_fraction = 1 / (training.sensors_per_round + 1) if is_drawn else None
    durations = estimate_durations(world.scenario, world.learner, sensors, tail_fraction, own)
    step_counts = training.count_steps(clip_counts[clip_counts > 0])
    count = int(step_counts.min()) if is_shortest else estimate_round_steps(training, step_counts)
    return to_seconds(sum(durations.list_durations(count)))


def forecast_wait_bounds_s(
    contacts: Rows, world: World, horizon_us: int, round_us: int
) -> FloatArray:
    """Return by relay the longest wait that `verify` allows, if every round takes `round_us`.

    It is infinite if no wait's bound ends within the horizon.
    """
    relay_count = world.relays.count
    bound = InclusionBound(
        world.scenario,
        contacts,
        world.node_table.relays,
        _compute_costs(world),
        world.timing.pass_window_us,
        horizon_us,
    )
    starts_s = np.linspace(0, to_seconds(horizon_us), START_SAMPLE_COUNT)
    bounds_s = np.full(relay_count, np.inf)
    for relay in range(relay_count):
        deadlines_s = bound.compute_deadlines_s(
            relay,
            starts_s,
            partial(np.add, _estimate_relay_training_s(world, relay)),
            _compute_relay_loss_factor(world, relay),
            lambda times_s, count: times_s + count * to_seconds(round_us),
        )
        if (is_finite := np.isfinite(deadlines_s)).any():
            bounds_s[relay] = (deadlines_s - starts_s)[is_finite].max()
    return bounds_s


def estimate_cycles(contacts: Rows, world: World, horizon_us: int) -> RelayCycles:
    links, learner, relay_count = world.scenario.links, world.learner, world.relays.count
    nodes = world.node_table.relays
    uplinks = GroundLinks(contacts, "source", nodes, links.satellite_uplink_kbit_s, horizon_us)
    downlinks = GroundLinks(
        contacts, "destination", nodes, links.satellite_downlink_kbit_s, horizon_us
    )
    version_bytes, update_bytes = learner.version_byte_count, learner.max_update_byte_count
    horizon_s, window_s = to_seconds(horizon_us), to_seconds(world.timing.pass_window_us)
    costs = _compute_costs(world)
    round_trip_s = to_seconds(costs.round_trip_us)
    start_s = np.linspace(0, max(horizon_s - 3 * window_s, 0), START_SAMPLE_COUNT)
    covered_counts, has_cycle = np.zeros(len(start_s)), np.zeros(len(start_s), dtype=bool)
    columns = np.empty((4, relay_count))
    for relay in range(relay_count):
        uplink, downlink = uplinks.build_capacity(relay), downlinks.build_capacity(relay)
        shared_uplink = uplinks.build_capacity(relay, is_shared=True)
        shared_downlink = downlinks.build_capacity(relay, is_shared=True)
        loss_factor = _compute_relay_loss_factor(world, relay)
        fetched_s = downlink.compute_end_s(
            start_s + round_trip_s, loss_factor * costs.fetch_byte_count
        )
        training_s = _estimate_relay_training_s(world, relay, is_shortest=True)
        submitted_s = uplink.compute_end_s(
            fetched_s + training_s + round_trip_s, loss_factor * costs.upload_byte_count
        )
        cycle_s = submitted_s + to_seconds(costs.quorum_write_us) - start_s
        # The wait for inclusion counts only the model's bytes.
        trained_s = downlink.compute_end_s(start_s, version_bytes)
        trained_s += _estimate_relay_training_s(world, relay)
        uploaded_s = uplink.compute_end_s(trained_s, update_bytes)
        # The two directions queue concurrently, so the slower one determines the wait.
        shared_uploaded_s = shared_uplink.compute_end_s(start_s, update_bytes)
        shared_fetched_s = shared_downlink.compute_end_s(start_s, version_bytes)
        served_s = np.maximum.reduce([uploaded_s, shared_uploaded_s, shared_fetched_s])
        # A transfer that the horizon cuts off has waited at least until then.
        wait_s = (served_s.clip(max=horizon_s) - start_s).max() if served_s[0] < np.inf else np.inf
        gap_starts_s, gap_ends_s = uplinks.list_gaps(relay)
        gaps_s = gap_ends_s - gap_starts_s
        columns[:, relay] = 1 - gaps_s.sum() / horizon_s, gaps_s.max(), cycle_s.min(), wait_s
        is_covered = uplink.compute_end_s(start_s, 1) <= start_s + window_s
        covered_counts += is_covered
        has_cycle |= is_covered & (cycle_s <= 3 * window_s)
    is_half_covered = 2 * covered_counts >= relay_count
    return RelayCycles(
        covered_fraction=columns[0],
        longest_gap_s=columns[1],
        shortest_cycle_s=columns[2],
        longest_wait_s=columns[3],
        covered_interval_fraction=float(is_half_covered.mean()),
        eligible_interval_fraction=float((is_half_covered & has_cycle).mean()),
    )
