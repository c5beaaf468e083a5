"""The forecast of a job's versions and work, from which `plan` and the checks of `run` derive.

It is an event loop over sampled relays. Each fetches a version, trains and uploads by the contact
plan, and queues with its region for the budgets in view. The job's commit rule closes the rounds.
Faults, losses, moves and control traffic are ignored. See journal/plan-forecast.md.
"""

import bisect
import heapq
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.experiment.analysis.preview.sensor_forecast import SensorForecast, count_fleet_work
from orbitsplit.protocol.access.turns import MIN_STALE_COUNT
from orbitsplit.protocol.custody.cycles import (
    FORECAST_US,
    RelayLinks,
    estimate_version_period_us,
    list_relay_links,
)
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, compute_transmission_us, to_microseconds

SIMULATED_RELAY_COUNT = 32  # Under `buffer`, there are more, up to the next constant.
MAX_SIMULATED_RELAY_COUNT = 512
# Beyond so many events, the work is extrapolated. Arrivals and batteries change its rate over time.
MAX_EVENT_COUNT = 30_000
MAX_UNSTEADY_EVENT_COUNT = 200_000
MAX_CONNECTED_CONTACT_COUNT = 30_000  # Without carriers, the hours that have so many repeat.


class Workload(NamedTuple):
    """The totals of a job, from its start."""

    duration_us: float
    version_count: float
    merged_count: float  # of the contributions
    training_count: float  # with those whose contribution is refused
    sensor_count: float  # over those trainings, as are the steps
    step_count: float

    def get_version_mean(self, total: float) -> float:
        return total / max(self.version_count, 1)

    def scale_totals(self, factor: float) -> "Workload":
        return Workload(*(factor * value for value in self))

    def count_ticks(self, world: World) -> float:
        return self.duration_us / world.timing.tick_us


@dataclass
class RegionForecast:
    links: list[RelayLinks]
    # Of the sampled relays' contributions: the staleness, the open round's version, and the time.
    arrivals: list[tuple[int, int, float]] = field(default_factory=list)
    merges_per_relay_day: float = 0.0
    free_us: list[float] = field(default_factory=lambda: [0, 0])  # its downlink's and uplink's

    @cached_property
    def gateway_counts(self) -> list[float]:
        """For downloads and uploads: the mean number of satellites in view, while there is one."""
        counts = []
        for is_upload in (False, True):
            parts = [links.list_gateway_samples(is_upload) for links in self.links]
            samples, satellites = np.concatenate(parts).T
            pair_count = len(np.unique(samples * (satellites.max(initial=0) + 1) + satellites))
            counts.append(max(pair_count, 1) / max(len(np.unique(samples)), 1))
        return counts

    def list_stalenesses(self) -> list[int]:
        return [item[0] for item in self.arrivals]

    def find_first_merge(self, max_staleness: float) -> tuple[int, float] | None:
        return next((item[1:] for item in self.arrivals if item[0] <= max_staleness), None)


class Forecast(NamedTuple):
    workload: Workload  # until the job stops
    regions: list[RegionForecast]  # With carriers, for at least a day, even beyond the stop.
    longest_sleep_us: float  # in which no sensor is usable
    horizon_us: float  # of the last event
    is_extrapolated: bool  # The workload is, after that time.


@dataclass(eq=False)
class _Relay:
    index: int
    region: RegionForecast
    links: RelayLinks
    share: float  # of its region's relays
    weight: float  # the number of relays that it stands for
    base: int = 0
    stale_count: int = 0  # of its attempts since its last merge
    is_idle: bool = False  # It has no usable sensor.


def forecast_job(world: World, is_ideal: bool = False) -> Forecast:
    """If `is_ideal`, no transfer queues, and every relay can always train."""
    min_us = FORECAST_US if world.node_table.has_carriers else 0
    return _Forecaster(world, world.scenario.stop.max_versions, min_us, is_ideal).run()


def forecast_workload(world: World, version_count: int) -> Workload:
    """Return the work of at most the job's first `version_count` versions."""
    return _Forecaster(world, version_count, 0, is_ideal=False).run().workload


def forecast_certain_workload(world: World, forecast: Forecast | None = None) -> Workload:
    """Return the work that a job does even if it stops as early as its target or plateau allows.

    Only this may refuse a job or reduce its processes. Arrivals and batteries can end the work at
    any time, so with them nothing is extrapolated. `forecast` saves a call of `forecast_job`.
    """
    stop = world.scenario.stop
    version_count = min(2 if stop.has_target() else math.inf, stop.plateau_versions or math.inf)
    if version_count < stop.max_versions:
        forecast = _Forecaster(world, int(version_count), 0, is_ideal=False).run()
    forecast = forecast or forecast_job(world)
    if forecast.is_extrapolated and not is_workload_steady(world):
        return forecast.workload.scale_totals(forecast.horizon_us / forecast.workload.duration_us)
    return forecast.workload


def choose_sample_us(world: World, version_count: int) -> int:
    """Return how much of the contact plan repeats in the forecast of a job without carriers."""
    block_count = MAX_CONNECTED_CONTACT_COUNT // max(
        len(world.plan.blocks.get_block(0).contacts), 1
    )
    round_us = min(2 * estimate_version_period_us(world), world.timing.round_us)
    max_time_us = to_microseconds(world.scenario.stop.max_time_s or 0) or NEVER_US
    job_us = min((version_count + 1) * round_us, max_time_us, block_count * BLOCK_US, FORECAST_US)
    return max(job_us, BLOCK_US)


class _Forecaster:
    def __init__(self, world: World, max_versions: int, min_us: int, is_ideal: bool) -> None:
        """The loop continues beyond the job's stop until `min_us`."""
        scenario, timing, learner = world.scenario, world.timing, world.learner
        self._world, self._max_versions, self._is_ideal = world, max_versions, is_ideal
        self._min_us = min_us
        self._end_us = to_microseconds(scenario.stop.max_time_s or 0) or NEVER_US
        self._sensors = SensorForecast(world)
        self._required_count = scenario.round.get_contribution_count(world.relays.count)
        self._has_reservations = scenario.round.commit_rule == "buffer" and not world.carrier_routes
        self._transfers_us = (
            compute_transmission_us(
                learner.version_byte_count, scenario.links.satellite_downlink_kbit_s
            ),
            compute_transmission_us(
                learner.max_update_byte_count, scenario.links.satellite_uplink_kbit_s
            ),
        )
        # A cycle's poll and round trips through the core. The carriers' routes include theirs.
        self._latency_us = (
            0 if world.carrier_routes else timing.poll_us // 2 + timing.control_round_trip_us
        )
        sample_us = min_us or choose_sample_us(world, max_versions)
        self._regions = list(map(RegionForecast, list_relay_links(world, sample_us=sample_us)))
        self._events: list[tuple[float, int, Callable[[_Relay], None], _Relay]] = []
        self._sequence = itertools.count()
        self._now_us = self._usable_until_us = self._longest_sleep_us = 0.0
        self._closes_us = [0.0]
        self._open_count = 0.0  # of the contributions in the open round
        self._due_us = math.inf  # when that round closes, unless its count does so earlier
        self._waiting: list[_Relay] = []  # for that close
        self._reserving: list[
            _Relay
        ] = []  # Under `buffer`, their last fresh round has a slot for them.
        self._deferred: list[_Relay] = []  # Their uploads wait for a round with a free slot.
        self._totals = np.zeros(4)  # the last fields of Workload
        is_central = scenario.training.scheme == "central"
        self._workload = self._compute_central_workload() if is_central else None
        self._relays = self._sample_relays()

    def _compute_central_workload(self) -> Workload:
        """Central training has the whole fleet's work in each round, whatever the contacts."""
        world, round_us = self._world, self._world.timing.round_us
        start_us, work = int(world.partition.first_times_us.min()), count_fleet_work(world)
        count = min(self._max_versions, max((self._end_us - start_us) // round_us, 1))
        totals = np.array([*[world.relays.count] * 2, *(column.sum() for column in work)])
        return Workload(start_us + count * round_us, count, *(count * totals).tolist())

    def _sample_relays(self) -> list[_Relay]:
        count, relays = self._world.relays.count, []
        stride = min(count / SIMULATED_RELAY_COUNT, (self._required_count or count) / 4)
        for index, region in enumerate(self._regions):
            members = np.flatnonzero(self._world.relays.region_index == index)
            sampled = members[:: max(int(stride), math.ceil(count / MAX_SIMULATED_RELAY_COUNT))]
            relays += [
                _Relay(relay, region, links, 1 / len(sampled), len(members) / len(sampled))
                for relay, links in zip(sampled.tolist(), itertools.cycle(region.links))
            ]
        return relays

    def run(self) -> Forecast:
        world, event_count = self._world, 0
        max_count = MAX_EVENT_COUNT if is_workload_steady(world) else MAX_UNSTEADY_EVENT_COUNT
        for relay in self._relays:
            self._request_version(relay)
        while event_count + self._sensors.period_count < max_count:
            next_us = min(self._events[0][0] if self._events else math.inf, self._due_us)
            if next_us >= self._end_us and next_us != math.inf:
                self._workload = self._workload or self._get_workload(self._end_us)
            if next_us == math.inf or (self._workload and next_us > self._min_us):
                self._workload = self._workload or self._get_workload(self._now_us)
                break
            self._now_us, event_count = next_us, event_count + 1
            if next_us == self._due_us:
                self._close_round()
            else:
                _, _, handle, relay = heapq.heappop(self._events)
                handle(relay)
        for region in self._regions:
            region.merges_per_relay_day *= FORECAST_US / max(self._now_us, 1)
        workload = self._workload or self._extrapolate_workload()
        return Forecast(
            workload, self._regions, self._longest_sleep_us, self._now_us, not self._workload
        )

    def _get_workload(self, duration_us: float) -> Workload:
        return Workload(duration_us, len(self._closes_us) - 1, *self._totals.tolist())

    def _extrapolate_workload(self) -> Workload:
        workload = self._get_workload(max(self._now_us, 1))
        factor = min(
            self._end_us / workload.duration_us, self._max_versions / max(workload.version_count, 1)
        )
        return workload.scale_totals(factor)

    def _schedule(self, time_us: float, handle: Callable[[_Relay], None], relay: _Relay) -> None:
        if time_us < NEVER_US:
            event = (max(time_us, self._now_us), next(self._sequence), handle, relay)
            heapq.heappush(self._events, event)

    def _queue_transfer(self, relay: _Relay, is_upload: bool) -> float:
        """Return when the region's earlier transfers have had their contact time.

        Its relays spread over the satellites in view, each of which has its own budget.
        """
        if self._is_ideal:
            return self._now_us
        free_us, links = relay.region.free_us, relay.links
        transfer_us = self._transfers_us[is_upload] / relay.region.gateway_counts[is_upload]
        start_us = max(self._now_us, free_us[is_upload])
        free_us[is_upload] = links.find_contact_us(start_us, is_upload)
        free_us[is_upload] += relay.weight * transfer_us
        return start_us + (relay.weight - 1) / 2 * transfer_us

    def _request_version(self, relay: _Relay) -> None:
        """The relay needs a status from now on, which has its outcome and a later version."""
        relay.base = len(self._closes_us) - 1
        self._schedule(relay.links.find_offer_us(self._now_us), self._fetch_version, relay)

    def _fetch_version(self, relay: _Relay) -> None:
        start_us = self._queue_transfer(relay, is_upload=False)
        self._update_base(relay)
        if relay.stale_count >= MIN_STALE_COUNT and self._has_reservations:
            self._reserving.append(relay)
        self._schedule(relay.links.find_fetched_us(start_us), self._start_training, relay)

    def _update_base(self, relay: _Relay) -> None:
        status_us = relay.links.find_status_us(self._now_us)
        relay.base = max(bisect.bisect(self._closes_us, status_us) - 1, relay.base)

    def _start_training(self, relay: _Relay) -> None:
        if self._is_ideal:
            self._schedule_upload(relay, self._now_us + self._world.timing.training_us)
            return
        training = self._sensors.start_training(relay.index, round(self._now_us))
        if relay.is_idle:  # It has fetched the versions since.
            self._update_base(relay)
        if relay.is_idle and training.sensor_count and all(item.is_idle for item in self._relays):
            self._longest_sleep_us = max(
                self._longest_sleep_us, self._now_us - self._usable_until_us
            )
        relay.is_idle = not training.sensor_count
        if relay.is_idle:
            if not self._is_exhausted():
                self._schedule(training.end_us, self._start_training, relay)
            return
        self._usable_until_us = max(self._usable_until_us, training.end_us, training.awake_until_us)
        self._totals[1:] += relay.weight * np.array([1, training.sensor_count, training.step_count])
        self._schedule_upload(relay, training.end_us)

    def _is_exhausted(self) -> bool:
        return all(item.is_idle for item in self._relays) and self._sensors.is_exhausted(
            [item.index for item in self._relays], round(self._now_us)
        )

    def _schedule_upload(self, relay: _Relay, ready_us: float) -> None:
        """It joins the queue only in contact, because the region's other relays may have one sooner."""
        self._schedule(relay.links.find_contact_us(ready_us, True), self._start_upload, relay)

    def _start_upload(self, relay: _Relay) -> None:
        arrival_us = relay.links.find_arrival_us(self._queue_transfer(relay, is_upload=True))
        self._schedule(arrival_us + self._latency_us, self._receive_upload, relay)

    def _receive_upload(self, relay: _Relay) -> None:
        settings, timing, region = self._world.scenario.round, self._world.timing, relay.region
        latest = len(self._closes_us) - 1
        oldest_base = latest - settings.get_max_staleness()
        due = [item for item in self._reserving if item.base == oldest_base]
        if due and relay not in due and relay.base >= oldest_base:
            taken_count = self._open_count + sum(item.weight for item in due)
            if taken_count + 0.5 > (self._required_count or 0):
                self._deferred.append(relay)
                self._due_us = min(self._due_us, self._closes_us[-1] + timing.round_us)
                return
        if relay in self._reserving:
            self._reserving.remove(relay)
        region.arrivals.append((latest - relay.base, latest + 1, self._now_us))
        relay.stale_count = relay.stale_count + 1 if relay.base < oldest_base else 0
        if relay.stale_count:
            self._request_version(relay)
            return
        region.merges_per_relay_day += relay.share
        self._totals[0] += relay.weight
        self._open_count += relay.weight
        if relay.base == latest or settings.commit_rule == "all":
            self._waiting.append(relay)
        else:
            self._request_version(relay)
        if self._required_count and self._open_count > self._required_count - 0.5:
            while self._open_count > self._required_count - 0.5:
                self._close_round(self._open_count - self._required_count)
        elif settings.commit_deadline or not self._required_count:
            close_us = max(self._closes_us[-1] + timing.round_us, self._now_us + timing.tick_us)
            self._due_us = min(self._due_us, close_us)
        elif len(self._waiting) == len(self._relays):  # No further contribution can come.
            self._close_round()

    def _close_round(self, excess_count: float = 0) -> None:
        self._closes_us.append(self._now_us)
        self._open_count, self._due_us = max(excess_count, 0), math.inf
        if len(self._closes_us) > self._max_versions:
            self._workload = self._workload or self._get_workload(self._now_us)
        while self._waiting:
            self._request_version(self._waiting.pop(0))
        while self._deferred:
            self._schedule(self._now_us, self._receive_upload, self._deferred.pop(0))


def is_workload_steady(world: World) -> bool:
    """Return whether neither arrivals nor batteries change the rate of work in the long run."""
    return world.partition.times_us is None and not world.scenario.energy.deplete_batteries
