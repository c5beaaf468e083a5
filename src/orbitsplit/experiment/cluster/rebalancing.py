"""Moves a sweep's running job from a worker that would end late to one that would end early.

A pool relieves a worker only of training, and the protocol is nearly half of a job's CPU time.
journal/idle-machines.md has the measurements.
"""

import math
from collections.abc import Callable, Mapping, Sequence

from orbitsplit.experiment.capacity import Resources, can_fit_jobs
from orbitsplit.experiment.cluster.remote_job import RemoteJob
from orbitsplit.experiment.executor import JobSize, Task

MIN_GAIN_S = 10.0
# Of the source's remaining time, which is an estimate, and of the job's time so far: its records
# cross the network, and are verified again from their start.
MIN_GAIN_FRACTION = 0.1
MIN_SOURCE_FRACTION = 0.7  # of the sweep's remaining time. An earlier worker does not delay it.
# A worker counts as faster only by this factor. Alone on a machine, any job seems a third slower.
SPEED_FACTOR = 2.0

# The last speed of a job of each size on each worker
Speeds = dict[tuple[str, JobSize | None], float]


def group_jobs(
    jobs: Sequence[RemoteJob], workers: Sequence[str], speeds: Speeds
) -> dict[str, list[RemoteJob]]:
    """Return the jobs that each of `workers` computes, and update their estimates and `speeds`."""
    running: dict[str, list[RemoteJob]] = {worker: [] for worker in workers}
    for job in jobs:
        for worker in running.keys() & job.list_computing_workers():
            running[worker].append(job)
    for worker, own_jobs in running.items():
        for job in own_jobs:
            job.remaining_time.update_estimate(len(own_jobs))
            if job.remaining_time.speed and len(job.list_attempts()) == 1:
                speeds[worker, job.task.size] = job.remaining_time.speed
    return running


def choose_move(
    running: Mapping[str, Sequence[RemoteJob]],
    machines: Mapping[str, Resources],
    speeds: Speeds,
    list_destinations: Callable[[Task], list[str]],
) -> tuple[RemoteJob, str] | None:
    """Return the job and its new worker."""
    totals_s = {
        worker: total_s
        for worker, jobs in running.items()
        if (total_s := sum(job.remaining_time.time_s for job in jobs)) < math.inf
    }
    workers = sorted(totals_s, key=totals_s.__getitem__)

    def compute_gain_s(job: RemoteJob, source: str, destination: str) -> float:
        slowdown = max(machines[source].core_count / machines[destination].core_count, 1.0)
        if (
            0
            < SPEED_FACTOR * job.remaining_time.speed
            <= speeds.get((destination, job.task.size), 0)
        ):
            slowdown = 1 / SPEED_FACTOR
        time_s = job.remaining_time.time_s
        gain_s = min(time_s, totals_s[source] - totals_s[destination] - slowdown * time_s)
        scale_s = max(totals_s[source], job.remaining_time.used_time_s)
        return gain_s if gain_s >= max(MIN_GAIN_S, MIN_GAIN_FRACTION * scale_s) else 0.0

    for source in reversed(workers):
        if totals_s[source] < MIN_SOURCE_FRACTION * totals_s[workers[-1]]:
            break
        gains_s = {
            (job, worker): gain_s
            for job in filter(_is_movable, running[source])
            for worker in workers
            if (gain_s := compute_gain_s(job, source, worker))
        }
        for job, worker in sorted(gains_s, key=gains_s.__getitem__, reverse=True):
            tasks = (job.task, *(other.task for other in running[worker]))
            if can_fit_jobs(tasks, machines[worker]) and worker in list_destinations(job.task):
                return job, worker
    return None


def _is_movable(job: RemoteJob) -> bool:
    """Central training saves no checkpoint."""
    size = job.task.size
    return len(job.list_attempts()) == 1 and size is not None and not size.is_central
