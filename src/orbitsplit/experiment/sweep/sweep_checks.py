"""Builds the world of each job of a sweep, which finds invalid input and the job's size.

A large sweep starts once a sample of its jobs is checked. The other checks run beside the first jobs.
A job that is infeasible, or that a late check refuses, gets a `refusal` and stops no other.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.errors import DiskFullError, InputError
from orbitsplit.experiment.execution.capacity import (
    check_disk_space,
    check_memory,
    count_job_bytes,
    count_stored_bytes,
    measure_machine,
)
from orbitsplit.experiment.execution.executor import Executor, Task, TaskKind, TaskResult
from orbitsplit.experiment.execution.task_runner import (
    MAX_ATTEMPT_COUNT,
    require_completion,
    run_tasks,
)
from orbitsplit.experiment.sweep.job_order import JobOrder
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.layout import REPLAYED_ENTRIES
from orbitsplit.scenario import SEED_KEYS

FIRST_CHECK_COUNT = 64
LATE_CORE_FRACTION = 0.5  # for the checks beside this machine's jobs
LATE_REFUSAL = "The jobs that had started are kept; make room and repeat the command."


class SweepChecks:
    def __init__(
        self,
        executor: Executor,
        create_task: Callable[[TaskKind, ScheduledJob], Task],
        jobs: Sequence[ScheduledJob],
        is_local: bool,
        output_directory: Path,
    ) -> None:
        """`create_task` returns a task for a job's scenario. With `is_local`, jobs must fit this machine."""
        self._executor = executor
        self._create_task = create_task
        self._jobs = jobs
        self._is_local = is_local
        self._output_directory = output_directory
        self._machine = measure_machine()
        self._waiting = deque(order_checks(jobs))
        self._next: Task | None = None  # of the first waiting job
        self._running: dict[Task, ScheduledJob] = {}
        self._attempt_counts: dict[str, int] = {}
        self._disk_byte_counts: dict[str, int] = {}  # that each checked job has yet to write
        self._temporary_byte_counts: dict[str, int] = {}  # that it also needs while it runs
        self._disk_budget = math.inf  # in bytes, for both
        self._start_byte_counts: dict[str, int] = {}  # that its own `check_job_disk` can require
        for job in jobs:
            job.is_checked = False

    @property
    def is_complete(self) -> bool:
        return not (self._waiting or self._running)

    def check_first_jobs(self) -> None:
        """Raise InputError for the first invalid world, or if the jobs cannot fit the disk or memory.

        The contact plans stay in the cache.
        """
        if not self._waiting:
            return
        count = min(FIRST_CHECK_COUNT, len(self._waiting))
        names = {self._waiting.popleft().name for _ in range(count)}
        jobs = [job for job in self._jobs if job.name in names]
        # Contact plans need no data set, so they use the cores that are idle while that loads.
        planned_jobs = {
            (job.scenario.get_world_seed(), job.scenario.fleet, job.scenario.constellation): job
            for job in jobs
            if job.scenario.links.rate_factory is None  # That task has no snapshot.
        }
        contact_tasks = [
            self._create_task("contacts", job)
            for job in list(planned_jobs.values())[: int(self._machine.core_count) - 1]
        ]
        check_tasks = list(map(self._create_check, jobs))
        task = self._create_task("inputs", jobs[0])
        self._executor.prepare_jobs(replace(task, pending_count=len(self._jobs)))
        results = run_tasks(self._executor, [*contact_tasks, *check_tasks])
        for job, task in zip(jobs, check_tasks, strict=True):
            try:
                self._accept_check(job, results[task])
            except InputError as error:
                raise InputError(f"job {job.name}: {error}") from error
        self._check_disk_space()

    def start_tasks(self) -> None:
        core_count = self._machine.core_count * (LATE_CORE_FRACTION if self._is_local else 1)
        while self._waiting and len(self._running) < core_count:
            task = self._next = self._next or self._create_check(self._waiting[0])
            if not self._executor.has_capacity(task):
                return
            self._running[task], self._next = self._waiting.popleft(), None
            self._executor.start_task(task)

    def accept_result(self, result: TaskResult) -> None:
        """Take the result of a task of `start_tasks`. Raise JobError if the jobs cannot fit the disk."""
        job = self._running.pop(result.task)
        count = self._attempt_counts[job.name] = self._attempt_counts.get(job.name, 0) + 1
        if result.outcome == "lost" and not result.is_preempted and count < MAX_ATTEMPT_COUNT:
            self._waiting.append(job)
            return
        try:
            self._accept_check(job, result)
        except InputError as error:
            job.refusal = str(error)
        try:
            if self.is_complete:
                self._check_disk_space()
        except InputError as error:
            raise DiskFullError(f"{str(error).rstrip('.')}. {LATE_REFUSAL}") from error

    def has_disk_space(self, job: ScheduledJob) -> bool:
        """Return whether the peak of `job` fits beside the results and the running jobs' peaks.

        An extension that cannot start alone gets a `refusal`, so that its job stays complete.
        """
        started = [other for other in self._jobs if other.state != "pending"]
        running = [other for other in started if other.state == "running"]
        if self._is_local and job.continuation.action == "extend" and not job.refusal:
            try:
                check_disk_space(
                    job.directory, _sum_counts(self._start_byte_counts, [job]), "its files"
                )
            except InputError as error:
                if running:
                    return False
                job.refusal = str(error)
        byte_count = _sum_counts(self._disk_byte_counts, [job, *started])
        byte_count += _sum_counts(self._temporary_byte_counts, [job, *running])
        return not running or byte_count <= self._disk_budget

    def _create_check(self, job: ScheduledJob) -> Task:
        return replace(self._create_task("check", job), resume=job.continuation.is_replayed)

    def _accept_check(self, job: ScheduledJob, result: TaskResult) -> None:
        job.size, job.is_checked = result.size, True  # A job of unknown size runs alone.
        if result.is_infeasible:
            job.refusal = f"infeasible: {result.reason}"
        elif result.outcome == "invalid_input":
            require_completion(result)
        elif job.size and self._is_local:
            check_memory(job.size, self._machine)
        stored_byte_count = count_job_bytes(job.directory) if job.continuation.is_replayed else 0
        disk_size = job.disk_size = result.disk_size
        self._disk_byte_counts[job.name] = max(disk_size.final_byte_count - stored_byte_count, 0)
        # A replay keeps the former disks and logs until the new ones replace them.
        replay_count = sum(count_stored_bytes(job.directory / name) for name in REPLAYED_ENTRIES)
        peak_count = disk_size.peak_byte_count
        self._temporary_byte_counts[job.name] = (
            peak_count - disk_size.final_byte_count + replay_count
        )
        self._start_byte_counts[job.name] = max(peak_count - stored_byte_count, replay_count)

    def _check_disk_space(self) -> None:
        """The results must fit, and any job must be able to start last. `has_disk_space` admits more."""
        jobs = [job for job in self._jobs if job.is_checked and job.state == "pending"]
        ended = [job for job in self._jobs if job.state in ("verifying", "ended")]
        byte_count = _sum_counts(self._disk_byte_counts, jobs)
        if self._is_local and not any(job.state == "running" for job in self._jobs):
            byte_count += max(
                (
                    self._start_byte_counts[job.name] - self._disk_byte_counts[job.name]
                    for job in jobs
                    if job.name in self._start_byte_counts
                ),
                default=0,
            )
        free_count = check_disk_space(self._output_directory, byte_count, f"{len(jobs):,} jobs")
        self._disk_budget = free_count + _sum_counts(self._disk_byte_counts, ended)


def _sum_counts(byte_counts: dict[str, int], jobs: Sequence[ScheduledJob]) -> int:
    return sum(byte_counts.get(job.name, 0) for job in jobs)


def require_feasible_job(jobs: Sequence[ScheduledJob]) -> None:
    """Raise InputError if the checks have refused all of `jobs`, so that nothing would run."""
    if all(job.refusal for job in jobs):
        raise InputError(f"job {jobs[0].name}: {jobs[0].refusal}")


def order_checks(jobs: Sequence[ScheduledJob]) -> list[ScheduledJob]:
    return [job for group in split_checks(jobs) for job in group]


def split_checks(jobs: Sequence[ScheduledJob]) -> tuple[list[ScheduledJob], list[ScheduledJob]]:
    """Return a job with each swept value except the seeds, and the others as they start."""
    order = JobOrder({job.name: job.settings for job in jobs})
    seen_values: set[tuple[str, str]] = set()
    sample: list[ScheduledJob] = []
    others: list[ScheduledJob] = []
    for job in sorted(jobs, key=lambda job: order.get_rank(job.name)):
        values = {(key, repr(value)) for key, value in job.settings.items() if key not in SEED_KEYS}
        (others if values <= seen_values else sample).append(job)
        seen_values |= values
    return sample, others
