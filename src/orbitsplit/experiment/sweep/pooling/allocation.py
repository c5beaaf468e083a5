"""Which jobs an idle machine serves. journal/idle-machines.md has the measurements."""

from collections.abc import Collection, Hashable, Mapping
from typing import NamedTuple, TypeVar

import msgspec

from orbitsplit.experiment.execution.capacity import (
    Resources,
    can_fit,
    estimate_inherited_resources,
    estimate_resources,
)
from orbitsplit.experiment.execution.executor import Task

# On one machine. A job requests no rounds while it uploads and commits, so one would leave gaps.
MAX_POOL_COUNT = 3
MAX_MACHINE_COUNT = 16  # for one job, whose protocol bounds its speed
MIN_MACHINE_LIMIT = (
    3  # The estimate of useful cores knows no helper's speed, so it only raises this.
)
WORKERS_PER_RELAY = 2  # over all pools of a job, whose cores other jobs use too
MAX_START_COUNT = 5  # of one job's pool on one machine, if it ends by itself
MIN_REMAINING_TIME_S = 2.0  # A pool takes about that long to start.

Job = TypeVar("Job", bound=Hashable)


class PoolDemand(NamedTuple):
    task: Task  # of kind `pool`
    remaining_time_s: float
    pool_count: int


def can_use_pools(job: Task) -> bool:
    """Return whether a dispatcher gets the rounds of the sweep's `job`."""
    if job.kind != "job" or job.size is None or job.size.is_central:
        return False
    return job.process_limit != 1 or job.has_standing_pool


def create_pool_task(job: Task) -> Task:
    return msgspec.structs.replace(
        job, kind="pool", hosts_key="", is_verified=False, is_preemptible=False, resume=False
    )


def _count_useful_cores(task: Task, machine: Resources) -> float:
    if task.size is None:
        return 0
    max_count = WORKERS_PER_RELAY * task.size.relay_count
    estimated_count = task.size.helper_core_count or max_count
    return min(max(estimated_count, MIN_MACHINE_LIMIT * machine.core_count), max_count)


def choose_job(
    demands: Mapping[Job, PoolDemand], running_pools: Collection[Task], machine: Resources
) -> Job | None:
    """Return the job with the most time left for each of its machines, if its pool fits `machine`."""
    if len(running_pools) >= MAX_POOL_COUNT:
        return None

    def is_useful(demand: PoolDemand) -> bool:
        tasks = (*running_pools, demand.task)
        pools = [estimate_resources(task, machine) for task in tasks]
        return (
            demand.remaining_time_s >= MIN_REMAINING_TIME_S
            and demand.pool_count < MAX_MACHINE_COUNT
            and demand.pool_count * machine.core_count < _count_useful_cores(demand.task, machine)
            and can_fit([estimate_inherited_resources(tasks), *pools], machine)
        )

    def get_rank(job: Job) -> tuple[float, int]:
        demand = demands[job]
        return demand.remaining_time_s / (1 + demand.pool_count), -demand.pool_count

    return max((job for job in demands if is_useful(demands[job])), key=get_rank, default=None)
