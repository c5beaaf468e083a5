"""Moves a sweep's running jobs so that all workers end together.

A move transfers a job's whole remaining work, which shrinks with time. So a job moves once that
work fits the time that its destination has to spare, and about one move for each worker suffices.
journal/move-planner.md has the measurements.
"""

import logging
import math
import statistics
from collections import deque
from collections.abc import Callable, Mapping, Sequence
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
# The hysteresis: what a move must gain beyond its cost, in seconds and of its source's time
MIN_GAIN_S, MIN_GAIN_FRACTION = 5.0, 0.05
LATER_FRACTIONS = (0.1, 0.3, 0.6)  # of the source's time: when a move might be better than now
MAX_DESTINATION_COUNT = 6
PLAN_INTERVAL_FRACTION = 0.01  # of the sweep's remaining time
MIN_PLAN_INTERVAL_S = 1.0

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
    time_s: float = 0.0

    def advance_time(self, until_s: float = math.inf) -> "_Forecast":
        """Return the state at `until_s` or, if that is earlier, at the end of the last job."""
        loads, time_s = dict(self.loads), self.time_s
        while loads and time_s < until_s:
            active = {job: load for job, load in loads.items() if load.start_s <= time_s}
            requested_count = sum(load.core_count for load in active.values())
            rate = self.speed * compute_core_share(requested_count, self.machine.core_count)
            events_s = {
                job: time_s + load.work_s / load.core_count / rate
                if job in active
                else load.start_s
                for job, load in loads.items()
            }
            next_s = min(until_s, *events_s.values())
            for job, load in active.items():
                if events_s[job] <= next_s:
                    del loads[job]
                else:
                    work_s = (events_s[job] - next_s) * load.core_count * rate
                    loads[job] = _Load(work_s, load.core_count)
            time_s = next_s
        return _Forecast(self.speed, self.machine, loads, time_s)

    def compute_end_s(self, loads: dict[JobProgress, _Load]) -> float:
        return _Forecast(self.speed, self.machine, loads, self.time_s).advance_time().time_s


class Move(NamedTuple):
    job: JobProgress
    destination: str
    source_end_s: float
    destination_end_s: float

    def get_end_s(self) -> float:
        return max(self.source_end_s, self.destination_end_s)


class MovePlanner:
    def __init__(self) -> None:
        self._rates = RateModel()
        self._plan_s = 0.0  # when a plan is next due
        self._transfers: dict[JobProgress, tuple[float, float]] = {}  # start, and default delay
        self._delay_ratios = deque([1.0], maxlen=RECENT_MOVE_COUNT)  # measured, over the default

    def choose_move(
        self,
        running: Mapping[str, Sequence[JobProgress]],
        machines: Mapping[str, Resources],
        list_destinations: Callable[[JobProgress], Sequence[str]],
        now_s: float,
    ) -> Move | None:
        """Return a move, which the caller must make. `running` has the jobs of each worker."""
        self._rates.record_progress(running, machines)
        for job in [job for job in self._transfers if job.is_advancing]:
            start_s, delay_s = self._transfers.pop(job)
            self._delay_ratios.append((now_s - start_s) / delay_s)
        if now_s < self._plan_s:
            return None
        self._rates.update_estimates(running, machines)
        forecasts = {
            worker: self._create_forecast(worker, machines[worker], jobs, now_s)
            for worker, jobs in running.items()
            if all(math.isfinite(job.remaining_time_s) for job in jobs)
        }
        ends_s = {worker: forecast.advance_time().time_s for worker, forecast in forecasts.items()}
        if not ends_s:
            return None
        capacities = [item.speed * item.machine.core_count for item in forecasts.values()]
        common_end_s = statistics.fmean(ends_s.values(), capacities)
        workers = sorted(ends_s, key=ends_s.__getitem__)

        def can_take_job(worker: str, job: JobProgress) -> bool:
            tasks = tuple(other.task for other in (job, *running[worker]))
            return can_fit_jobs(tasks, machines[worker])

        for source in reversed(workers):
            max_end_s = (1 - MIN_GAIN_FRACTION) * ends_s[source] - MIN_GAIN_S
            earlier = [worker for worker in workers if ends_s[worker] < max_end_s]
            if ends_s[source] < common_end_s or not earlier:
                break
            options = {}
            for job in running[source]:
                allowed = list_destinations(job) if job.is_advancing else ()
                names = [name for name in earlier if name in allowed and can_take_job(name, job)]
                options[job] = names[:MAX_DESTINATION_COUNT]
            move = self._find_best_move(forecasts, source, options, common_end_s, 0.0)
            if move is None or move.get_end_s() > max_end_s:
                continue
            later_moves = (
                self._find_best_move(
                    forecasts, source, options, common_end_s, fraction * ends_s[source]
                )
                for fraction in LATER_FRACTIONS
            )
            if move.get_end_s() <= common_end_s or all(
                move.get_end_s() <= later.get_end_s() for later in later_moves if later
            ):
                _logger.info(
                    "%s moves from %s to %s, which then end in %.0f and %.0f s instead of "
                    "%.0f and %.0f s; the mean is %.0f s",
                    *(Path(move.job.task.directory).name, source, *move[1:]),
                    *(ends_s[source], ends_s[move.destination], common_end_s),
                )
                move.job.end_attempt()
                delay_s = self._estimate_default_delay_s(move.job, machines[source])
                self._transfers[move.job] = now_s, delay_s
                return move
        self._plan_s = now_s + max(PLAN_INTERVAL_FRACTION * common_end_s, MIN_PLAN_INTERVAL_S)
        return None

    def _create_forecast(
        self, worker: str, machine: Resources, jobs: Sequence[JobProgress], now_s: float
    ) -> _Forecast:
        loads = {}
        for job in jobs:
            if job.remaining_simulated_s:
                start_s, delay_s = self._transfers.get(job, (now_s, 0.0))
                loads[job] = _Load(
                    job.remaining_simulated_s * self._rates.get_cost(job),
                    count_job_cores(job.task, machine),
                    start_s + delay_s * statistics.median(self._delay_ratios) - now_s,
                )
        return _Forecast(self._rates.get_speed(worker), machine, loads)

    def _estimate_default_delay_s(self, job: JobProgress, machine: Resources) -> float:
        past_work_s = job.simulated_s * self._rates.get_cost(job)
        return BASE_DELAY_S + DELAY_FRACTION * past_work_s / machine.core_count

    def _find_best_move(
        self,
        forecasts: Mapping[str, _Forecast],
        source: str,
        options: Mapping[JobProgress, Sequence[str]],
        common_end_s: float,
        time_s: float,
    ) -> Move | None:
        """Return the move at `time_s` after which both workers end nearest to `common_end_s`."""
        names = {source}.union(*options.values())
        states = {name: forecasts[name].advance_time(time_s) for name in names}
        moves = []
        for job, load in states[source].loads.items():
            others = {key: value for key, value in states[source].loads.items() if key is not job}
            source_end_s = states[source].compute_end_s(others)
            delay_s = self._estimate_default_delay_s(job, states[source].machine)
            start_s = time_s + delay_s * statistics.median(self._delay_ratios)
            repeated_work_s = REPEATED_WORK_FRACTION * job.simulated_s * self._rates.get_cost(job)
            for name in options[job]:
                core_count = count_job_cores(job.task, states[name].machine)
                added = {job: _Load(load.work_s + repeated_work_s, core_count, start_s)}
                end_s = states[name].compute_end_s(states[name].loads | added)
                moves.append(Move(job, name, source_end_s, end_s))

        def rank_move(move: Move) -> tuple[float, float]:
            ends_s = move.source_end_s, move.destination_end_s
            return max(*ends_s, common_end_s), -sum(ends_s)

        return min(moves, key=rank_move, default=None)
