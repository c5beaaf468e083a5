"""Checks a job only shortly before this command may claim it, since the others run most of them."""

import math
import random
from collections import deque
from collections.abc import Sequence
from pathlib import Path

from orbitsplit.experiment.sweep.joining.scheduler import JoinedScheduler
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks, split_checks

FIRST_CHECKS_PER_CORE = 2


class JoinedChecks(SweepChecks):
    def __init__(
        self, scheduler: JoinedScheduler, jobs: Sequence[ScheduledJob], output_directory: Path
    ) -> None:
        """The first checks still have a job with each swept value, so that invalid input exits early."""
        super().__init__(
            scheduler.executor, scheduler.create_scenario_task, jobs, True, output_directory
        )
        self._scheduler = scheduler
        self._lookahead_count = math.ceil(self._machine.core_count)
        self._has_started = False
        sample, self._deferred = split_checks(jobs)
        self._waiting = deque(sample)
        self._add_checks(FIRST_CHECKS_PER_CORE * self._lookahead_count - len(sample))

    def start_tasks(self) -> None:
        self._has_started = True
        ready_count = sum(job.is_checked and self._is_needed(job) for job in self._jobs)
        self._add_checks(
            self._lookahead_count - ready_count - len(self._waiting) - len(self._running)
        )
        super().start_tasks()

    def has_disk_space(self, job: ScheduledJob) -> bool:
        """Its jobs run outside the output directory."""
        return True

    def _add_checks(self, count: int) -> None:
        """Each command draws from the next jobs, so that few are checked by several."""
        if count <= 0:
            return
        command_count = len(self._scheduler.membership.journal.state.commands)
        candidates = sorted(filter(self._is_needed, self._deferred), key=self._scheduler.get_rank)
        candidates = candidates[: count + (command_count - 1) * self._lookahead_count]
        selected = random.Random().sample(candidates, min(count, len(candidates)))
        self._waiting += selected
        names = {job.name for job in selected}
        self._deferred = [job for job in self._deferred if job.name not in names]

    def _is_needed(self, job: ScheduledJob) -> bool:
        return job.state in ("pending", "verifying") and self._scheduler.is_claimable(job)

    def _check_disk_space(self) -> None:
        """Once jobs run, a full output directory only delays their publication."""
        if not self._has_started:
            super()._check_disk_space()
