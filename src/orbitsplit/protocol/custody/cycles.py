"""A relay's cycles by the contact plan: from a version's close until its contribution's arrival."""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from orbitsplit.contacts.rows import Rows, join_adjacent, select_rows
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.protocol.context import Environment
from orbitsplit.scenario.sections.network import DEFAULT_MAX_STALENESS
from orbitsplit.units import SECOND_US

FORECAST_US = 24 * 3600 * SECOND_US  # The closes are sampled over one rotation of the Earth.
CLOSE_SAMPLE_COUNT = 1440
SAMPLES_PER_PASS_WINDOW = 16
SAMPLED_RELAY_COUNT = 4  # of each region, besides its slowest
# Later days have other passes, and a lost upload takes a second cycle.
AUTOMATIC_STALENESS_FACTOR = 2


def estimate_version_period_us(environment: Environment) -> int:
    """Return the shortest mean time between commits."""
    timing, relay_count = environment.timing, environment.relays.count
    count = environment.scenario.round.get_contribution_count(relay_count)
    if environment.scenario.round.has_timer():
        return timing.round_us
    count = count or 1  # The user's rule may commit each contribution.
    return min(max(timing.training_us * count // relay_count, timing.write_us), timing.round_us)


def derive_staleness_limit(environment: Environment) -> int:
    """Return the value of `round.max_staleness_versions = "auto"`.

    A stored job derives it again, so a change of its value needs a new format.
    """
    if not environment.node_table.has_carriers:
        return DEFAULT_MAX_STALENESS
    regions = list_relay_links(environment, is_loaded=True)
    cycles_us = np.ravel([links.cycles_us for own in regions for links in own])
    longest_us = cycles_us[np.isfinite(cycles_us)].max(initial=0)
    version_count = longest_us / estimate_version_period_us(environment)
    return max(math.ceil(AUTOMATIC_STALENESS_FACTOR * version_count), DEFAULT_MAX_STALENESS)


def list_relay_links(
    environment: Environment, is_loaded: bool = False, sample_us: int = FORECAST_US
) -> list[list["RelayLinks"]]:
    """Return by region those of a few relays. The plan is read only as far as their cycles last.

    If `is_loaded`, each transfer queues behind those of the whole region.
    """
    plan, relays = environment.plan, environment.relays
    sample_us = min(sample_us, (plan.get_coverage_end_us() or 2 * FORECAST_US) // 2)
    closes_us = np.linspace(0, sample_us, CLOSE_SAMPLE_COUNT, endpoint=False, dtype=np.float64)
    samples = []  # by region: the sampled relays' nodes, and the number that share the links
    for region in range(len(relays.region_names)):
        members = np.flatnonzero(relays.region_index == region)
        slowest = members[np.argsort(relays.uplink_kbit_s[members], kind="stable")[:1]]
        sampled = np.union1d(members[:: len(members) // SAMPLED_RELAY_COUNT + 1], slowest)
        own = list(map(plan.node_table.get_relay_node, sampled.tolist()))
        samples.append((own, len(members) if is_loaded else 1))
    margins_us = [FORECAST_US // 4, FORECAST_US, 2 * FORECAST_US]
    has_carriers = environment.node_table.has_carriers
    for margin_us in margins_us if has_carriers else [2 * plan.pass_window_us, *margins_us]:
        end_us = min(sample_us + margin_us, plan.get_coverage_end_us() or 3 * FORECAST_US)
        contacts = plan.list_ground_contacts(0, end_us, [x for own, _ in samples for x in own])
        if plan.is_onboard:  # Its links have no end.
            contacts["end_us"] = end_us
        regions = [
            [RelayLinks(environment, contacts, node, count, closes_us, end_us) for node in own]
            for own, count in samples
        ]
        are_complete = [x.cycles_us[-1] + closes_us[-1] <= end_us for own in regions for x in own]
        if all(are_complete) if has_carriers else any(are_complete):
            break
    return regions


class RelayLinks:
    """When one relay's transfers can happen. A time is infinite if the plan has none.

    The `find_` methods take any time: the contacts until `end_us` repeat, unless the plan ends there.
    """

    def __init__(
        self,
        environment: Environment,
        contacts: Rows,
        node: int,
        sharer_count: int,
        closes_us: FloatArray,
        end_us: int,
    ) -> None:
        """The relay's transfers queue behind those of `sharer_count` - 1 others."""
        links, learner, timing = environment.scenario.links, environment.learner, environment.timing
        self._period_us = math.inf if end_us == environment.plan.get_coverage_end_us() else end_us
        self._downloads = downloads = _Transfers(
            select_rows(contacts, contacts["destination"] == node),
            learner.version_byte_count,
            links.satellite_downlink_kbit_s / sharer_count,
            timing.pass_window_us,
        )
        self._uploads = uploads = _Transfers(
            select_rows(contacts, contacts["source"] == node),
            learner.max_update_byte_count,
            links.satellite_uplink_kbit_s / sharer_count,
            timing.pass_window_us,
        )
        self._routes = routes = environment.carrier_routes
        statuses_us, arrivals_us = downloads.starts_us, uploads.finishes_us
        if routes:
            statuses_us = routes.list_statuses_us(downloads.rows["source"], downloads.starts_us)
            arrivals_us = routes.list_arrivals_us(uploads.rows["destination"], uploads.finishes_us)
        self._offers = _Minima(statuses_us, downloads.starts_us)
        self._negated_statuses = _Minima(-downloads.starts_us, -statuses_us)
        self._contacts = [_Minima(item.starts_us, item.starts_us) for item in (downloads, uploads)]
        self._arrivals = _Minima(uploads.starts_us, arrivals_us)
        fetched_us = _Minima(statuses_us, downloads.finishes_us).find(closes_us)
        ready_us = downloads.add_spanning_time(fetched_us) + timing.expected_training_us
        self.cycles_us: FloatArray = (
            self._arrivals.find(uploads.add_spanning_time(ready_us)) - closes_us
        )

    def list_gateway_samples(self, is_upload: bool) -> IntArray:
        """Return a row for each sampled time and satellite at which a transfer can start."""
        transfers = self._uploads if is_upload else self._downloads
        satellites = transfers.rows["destination" if is_upload else "source"]
        return np.column_stack([transfers.starts_us // transfers.sample_us, satellites])

    def find_contact_us(self, time_us: float, is_upload: bool) -> float:
        return self._find_next_us(self._contacts[is_upload], time_us)

    def find_offer_us(self, issued_us: float) -> float:
        """Return when the relay can first hear a status that left the core from `issued_us` on."""
        return self._find_next_us(self._offers, issued_us)

    def find_status_us(self, time_us: float) -> float:
        """Return when the newest status that the relay can have heard by `time_us` left the core."""
        if not self._routes:
            return time_us
        phase_us = time_us % self._period_us
        return time_us - phase_us + max(-float(self._negated_statuses.find(-phase_us)), 0)

    def find_fetched_us(self, time_us: float) -> float:
        start_us = self.find_contact_us(self._skip_spanning_us(self._downloads, time_us), False)
        return start_us + self._downloads.last_part_us

    def find_arrival_us(self, time_us: float) -> float:
        """Return when a payload that is ready at `time_us` reaches the core."""
        time_us = self._skip_spanning_us(self._uploads, time_us)
        return max(
            self._find_next_us(self._arrivals, time_us), time_us + self._uploads.last_part_us
        )

    def _skip_spanning_us(self, transfers: "_Transfers", time_us: float) -> float:
        phase_us = time_us % self._period_us
        end_us = min(transfers.add_spanning_time(phase_us), self._period_us)
        return time_us + float(end_us - phase_us) if time_us < math.inf else time_us

    def _find_next_us(self, minima: "_Minima", time_us: float) -> float:
        """The sample before `time_us` counts, because its contact usually lasts until then."""
        if time_us == math.inf:
            return time_us
        phase_us = time_us % self._period_us
        next_us = minima.find(phase_us - self._uploads.sample_us)
        if next_us == math.inf:
            next_us = self._period_us + minima.find(0)
        return time_us + max(float(next_us - phase_us), 0)


class _Minima:
    def __init__(self, keys_us: ArrayLike, values_us: ArrayLike) -> None:
        order = np.argsort(keys_us)
        self._keys_us = np.take(keys_us, order).astype(np.float64)
        values_us = np.append(np.take(values_us, order), np.inf)
        self._lowest_us = np.minimum.accumulate(values_us[::-1])[::-1]

    def find(self, times_us: Any) -> Any:
        """Return the lowest of the values whose key is not before `times_us`, which may be an array."""
        return self._lowest_us[self._keys_us.searchsorted(times_us)]


class _Transfers:
    """The sampled times at which one transfer fits a pass. Beyond W/4, it can span passes."""

    def __init__(self, contacts: Rows, byte_count: int, max_kbit_s: float, window_us: int) -> None:
        passes = join_adjacent(contacts)
        durations_us = (byte_count * 8000 / passes["kbit_s"].clip(max=max_kbit_s)).astype(np.int64)
        last_part_us = durations_us.clip(max=window_us // 4)
        self._spanning_us = np.median(durations_us - last_part_us) if len(passes) else 0
        self.last_part_us = float(np.median(last_part_us)) if len(passes) else 0.0
        self.sample_us = sample_us = window_us // SAMPLES_PER_PASS_WINDOW + 1
        counts = ((passes["end_us"] - last_part_us - passes["start_us"]) // sample_us + 1).clip(
            min=0
        )
        counts = counts.clip(max=3 * FORECAST_US // sample_us)
        indices = np.repeat(np.arange(len(passes)), counts)
        self.rows = select_rows(passes, indices)
        offsets = np.arange(len(indices)) - (np.cumsum(counts) - counts)[indices]
        self.starts_us = self.rows["start_us"] + offsets * sample_us
        self.finishes_us = self.starts_us + last_part_us[indices]
        self._covered_us = np.append(np.unique(self.starts_us // sample_us) * sample_us, np.inf)

    def add_spanning_time(self, times_us: Any) -> Any:
        """Return when the relay has had the contact time for all but the transfer's last part."""
        if not (sample_count := math.ceil(self._spanning_us / self.sample_us)):
            return times_us
        indices = np.searchsorted(self._covered_us, times_us) + sample_count
        return self._covered_us.take(indices, mode="clip")
