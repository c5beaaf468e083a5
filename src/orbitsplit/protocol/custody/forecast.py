"""What the plan implies for a job with carriers: its routes, and each region's cycle and staleness.

A *cycle* runs from a version's close until a contribution that was trained on it reaches the core.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from orbitsplit.contacts.carrier_routes import CarrierRoutes
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.rows import Rows, join_adjacent, select_rows
from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.learning.learner import Learner
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.timing import Timing, get_max_latency_us
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.network import DEFAULT_MAX_STALENESS
from orbitsplit.units import SECOND_US

STEPS_PER_PASS_WINDOW = 48
MIN_BUNDLE_BYTE_COUNT = 256
FORECAST_US = 24 * 3600 * SECOND_US  # The closes are sampled over one rotation of the Earth.
CLOSE_SAMPLE_COUNT = 480
SAMPLES_PER_PASS_WINDOW = 16
SAMPLED_RELAY_COUNT = 4  # of each region, besides its slowest
# Later days have other passes, and a lost upload takes a second cycle.
AUTOMATIC_STALENESS_FACTOR = 2


def build_carrier_routes(
    scenario: Scenario, plan: ContactPlan, timing: Timing, learner: Learner
) -> CarrierRoutes | None:
    """A step is a multiple of the poll, so that the nodes' events share slots."""
    if not plan.node_table.has_ground_core:
        return None
    payload_byte_count = learner.max_update_byte_count
    if scenario.constellation.buffer_bytes < payload_byte_count:
        raise InputError(
            f"constellation.buffer_bytes = {scenario.constellation.buffer_bytes} cannot hold one "
            f"payload of {payload_byte_count:,} bytes"
        )
    poll_count = max(timing.pass_window_us // STEPS_PER_PASS_WINDOW // timing.poll_us, 1)
    # The slowest link carries a bundle in W/16, so a larger payload can span its contacts.
    kbit_s = plan.find_slowest_carrier_kbit_s(scenario.links)
    bundle_byte_count = max(int(kbit_s * timing.pass_window_us / 16 / 8000), MIN_BUNDLE_BYTE_COUNT)
    return CarrierRoutes(
        plan,
        poll_count * timing.poll_us,
        timing.slot_us + get_max_latency_us(scenario, "crosslink"),
        {
            "up": min(payload_byte_count, bundle_byte_count),
            "down": min(learner.version_byte_count, bundle_byte_count),
        },
    )


class RegionCycles(NamedTuple):
    """By sampled relay and close, in microseconds. Infinite: not within the routes' horizon."""

    idle_us: FloatArray
    loaded_us: FloatArray  # behind the transfers of the whole region


def forecast_cycles(environment: Environment) -> list[RegionCycles]:
    """Return the cycles of each region. The plan is read only as far as they last."""
    plan, relays = environment.plan, environment.relays
    sample_us = min(FORECAST_US, (plan.get_coverage_end_us() or 2 * FORECAST_US) // 2)
    closes_us = np.linspace(0, sample_us, CLOSE_SAMPLE_COUNT, endpoint=False, dtype=np.float64)
    for end_us in (
        sample_us + FORECAST_US // 4,
        sample_us + FORECAST_US,
        sample_us + 2 * FORECAST_US,
    ):
        contacts, cycles = plan.list_ground_contacts(0, end_us), []
        for region in range(len(relays.region_names)):
            members = np.flatnonzero(relays.region_index == region)
            slowest = members[np.argsort(relays.uplink_kbit_s[members], kind="stable")[:1]]
            sampled = np.union1d(members[:: len(members) // SAMPLED_RELAY_COUNT + 1], slowest)
            durations_us = [
                _compute_cycles_us(environment, contacts, relay, count, closes_us)
                for count in (1, len(members))
                for relay in sampled.tolist()
            ]
            cycles.append(RegionCycles(*np.reshape(durations_us, (2, -1, len(closes_us)))))
        if all((closes_us + item.loaded_us <= end_us).all() for item in cycles):
            break
    return cycles


def estimate_version_period_us(environment: Environment) -> int:
    """Return the shortest mean time between commits."""
    timing, relay_count = environment.timing, environment.relays.count
    count = environment.scenario.round.get_contribution_count(relay_count)
    if count is None:
        return timing.round_us
    return min(max(timing.training_us * count // relay_count, timing.write_us), timing.round_us)


def derive_staleness_limit(environment: Environment) -> int:
    """Return the value of `round.max_staleness_versions = "auto"`."""
    cycles_us = np.concatenate([item.loaded_us.ravel() for item in forecast_cycles(environment)])
    longest_us = cycles_us[np.isfinite(cycles_us)].max(initial=0)
    version_count = longest_us / estimate_version_period_us(environment)
    return max(math.ceil(AUTOMATIC_STALENESS_FACTOR * version_count), DEFAULT_MAX_STALENESS)


def _compute_cycles_us(
    environment: Environment, contacts: Rows, relay: int, sharer_count: int, closes_us: FloatArray
) -> FloatArray:
    """The relay's transfers queue behind those of `sharer_count` - 1 others."""
    links, learner = environment.scenario.links, environment.learner
    routes, node = environment.get_routes(), environment.node_table.get_relay_node(relay)
    downloads = _Transfers(
        select_rows(contacts, contacts["destination"] == node),
        learner.version_byte_count,
        links.satellite_downlink_kbit_s / sharer_count,
        environment.timing.pass_window_us,
    )
    statuses_us = routes.list_statuses_us(downloads.rows["source"], downloads.starts_us)
    fetched_us = _find_earliest_us(statuses_us, downloads.finishes_us, closes_us)
    ready_us = downloads.add_spanning_time(fetched_us) + environment.timing.expected_training_us
    uploads = _Transfers(
        select_rows(contacts, contacts["source"] == node),
        learner.max_update_byte_count,
        links.satellite_uplink_kbit_s / sharer_count,
        environment.timing.pass_window_us,
    )
    arrivals_us = routes.list_arrivals_us(uploads.rows["destination"], uploads.finishes_us)
    ready_us = uploads.add_spanning_time(ready_us)
    return _find_earliest_us(uploads.starts_us, arrivals_us, ready_us) - closes_us


def _find_earliest_us(keys_us: ArrayLike, values_us: ArrayLike, times_us: FloatArray) -> FloatArray:
    """Return for each time the lowest of the values whose key is not before it."""
    order = np.argsort(keys_us)
    lowest_us = np.minimum.accumulate(np.append(np.take(values_us, order), np.inf)[::-1])[::-1]
    result: FloatArray = lowest_us[np.searchsorted(np.take(keys_us, order), times_us)]
    return result


class _Transfers:
    """The sampled times at which one transfer fits a pass. Beyond W/4, it can span passes."""

    def __init__(self, contacts: Rows, byte_count: int, max_kbit_s: float, window_us: int) -> None:
        passes = join_adjacent(contacts)
        durations_us = (byte_count * 8000 / passes["kbit_s"].clip(max=max_kbit_s)).astype(np.int64)
        last_part_us = durations_us.clip(max=window_us // 4)
        self._spanning_us = np.median(durations_us - last_part_us) if len(passes) else 0
        sample_us = window_us // SAMPLES_PER_PASS_WINDOW + 1
        counts = ((passes["end_us"] - last_part_us - passes["start_us"]) // sample_us + 1).clip(
            min=0
        )
        counts = counts.clip(max=3 * FORECAST_US // sample_us)
        indices = np.repeat(np.arange(len(passes)), counts)
        self.rows = select_rows(passes, indices)
        offsets = np.arange(len(indices)) - (np.cumsum(counts) - counts)[indices]
        self.starts_us = self.rows["start_us"] + offsets * sample_us
        self.finishes_us = self.starts_us + last_part_us[indices]
        self._covered_us, self._sample_us = (
            np.unique(self.starts_us // sample_us) * sample_us,
            sample_us,
        )

    def add_spanning_time(self, times_us: FloatArray) -> FloatArray:
        """Return when the relay has had the contact time for all but the transfer's last part."""
        if not (sample_count := math.ceil(self._spanning_us / self._sample_us)):
            return times_us
        indices = np.searchsorted(self._covered_us, times_us) + sample_count
        result: FloatArray = np.append(self._covered_us, np.inf).take(indices, mode="clip")
        return result
