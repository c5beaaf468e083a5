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
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from orbitsplit.experiment.execution.capacity import Resources, can_fit_jobs
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.pooling.job_progress import JobProgress
from orbitsplit.experiment.sweep.pooling.rate_model import (
    RateModel,
    compute_core_share,
    count_job_cores,
)

# A move's delay, until moves are measured: a constant, and a fraction of the job's past work
BASE_DELAY_S, DELAY_FRACTION = 6.0, 0.015
RECENT_MOVE_COUNT = 8
REPEATED_WORK_FRACTION = 0.02  # of the past work, since the destination verifies it again
END_EXPONENT = 6
# The hysteresis: what a move must gain beyond its cost, in seconds and as a fraction of the mean
MIN_GAIN_S, MIN_GAIN_FRACTION = 3.0, 0.05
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
    """Of one worker."""

    loads: dict[JobProgress, _Load]
    capacity: float  # its cores, times their speed
    end_s: float  # from now


class Move(NamedTuple):
    job: JobProgress
    source: str
    destination: str
    ends_s: tuple[float, float]  # of both workers
    mean_end_s: float
    former_mean_end_s: float  # without the move

    def compute_priority(self) -> float:
        """Return the gain beyond the hysteresis, weighted so that the latest workers come first."""
        excess_s = (1 - MIN_GAIN_FRACTION) * self.former_mean_end_s - MIN_GAIN_S - self.mean_end_s
        return excess_s * self.former_mean_end_s ** (END_EXPONENT - 1)


class MovePlanner:
    """A chosen job runs on at its source while its records are copied, until `confirm_move`."""

    def __init__(
        self, has_disk_space: Callable[[str, Sequence[Task]], bool] = lambda *_: True
    ) -> None:
        self._has_disk_space = has_disk_space
        self._rates = RateModel()
        self._running: Mapping[str, Sequence[JobProgress]] = {}
        self._machines: Mapping[str, Resources] = {}
        self._now_s = self._plan_s = 0.0  # The latter is when a plan is next due.
        self._chosen: dict[JobProgress, Move] = {}
        self._restores: dict[JobProgress, tuple[float, float]] = {}  # start, and default delay
        self._delay_ratios = deque([1.0], maxlen=RECENT_MOVE_COUNT)  # measured, over the default

    def record_progress(
        self,
        running: Mapping[str, Sequence[JobProgress]],
        machines: Mapping[str, Resources],
        now_s: float,
    ) -> None:
        """`running` has the jobs of each worker that answers."""
        self._running, self._machines, self._now_s = running, machines, now_s
        self._rates.record_progress(running, machines)
        for job, (start_s, delay_s) in list(self._restores.items()):
            if job.is_advancing:
                self._delay_ratios.append((now_s - start_s) / delay_s)
                del self._restores[job]
                name = Path(job.task.directory).name
                _logger.info(
                    "%s has committed a version %.0f s after its move", name, now_s - start_s
                )

    def choose_move(
        self, list_destinations: Callable[[JobProgress], Collection[str]]
    ) -> Move | None:
        """Return the best move. Later plans count on it, until the caller calls `confirm_move`."""
        if self._now_s < self._plan_s:
            return None
        forecasts = self._create_forecasts()
        workers = sorted(forecasts, key=lambda worker: forecasts[worker].end_s)
        moves = [
            self._forecast_move(forecasts, job, source, destination)
            for index, source in list(enumerate(workers))[-MAX_COMPARED_WORKER_COUNT:]
            for job in forecasts[source].loads
            if job.is_advancing and job not in self._chosen
            for destination in itertools.islice(
                filter(list_destinations(job).__contains__, workers[:index]),
                MAX_COMPARED_WORKER_COUNT,
            )
        ]
        for move in sorted(moves, key=Move.compute_priority, reverse=True):
            if move.compute_priority() > 0 and self._has_room(move):
                self._chosen[move.job] = move
                return move
        interval_s = PLAN_INTERVAL_FRACTION * forecasts[workers[-1]].end_s if workers else 0.0
        self._plan_s = self._now_s + min(max(interval_s, MIN_PLAN_INTERVAL_S), MAX_PLAN_INTERVAL_S)
        return None

    def confirm_move(self, job: JobProgress, destinations: Collection[str]) -> Move | None:
        """Return the chosen move of `job` if it still gains. The caller must then make it."""
        _, source, destination, *_ = self._chosen.pop(job)
        forecasts = self._create_forecasts()
        if not (
            destination in forecasts.keys() & destinations
            and source in forecasts
            and job in forecasts[source].loads
        ):
            return None
        move = self._forecast_move(forecasts, job, source, destination)
        if move.mean_end_s >= move.former_mean_end_s or not self._has_room(move):
            return None
        _logger.info(
            "%s moves from %s to %s, which then end in %.0f and %.0f s instead of %.0f and %.0f s",
            *(Path(job.task.directory).name, source, destination, *move.ends_s),
            *(forecasts[source].end_s, forecasts[destination].end_s),
        )
        job.end_attempt()
        delay_s = self._estimate_default_delay_s(job, self._machines[destination])
        self._restores[job] = self._now_s, delay_s
        return move

    def _has_room(self, move: Move) -> bool:
        """A job that is about to leave the destination may yet stay."""
        worker = move.destination
        arriving = [job for job, own in self._chosen.items() if own.destination == worker]
        jobs = tuple(job.task for job in (move.job, *arriving, *self._running[worker]))
        return can_fit_jobs(jobs, self._machines[worker]) and self._has_disk_space(worker, jobs)

    def _create_forecasts(self) -> dict[str, _Forecast]:
        """Omit each worker with a job whose remaining time is unknown."""
        self._rates.update_estimates(self._running, self._machines)
        loads: dict[str, dict[JobProgress, _Load]] = {
            worker: {}
            for worker, jobs in self._running.items()
            if all(math.isfinite(job.remaining_time_s) for job in jobs)
        }
        for worker, own_loads in loads.items():
            for job in filter(lambda job: job.remaining_simulated_s, self._running[worker]):
                if (move := self._chosen.get(job)) and move.destination in loads:
                    loads[move.destination][job] = self._create_moved_load(job, move.destination)
                    continue
                start_s, delay_s = self._restores.get(job, (self._now_s, 0.0))
                own_loads[job] = _Load(
                    job.remaining_simulated_s * self._rates.get_cost(job),
                    count_job_cores(job.task, self._machines[worker]),
                    start_s + delay_s * statistics.median_low(self._delay_ratios) - self._now_s,
                )
        return {worker: self._create_forecast(worker, loads[worker]) for worker in loads}

    def _create_forecast(self, worker: str, loads: dict[JobProgress, _Load]) -> _Forecast:
        speed, core_count = self._rates.get_speed(worker), self._machines[worker].core_count
        return _Forecast(loads, speed * core_count, _compute_end_s(loads, speed, core_count))

    def _create_moved_load(self, job: JobProgress, destination: str) -> _Load:
        machine = self._machines[destination]
        simulated_s = job.remaining_simulated_s + REPEATED_WORK_FRACTION * job.simulated_s
        return _Load(
            simulated_s * self._rates.get_cost(job),
            count_job_cores(job.task, machine),
            self._estimate_default_delay_s(job, machine)
            * statistics.median_low(self._delay_ratios),
        )

    def _estimate_default_delay_s(self, job: JobProgress, machine: Resources) -> float:
        past_work_s = job.simulated_s * self._rates.get_cost(job)
        return BASE_DELAY_S + DELAY_FRACTION * past_work_s / machine.core_count

    def _forecast_move(
        self, forecasts: Mapping[str, _Forecast], job: JobProgress, source: str, destination: str
    ) -> Move:
        kept = {other: load for other, load in forecasts[source].loads.items() if other is not job}
        joined = forecasts[destination].loads | {job: self._create_moved_load(job, destination)}
        pair = self._create_forecast(source, kept), self._create_forecast(destination, joined)
        return Move(
            job,
            source,
            destination,
            (pair[0].end_s, pair[1].end_s),
            _compute_power_mean_s(*pair),
            _compute_power_mean_s(forecasts[source], forecasts[destination]),
        )


def _compute_end_s(loads: Mapping[JobProgress, _Load], speed: float, core_count: float) -> float:
    """Return when the last of `loads` ends, if they share a machine's cores."""
    loads, time_s = dict(loads), 0.0
    while loads:
        active = {job: load for job, load in loads.items() if load.start_s <= time_s}
        requested_count = sum(load.core_count for load in active.values())
        rate = speed * compute_core_share(requested_count, core_count)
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


def _compute_power_mean_s(*forecasts: _Forecast) -> float:
    total = sum(forecast.capacity * forecast.end_s**END_EXPONENT for forecast in forecasts)
    return math.pow(total / sum(forecast.capacity for forecast in forecasts), 1 / END_EXPONENT)
