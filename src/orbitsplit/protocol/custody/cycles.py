"""A relay's carried cycles by the plan: from a version's close until its contribution's arrival."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from orbitsplit.contacts.rows import Rows, join_adjacent, select_rows
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.protocol.context import Environment
from orbitsplit.units import SECOND_US

FORECAST_US = 24 * 3600 * SECOND_US  # The closes are sampled over one rotation of the Earth.
CLOSE_SAMPLE_COUNT = 1440
SAMPLES_PER_PASS_WINDOW = 16
SAMPLED_RELAY_COUNT = 4  # of each region, besides its slowest


class Cycles(NamedTuple):
    """One relay's times for each sampled close. Infinite: not within the routes' horizon."""

    closes_us: FloatArray
    fetched_us: FloatArray
    arrivals_us: FloatArray


def list_cycles(environment: Environment, is_loaded: bool) -> list[list[Cycles]]:
    """Return by region those of a few relays. The plan is read only as far as they last.

    If `is_loaded`, each transfer queues behind those of the whole region.
    """
    plan, relays = environment.plan, environment.relays
    sample_us = min(FORECAST_US, (plan.get_coverage_end_us() or 2 * FORECAST_US) // 2)
    closes_us = np.linspace(0, sample_us, CLOSE_SAMPLE_COUNT, endpoint=False, dtype=np.float64)
    samples = []  # by region: the sampled relays, and the number that share the links
    for region in range(len(relays.region_names)):
        members = np.flatnonzero(relays.region_index == region)
        slowest = members[np.argsort(relays.uplink_kbit_s[members], kind="stable")[:1]]
        sampled = np.union1d(members[:: len(members) // SAMPLED_RELAY_COUNT + 1], slowest)
        samples.append((sampled.tolist(), len(members) if is_loaded else 1))
    nodes = [plan.node_table.get_relay_node(relay) for own, _ in samples for relay in own]
    for margin_us in (FORECAST_US // 4, FORECAST_US, 2 * FORECAST_US):
        end_us = min(sample_us + margin_us, plan.get_coverage_end_us() or 3 * FORECAST_US)
        contacts = plan.list_ground_contacts(0, end_us, nodes)
        if plan.is_onboard:  # Its links have no end.
            contacts["end_us"] = end_us
        regions = [
            [_compute_cycles(environment, contacts, relay, count, closes_us) for relay in own]
            for own, count in samples
        ]
        if all(item.arrivals_us[-1] <= end_us for cycles in regions for item in cycles):
            break
    return regions


def _compute_cycles(
    environment: Environment, contacts: Rows, relay: int, sharer_count: int, closes_us: FloatArray
) -> Cycles:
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
    return Cycles(
        closes_us, fetched_us, _find_earliest_us(uploads.starts_us, arrivals_us, ready_us)
    )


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
