"""Checks a job only shortly before this worker may claim it, since the others run most of them."""

import heapq
import math
import random
from collections import deque
from collections.abc import Sequence
from pathlib import Path

from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks, split_checks
from orbitsplit.experiment.sweep.worker.worker import Worker

FIRST_CHECKS_PER_CORE = 2


class WorkerChecks(SweepChecks):
    def __init__(self, worker: Worker, jobs: Sequence[ScheduledJob], directory: Path) -> None:
        """`check_first_jobs` covers each swept value of `jobs`, and their results must fit `directory`."""
        super().__init__(worker.executor, worker.create_scenario_task, jobs, True, directory)
        self._worker = worker
        self._lookahead_count = math.ceil(self._machine.core_count)
        self._has_started = False
        sample, others = split_checks(jobs)
        self._waiting = deque(sample)
        self._add_checks(others, FIRST_CHECKS_PER_CORE * self._lookahead_count - len(sample))

    def start_tasks(self) -> None:
        self._has_started = True
        started_ids = set(map(id, (*self._waiting, *self._running.values())))
        jobs = [job for job in self._worker.list_claimable_jobs() if id(job) not in started_ids]
        reserved_names = self._worker.list_reserved_names()
        self._waiting += (job for job in jobs if job.name in reserved_names and not job.is_checked)
        unchecked = [job for job in jobs if not (job.is_checked or job.name in reserved_names)]
        ready_count = len(started_ids) + len(jobs) - len(unchecked)
        self._add_checks(unchecked, self._lookahead_count - ready_count)
        super().start_tasks()

    def has_disk_space(self, job: ScheduledJob) -> bool:
        """Its jobs run outside the output directory."""
        return True

    def _add_checks(self, jobs: Sequence[ScheduledJob], count: int) -> None:
        """Each worker draws from the next jobs, so that few are checked by several."""
        if count > 0:
            other_count = max(len(self._worker.log.state.workers) - 1, 0)
            candidates = heapq.nsmallest(
                count + other_count * self._lookahead_count,
                filter(self._worker.is_claimable, jobs),
                key=self._worker.get_rank,
            )
            self._waiting += random.Random().sample(candidates, min(count, len(candidates)))

    def _check_disk_space(self) -> None:
        """Once jobs run, a full output directory only delays their publication."""
        if not self._has_started:
            super()._check_disk_space()
