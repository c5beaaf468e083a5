"""Moves a sweep's running jobs so that all workers end together.

A job moves if that lowers a power mean of its source's and its destination's forecast ends, with the
move's delay and repeated work included. So the later end counts most, but idle cores count too.
journal/move-planner.md has the measurements.
"""

import itertools
import logging
import math
import statistics
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from orbitsplit.experiment.capacity import Resources, can_fit_jobs
from orbitsplit.experiment.pooling.job_progress import JobProgress
from orbitsplit.experiment.pooling.rate_model import (
    RateModel,
    compute_core_share,
    count_job_cores,
)

# A move's delay, until moves are measured: a constant, and a fraction of the job's past work
BASE_DELAY_S, DELAY_FRACTION = 5.0, 0.03
RECENT_MOVE_COUNT = 8
REPEATED_WORK_FRACTION = 0.02  # of the past work, since the destination verifies it again
END_EXPONENT = 6
# The hysteresis: what a move must gain beyond its cost, in seconds and as a fraction of the mean
MIN_GAIN_S, MIN_GAIN_FRACTION = 3.0, 0.03
MAX_COMPARED_WORKER_COUNT = 8  # sources, and destinations for each job
PLAN_INTERVAL_FRACTION = 0.01  # of the sweep's remaining time
MIN_PLAN_INTERVAL_S, MAX_PLAN_INTERVAL_S = 1.0, 15.0

_logger = logging.getLogger(__name__)


class _Load(NamedTuple):
    """A job on a worker, in a forecast."""

    work_s: float  # core seconds at speed 1
    core_count: float
    start_s: float = 0.0


class _Forecast(NamedTuple):
    """A worker whose jobs share its cores."""

    speed: float
    machine: Resources
    loads: dict[JobProgress, _Load]

    def compute_end_s(self) -> float:
        loads, time_s = dict(self.loads), 0.0
        while loads:
            active = {job: load for job, load in loads.items() if load.start_s <= time_s}
            requested_count = sum(load.core_count for load in active.values())
            rate = self.speed * compute_core_share(requested_count, self.machine.core_count)
            events_s = {job: load.start_s for job, load in loads.items()} | {
                job: time_s + load.work_s / load.core_count / rate for job, load in active.items()
            }
            time_s = min(events_s.values())
            for job, load in active.items():
                if events_s[job] <= time_s:
                    del loads[job]
                else:
                    work_s = (events_s[job] - time_s) * load.core_count * rate
                    loads[job] = _Load(work_s, load.core_count)
        return time_s


class Move(NamedTuple):
    job: JobProgress
    source: str
    destination: str
    ends_s: tuple[float, float]  # of both workers, from now
    former_ends_s: tuple[float, float]  # without the move


class _Transfer(NamedTuple):
    destination: str
    start_s: float
    default_delay_s: float


class MovePlanner:
    def __init__(self) -> None:
        self._rates = RateModel()
        self._plan_s = 0.0  # when a plan is next due
        self._transfers: dict[JobProgress, _Transfer] = {}
        self._delay_ratios = deque([1.0], maxlen=RECENT_MOVE_COUNT)  # measured, over the default

    def choose_move(
        self,
        running: Mapping[str, Sequence[JobProgress]],
        machines: Mapping[str, Resources],
        list_destinations: Callable[[JobProgress], Collection[str]],
        now_s: float,
    ) -> Move | None:
        """Return a move, which the caller must make. `running` has the jobs of each worker."""
        self._rates.record_progress(running, machines)
        for job, transfer in list(self._transfers.items()):
            if job.is_advancing:
                self._delay_ratios.append((now_s - transfer.start_s) / transfer.default_delay_s)
            if job.is_advancing or job not in running.get(transfer.destination, ()):
                del self._transfers[job]
        if now_s < self._plan_s:
            return None
        self._rates.update_estimates(running, machines)
        forecasts = {
            worker: self._create_forecast(worker, machines[worker], jobs, now_s)
            for worker, jobs in running.items()
            if all(math.isfinite(job.remaining_time_s) for job in jobs)
        }
        ends_s = {worker: forecast.compute_end_s() for worker, forecast in forecasts.items()}
        priorities = {
            move: priority
            for move in self._list_moves(forecasts, ends_s, list_destinations)
            if (priority := _compute_priority(move, forecasts)) > 0
        }
        for move in sorted(priorities, key=priorities.__getitem__, reverse=True):
            job, machine = move.job, machines[move.destination]
            tasks = tuple(other.task for other in (job, *running[move.destination]))
            if can_fit_jobs(tasks, machine):
                _logger.info(
                    "%s moves from %s to %s, which then end in %.0f and %.0f s instead of "
                    "%.0f and %.0f s",
                    *(Path(job.task.directory).name, move.source, move.destination),
                    *(*move.ends_s, *move.former_ends_s),
                )
                job.end_attempt()
                delay_s = self._estimate_default_delay_s(job, machine)
                self._transfers[job] = _Transfer(move.destination, now_s, delay_s)
                return move
        interval_s = PLAN_INTERVAL_FRACTION * max(ends_s.values(), default=0.0)
        self._plan_s = now_s + min(max(interval_s, MIN_PLAN_INTERVAL_S), MAX_PLAN_INTERVAL_S)
        return None

    def _create_forecast(
        self, worker: str, machine: Resources, jobs: Sequence[JobProgress], now_s: float
    ) -> _Forecast:
        loads = {}
        for job in jobs:
            if job.remaining_simulated_s:
                _, start_s, delay_s = self._transfers.get(job, (worker, now_s, 0.0))
                loads[job] = _Load(
                    job.remaining_simulated_s * self._rates.get_cost(job),
                    count_job_cores(job.task, machine),
                    start_s + delay_s * statistics.median(self._delay_ratios) - now_s,
                )
        return _Forecast(self._rates.get_speed(worker), machine, loads)

    def _create_moved_load(self, job: JobProgress, machine: Resources) -> _Load:
        simulated_s = job.remaining_simulated_s + REPEATED_WORK_FRACTION * job.simulated_s
        return _Load(
            simulated_s * self._rates.get_cost(job),
            count_job_cores(job.task, machine),
            self._estimate_default_delay_s(job, machine) * statistics.median(self._delay_ratios),
        )

    def _estimate_default_delay_s(self, job: JobProgress, machine: Resources) -> float:
        past_work_s = job.simulated_s * self._rates.get_cost(job)
        return BASE_DELAY_S + DELAY_FRACTION * past_work_s / machine.core_count

    def _list_moves(
        self,
        forecasts: Mapping[str, _Forecast],
        ends_s: Mapping[str, float],
        list_destinations: Callable[[JobProgress], Collection[str]],
    ) -> Iterator[Move]:
        """Yield the possible moves from the latest workers to the earliest."""
        workers = sorted(ends_s, key=ends_s.__getitem__)
        for index, source in list(enumerate(workers))[-MAX_COMPARED_WORKER_COUNT:]:
            forecast = forecasts[source]
            for job in filter(lambda job: job.is_advancing, forecast.loads):
                loads = {other: load for other, load in forecast.loads.items() if other is not job}
                source_end_s = forecast._replace(loads=loads).compute_end_s()
                names = filter(list_destinations(job).__contains__, workers[:index])
                for name in itertools.islice(names, MAX_COMPARED_WORKER_COUNT):
                    destination = forecasts[name]
                    added = {job: self._create_moved_load(job, destination.machine)}
                    end_s = destination._replace(loads=destination.loads | added).compute_end_s()
                    yield Move(
                        job, source, name, (source_end_s, end_s), (ends_s[source], ends_s[name])
                    )


def _compute_priority(move: Move, forecasts: Mapping[str, _Forecast]) -> float:
    """Return the gain beyond the hysteresis, weighted so that the latest workers come first."""
    pair = forecasts[move.source], forecasts[move.destination]
    weights = [forecast.speed * forecast.machine.core_count for forecast in pair]
    former_s, mean_s = (
        math.pow(
            statistics.fmean([end_s**END_EXPONENT for end_s in ends_s], weights), 1 / END_EXPONENT
        )
        for ends_s in (move.former_ends_s, move.ends_s)
    )
    return ((1 - MIN_GAIN_FRACTION) * former_s - MIN_GAIN_S - mean_s) * former_s ** (
        END_EXPONENT - 1
    )
