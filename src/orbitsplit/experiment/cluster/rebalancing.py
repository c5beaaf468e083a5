"""Moves a sweep's running job from a worker that has several to one that has fewer.

A pool relieves a worker only of training, and the protocol is nearly half of a job's CPU time.
journal/idle-machines.md has the measurements.
"""

import math
from collections.abc import Callable, Mapping, Sequence

from orbitsplit.experiment.capacity import Resources, can_fit_jobs
from orbitsplit.experiment.cluster.remote_job import RemoteJob
from orbitsplit.experiment.executor import Task

MIN_REMAINING_TIME_S = 15.0
# Of the job's time so far. Its records cross the network, and are verified again from their start.
MIN_REMAINING_FRACTION = 0.15


def choose_move(
    jobs: Sequence[RemoteJob],
    machines: Mapping[str, Resources],
    list_destinations: Callable[[Task], list[str]],
) -> tuple[RemoteJob, str] | None:
    """Return a job and its new worker. Each move lowers the jobs per core, so none is reversed."""
    running: dict[str, list[RemoteJob]] = {worker: [] for worker in machines}
    for job in jobs:
        for worker in running.keys() & job.list_computing_workers():
            running[worker].append(job)

    def compute_load(worker: str, added_count: int = 0) -> float:
        return (len(running[worker]) + added_count) / machines[worker].core_count

    destinations = sorted(machines, key=lambda worker: compute_load(worker, 1))
    times_s = {job: job.remaining_time.estimate_time_s() for job in jobs}
    candidates = [
        (source, job)
        for source in machines
        if len(running[source]) > 1 and compute_load(destinations[0], 1) < compute_load(source)
        for job in running[source]
        if len(job.list_attempts()) == 1 and job.task.size and not job.task.size.is_central
    ]
    for source, job in sorted(candidates, key=lambda item: times_s[item[1]], reverse=True):
        # The jobs share their worker only until the second longest ends.
        other_times_s = [times_s[other] for other in running[source] if other is not job]
        shared_s = min(times_s[job], max(other_times_s))
        elapsed_s = job.remaining_time.elapsed_time_s
        min_time_s = max(MIN_REMAINING_TIME_S, MIN_REMAINING_FRACTION * elapsed_s)
        if math.inf in (times_s[job], *other_times_s) or shared_s < min_time_s:
            continue
        for worker in filter(set(list_destinations(job.task)).__contains__, destinations):
            tasks = (job.task, *(other.task for other in running[worker]))
            is_less_loaded = compute_load(worker, 1) < compute_load(source)
            if is_less_loaded and can_fit_jobs(tasks, machines[worker]):
                return job, worker
    return None
