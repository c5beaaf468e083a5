"""What the planned contacts allow: passes, coverage, crosslinks and each relay's cycle.

Transfers resume in the next contact, so a relay's link is described by the cumulative bytes that
it can carry. Faults, losses and control traffic are ignored.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.graph import find_components
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.rows import Rows, concatenate_contacts, select_rows
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.runtime.world import World
from orbitsplit.units import SECOND_US, to_seconds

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
    shortest_cycle_s: FloatArray  # fetch, train, upload and fetch again, on idle links
    longest_wait_s: FloatArray  # fetch, train and upload, sharing the satellites' budgets
    covered_interval_fraction: float  # half of the relays get contact in the first W of 3W
    eligible_interval_fraction: float  # and one of those completes its cycle within 3W


class _Capacity:
    """The bytes that one relay's link can carry from time 0 on."""

    def __init__(self, edges_s: FloatArray, rates: FloatArray) -> None:
        """`rates[i]` is in bytes per second, between `edges_s[i]` and `edges_s[i + 1]`."""
        self._edges_s, self._rates = edges_s, rates
        self._totals = np.concatenate(([0.0], np.cumsum(rates * np.diff(edges_s))))

    def compute_end_s(self, start_s: FloatArray, byte_count: float) -> FloatArray:
        """Return when a transfer from each of `start_s` ends, or infinity after the horizon."""
        totals = np.interp(start_s, self._edges_s, self._totals) + byte_count
        indices = np.searchsorted(self._totals, totals)
        end_s = np.full(len(start_s), np.inf)
        is_finite = indices < len(self._totals)
        indices, totals = indices[is_finite], totals[is_finite]
        surplus = self._totals[indices] - totals
        end_s[is_finite] = self._edges_s[indices] - surplus / self._rates[indices - 1]
        return end_s


class _GroundLinks:
    """One direction of all relays' contacts."""

    def __init__(
        self, contacts: Rows, relay_end: str, world: World, budget_kbit_s: float, horizon_us: int
    ) -> None:
        first_relay = world.plan.satellite_count
        contacts = select_rows(contacts, contacts[relay_end] >= first_relay)
        contacts = select_rows(contacts, np.argsort(contacts[relay_end], kind="stable"))
        nodes = np.arange(first_relay, first_relay + world.relays.count + 1)
        self._offsets = np.searchsorted(contacts[relay_end], nodes)
        self._horizon_s = to_seconds(horizon_us)
        start_us, end_us = contacts["start_us"], contacts["end_us"].clip(max=horizon_us)
        self._start_s, self._end_s = start_us / SECOND_US, end_us / SECOND_US
        self._rates = contacts["kbit_s"].clip(max=budget_kbit_s) * 125
        satellites = contacts["destination" if relay_end == "source" else "source"]
        user_counts = _count_concurrent(satellites.astype(np.int64), start_us, end_us, horizon_us)
        self._shared_rates = budget_kbit_s * 125 / user_counts

    def build_capacities(self, relay: int) -> tuple[_Capacity, _Capacity]:
        """Return the relay's capacity on idle links, and with an equal share of each budget."""
        rows = slice(self._offsets[relay], self._offsets[relay + 1])
        edges_s, contact_counts = self._sum_open_contacts(rows, np.ones(rows.stop - rows.start))
        # A relay uses one gateway at a time, at the mean rate of those in view.
        rates = self._sum_open_contacts(rows, self._rates[rows])[1] / contact_counts.clip(min=1)
        rates[contact_counts == 0] = 0
        shared_rates = self._sum_open_contacts(rows, self._shared_rates[rows])[1].clip(0, rates)
        return _Capacity(edges_s, rates), _Capacity(edges_s, shared_rates)

    def list_gaps(self, relay: int) -> tuple[FloatArray, FloatArray]:
        """Return the starts and ends of the times at which the relay has no contact."""
        rows = slice(self._offsets[relay], self._offsets[relay + 1])
        edges_s, contact_counts = self._sum_open_contacts(rows, np.ones(rows.stop - rows.start))
        indices = np.flatnonzero(contact_counts == 0)
        return edges_s[indices], edges_s[indices + 1]

    def _sum_open_contacts(self, rows: slice, values: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return sorted edges, and between them the sum of `values` over the open contacts."""
        edges_s = np.concatenate(([0], self._start_s[rows], self._end_s[rows], [self._horizon_s]))
        order = np.argsort(edges_s, kind="stable")
        return edges_s[order], np.cumsum(np.concatenate(([0], values, -values, [0]))[order])[:-1]


def choose_horizon_us(world: World) -> int:
    """Return how much of the plan to examine: what the job can use, within a cost limit."""
    stop, plan = world.scenario.stop, world.plan
    horizon_us = (stop.max_versions + 1) * world.timing.round_us
    if stop.max_time_s is not None:
        horizon_us = min(horizon_us, int(stop.max_time_s * SECOND_US))
    block_count = MAX_CONTACT_COUNT // max(len(plan.blocks.get_block(0).contacts), 1)
    horizon_us = max(
        min(horizon_us, block_count * BLOCK_US), MIN_HORIZON_WINDOW_COUNT * plan.pass_window_us
    )
    return min(horizon_us, MAX_HORIZON_US, plan.get_end_us() or MAX_HORIZON_US)


def load_contacts(plan: ContactPlan, horizon_us: int) -> Rows:
    return concatenate_contacts(list(plan.iterate_contacts(horizon_us - 1)))


def summarize_passes(contacts: Rows, plan: ContactPlan) -> dict[str, Any]:
    uplinks = select_rows(contacts, contacts["source"] >= plan.satellite_count)
    durations_s = (uplinks["end_us"] - uplinks["start_us"]) / SECOND_US
    is_whole = uplinks["start_us"] > 0
    durations_s = durations_s[is_whole] if is_whole.any() else durations_s
    return {
        "count": len(uplinks),
        "min_s": float(durations_s.min()) if len(uplinks) else None,
        "median_s": float(np.median(durations_s)) if len(uplinks) else None,
        "max_s": float(durations_s.max()) if len(uplinks) else None,
    }


def summarize_crosslinks(contacts: Rows, plan: ContactPlan, horizon_us: int) -> dict[str, Any]:
    """Return the connectivity at sampled instants, and over the horizon with store-and-forward."""
    count = plan.satellite_count
    crosslinks = select_rows(
        contacts, np.maximum(contacts["source"], contacts["destination"]) < count
    )
    times_us = (np.arange(CROSSLINK_SAMPLE_COUNT) + 0.5) * horizon_us / CROSSLINK_SAMPLE_COUNT
    sizes = []
    for time_us in times_us.tolist():
        is_open = (crosslinks["start_us"] <= time_us) & (time_us < crosslinks["end_us"])
        sizes.append(len(find_components(select_rows(crosslinks, is_open), count)[0]))
    return {
        "contact_count": len(crosslinks),
        "connected_fraction": sizes.count(count) / len(sizes),
        "min_largest_component_size": min(sizes),
        "eventual_component_size": len(find_components(crosslinks, count)[0]),
        "hop_diameter": plan.hop_diameter,
    }


def estimate_cycles(contacts: Rows, world: World, horizon_us: int) -> RelayCycles:
    links, learner, relay_count = world.scenario.links, world.learner, world.relays.count
    uplinks = _GroundLinks(contacts, "source", world, links.satellite_uplink_kbit_s, horizon_us)
    downlinks = _GroundLinks(
        contacts, "destination", world, links.satellite_downlink_kbit_s, horizon_us
    )
    version_bytes, update_bytes = len(learner.initial_version), learner.update_byte_count
    horizon_s, window_s = to_seconds(horizon_us), to_seconds(world.timing.pass_window_us)
    training_s = to_seconds(world.timing.training_us)
    start_s = np.linspace(0, max(horizon_s - 3 * window_s, 0), START_SAMPLE_COUNT)
    covered_counts, has_cycle = np.zeros(len(start_s)), np.zeros(len(start_s), dtype=bool)
    columns = np.empty((4, relay_count))
    for relay in range(relay_count):
        uplink, shared_uplink = uplinks.build_capacities(relay)
        downlink, shared_downlink = downlinks.build_capacities(relay)
        trained_s = downlink.compute_end_s(start_s, version_bytes) + training_s
        uploaded_s = uplink.compute_end_s(trained_s, update_bytes)
        cycle_s = downlink.compute_end_s(uploaded_s, version_bytes) - start_s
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


def _count_concurrent(
    satellites: IntArray, start_us: IntArray, end_us: IntArray, horizon_us: int
) -> IntArray:
    """Return how many contacts of the same satellite are open in the middle of each contact."""
    offsets = satellites * (horizon_us + 1)
    middles = offsets + (start_us + end_us) // 2
    started_counts = np.searchsorted(np.sort(offsets + start_us), middles, side="right")
    return started_counts - np.searchsorted(np.sort(offsets + end_us), middles, side="right")
