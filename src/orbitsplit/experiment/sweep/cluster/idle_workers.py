"""Runs pools for a sweep's remaining jobs on the Dask workers that have no job."""

import math
import time
from collections.abc import Mapping, Sequence

from orbitsplit.experiment.sweep.cluster.pools import PoolGroup
from orbitsplit.experiment.sweep.cluster.remote_job import RemoteJob
from orbitsplit.experiment.sweep.cluster.workers import WorkerTable
from orbitsplit.experiment.sweep.pooling.allocation import MAX_POOL_COUNT, PoolDemand, choose_job
from orbitsplit.experiment.sweep.pooling.job_progress import JobProgress

PENDING_JOB_DELAY_S = 5.0  # for which an idle worker starts no pool while a job has yet to start


class IdleWorkers:
    """A pool stays until its job is computed, or its worker gets a job or stops answering."""

    def __init__(self, workers: WorkerTable) -> None:
        self._workers = workers
        self._selected: dict[PoolGroup, set[str]] = {}
        self._idle_since_s: dict[str, float] = {}

    def update_pools(
        self,
        jobs: Sequence[RemoteJob],
        progress: Mapping[RemoteJob, JobProgress],
        has_pending_job: bool,
    ) -> None:
        now_s = time.monotonic()
        roots = {job: workers for job in jobs if (workers := job.list_computing_workers())}
        idle_workers = set(self._workers.list_timely_workers()).difference(*roots.values())
        self._idle_since_s = {name: self._idle_since_s.get(name, now_s) for name in idle_workers}
        groups = {job: job.pools for job in roots if job.pools}
        for group in self._selected.keys() - groups.values():
            group.select_workers(())
        self._selected = {
            group: self._selected.get(group, set()) & idle_workers - group.list_failed_workers()
            for group in groups.values()
        }
        delay_s = PENDING_JOB_DELAY_S * has_pending_job
        if ready := [name for name in idle_workers if now_s - self._idle_since_s[name] >= delay_s]:
            for worker in MAX_POOL_COUNT * sorted(ready):
                self._add_pool(worker, groups, roots, progress)
        for group, selected in self._selected.items():
            group.select_workers(selected)

    def close(self) -> None:
        for group in self._selected:
            group.select_workers(())

    def _add_pool(
        self,
        worker: str,
        groups: dict[RemoteJob, PoolGroup],
        roots: dict[RemoteJob, list[str]],
        progress: Mapping[RemoteJob, JobProgress],
    ) -> None:
        running = [group.task for group, workers in self._selected.items() if worker in workers]
        if len(running) >= MAX_POOL_COUNT:
            return
        demands = {
            group: PoolDemand(
                group.task,
                progress[job].remaining_time_s if job in progress else math.inf,
                len(self._selected[group]),
            )
            for job, group in groups.items()
            if worker not in self._selected[group] | group.list_failed_workers()
            and self._has_equal_rounding(worker, roots[job][0], job.task.instruction_set)
        }
        if group := choose_job(demands, running, self._workers.machines[worker]):
            self._selected[group].add(worker)

    def _has_equal_rounding(self, worker: str, root: str, instruction_set: str) -> bool:
        types = (self._workers.profiles[name].machine_type for name in (worker, root))
        return len({item.get_rounding_key(instruction_set) for item in types}) == 1
