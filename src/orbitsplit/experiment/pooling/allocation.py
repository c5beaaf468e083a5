"""Which jobs an idle machine serves. journal/idle-machines.md has the measurements."""

import math
from collections.abc import Collection, Hashable, Mapping
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from orbitsplit.experiment.capacity import Resources, can_fit, estimate_resources
from orbitsplit.experiment.executor import Task
from orbitsplit.records.layout import SCENARIO_FILE
from orbitsplit.records.run import Run
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.control import Stop

# On one machine. A job requests no rounds while it uploads and commits, so one would leave gaps.
MAX_POOL_COUNT = 3
MAX_MACHINE_COUNT = 16  # for one job, whose protocol bounds its speed
WORKERS_PER_RELAY = 2  # over all pools of a job, whose cores other jobs use too
MAX_START_COUNT = 5  # of one job's pool on one machine, if it ends by itself
MIN_REMAINING_TIME_S = 2.0  # A pool takes about that long to start.
# A target or a plateau can end a job at any version. It is given this fraction of its time so far.
TARGET_TIME_FRACTION = 0.5

Job = TypeVar("Job", bound=Hashable)


class PoolDemand(NamedTuple):
    task: Task  # of kind `pool`
    remaining_time_s: float
    pool_count: int


class RemainingTime:
    """Extrapolates a job's progress to its limits."""

    def __init__(self, job_directory: Path) -> None:
        self._directory = job_directory
        self._stop: Stop | None = None
        self.elapsed_time_s = 0.0  # of the current attempt, at the last estimate
        self._first: tuple[float, float] | None = None  # a wall time, and the fraction done by then

    def estimate_time_s(self) -> float:
        """Return infinity until a job without a target has made progress."""
        try:
            self._stop = self._stop or _read_stop(self._directory)
        except OSError:  # The job reports the loss of its directory.
            return 0.0
        status, stop = Run(self._directory).status or {}, self._stop
        self.elapsed_time_s = wall_time_s = float(status.get("wall_time_s", 0.0))
        fraction: float = max(
            status.get("version", 0) / (stop.max_versions or math.inf),
            status.get("time_s", 0.0) / (stop.max_time_s or math.inf),
        )
        if self._first is None or wall_time_s < self._first[0]:  # Another attempt has begun.
            self._first = wall_time_s, fraction
        if fraction >= 1:
            return 0.0
        time_s = math.inf
        if fraction > self._first[1]:
            time_s = (1 - fraction) * (wall_time_s - self._first[0]) / (fraction - self._first[1])
        if stop.has_target() or stop.plateau_versions:
            return min(time_s, TARGET_TIME_FRACTION * wall_time_s)
        return time_s


def _read_stop(job_directory: Path) -> Stop:
    return msgspec.toml.decode((job_directory / SCENARIO_FILE).read_bytes(), type=Scenario).stop


def can_use_pools(job: Task) -> bool:
    """Return whether a dispatcher gets the rounds of the sweep's `job`."""
    if job.kind != "job" or job.size is None or job.size.is_central:
        return False
    return job.process_limit != 1 or job.has_standing_pool


def create_pool_task(job: Task) -> Task:
    return msgspec.structs.replace(
        job, kind="pool", hosts_key="", is_verified=False, is_preemptible=False, resume=False
    )


def choose_job(
    demands: Mapping[Job, PoolDemand], running_pools: Collection[Task], machine: Resources
) -> Job | None:
    """Return the job with the most time left for each of its machines, if its pool fits `machine`."""
    if len(running_pools) >= MAX_POOL_COUNT:
        return None

    def is_useful(demand: PoolDemand) -> bool:
        relay_count = demand.task.size.relay_count if demand.task.size else 0
        tasks = (*running_pools, demand.task)
        return (
            demand.remaining_time_s >= MIN_REMAINING_TIME_S
            and demand.pool_count < MAX_MACHINE_COUNT
            and demand.pool_count * machine.core_count < WORKERS_PER_RELAY * relay_count
            and can_fit([estimate_resources(task, machine) for task in tasks], machine)
        )

    def get_rank(job: Job) -> tuple[float, int]:
        demand = demands[job]
        return demand.remaining_time_s / (1 + demand.pool_count), -demand.pool_count

    return max((job for job in demands if is_useful(demands[job])), key=get_rank, default=None)
