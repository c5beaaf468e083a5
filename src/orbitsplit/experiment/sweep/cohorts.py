"""Decides which of a sweep's jobs start together as a cohort (journal/cohorts.md).

It compares only their settings. The cohort's own process compares their worlds, and then every
value on which the protocol could branch.
"""

import hashlib
import itertools
import math
import statistics
from collections import deque
from collections.abc import Callable, Hashable, Iterator, Sequence

from orbitsplit.experiment.execution.capacity import can_fit_cohort, measure_machine
from orbitsplit.experiment.execution.executor import JobSize, Task, TaskResult, join_tasks
from orbitsplit.experiment.execution.memory_estimate import MIN_SHARED_BYTE_COUNT
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.layout import find_last_checkpoint
from orbitsplit.records.run import Run
from orbitsplit.scenario import list_factories
from orbitsplit.scenario.value_keys import encode_timeline_keys

MAX_AUTOMATIC_SIZE = 8  # The members of a larger one would save at most 7% more.
# A split costs each member about two versions, and a pair saves each a sixth of every version.
MIN_STOPPED_VERSION_COUNT = 24
SHARED_CPU_FRACTION = 0.35  # of a job alone, which a cohort spends only once
# With any number of cores, a job takes this fraction of its CPU time, over the root of its relays.
SERIAL_CPU_FRACTION = 2.0
MIN_SERIAL_GROWTH = 0.15  # of that time, for each further member


class CohortPlanner:
    def __init__(self) -> None:
        self._machine = measure_machine()
        self._settings_digests: dict[str, bytes] = {}  # by job
        self._labels: dict[str, Hashable] = {}  # by job, from all splits of its cohorts
        self._version_counts: deque[int] = deque(maxlen=64)  # of the jobs that could stop early

    def select_members(
        self,
        job: ScheduledJob,
        waiting_jobs: Sequence[ScheduledJob],
        running_count: int,
        create_task: Callable[[ScheduledJob], Task],
        shared_count: float | None = None,
    ) -> list[ScheduledJob]:
        """Return `job`, and those of `waiting_jobs` that should start in one task with it.

        This machine has `running_count` running jobs. It will run all of `waiting_jobs` or, as one
        of several machines, about `shared_count` further jobs.
        """
        limit, size = job.scenario.runtime.cohort_size, job.size
        if limit == 1 or size is None or (limit == "auto" and not self._is_long(size)):
            return [job]
        if not _can_be_member(job, task := create_task(job)):
            return [job]
        max_count = MAX_AUTOMATIC_SIZE if limit == "auto" else limit
        partners = self._iterate_partners(job, task, waiting_jobs, create_task)
        members = [job, *itertools.islice(partners, 3 * max_count - 1)]  # enough to even them out
        max_count = min(max_count, len(members))
        while max_count > 1 and not can_fit_cohort(join_tasks([task] * max_count), self._machine):
            max_count -= 1
        if limit == "auto":
            job_count = len(waiting_jobs) if shared_count is None else shared_count
            job_count += running_count / 2  # Those are half done on average.
            max_count = choose_cohort_size(
                max_count, job_count, size, self._machine.core_count, shared_count is not None
            )
        cohort_count = math.ceil(len(members) / max_count)  # Their sizes differ by at most 1.
        return members[: math.ceil(len(members) / cohort_count)]

    def record_result(self, job: ScheduledJob, result: TaskResult) -> None:
        """After a split, a job shares a cohort only with those that it has agreed with."""
        if result.is_split:
            label = job.name if result.split_label is None else result.split_label
            self._labels[job.name] = (self._labels.get(job.name), label)
        elif result.outcome == "completed" and job.size and job.size.version_limit:
            self._version_counts.append(len(Run(job.directory).list_manifest_paths()))

    def has_equal_settings(self, job: ScheduledJob, other: ScheduledJob) -> bool:
        return self._get_key(job) == self._get_key(other)

    def _is_long(self, size: JobSize) -> bool:
        """A target or a plateau splits a cohort. Only the jobs that have ended show when."""
        version_count = statistics.median(self._version_counts or [size.version_count])
        return not size.version_limit or version_count >= MIN_STOPPED_VERSION_COUNT

    def _iterate_partners(
        self,
        job: ScheduledJob,
        task: Task,
        waiting_jobs: Sequence[ScheduledJob],
        create_task: Callable[[ScheduledJob], Task],
    ) -> Iterator[ScheduledJob]:
        checkpoint = find_last_checkpoint(job.directory)
        for other in waiting_jobs:
            if other is not job and self.has_equal_settings(job, other):
                own_task = create_task(other)
                if (
                    (own_task.hosts_key, own_task.size) == (task.hosts_key, task.size)
                    and _can_be_member(other, own_task)
                    and find_last_checkpoint(other.directory) == checkpoint
                ):
                    yield other

    def _get_key(self, job: ScheduledJob) -> Hashable:
        if job.name not in self._settings_digests:
            files = sorted(item for item in job.inputs.items() if item[0].startswith("sha256("))
            settings = encode_timeline_keys(job.scenario) + repr(files).encode()
            self._settings_digests[job.name] = hashlib.sha256(settings).digest()
        return self._settings_digests[job.name], self._labels.get(job.name), job.instruction_set


def _can_be_member(job: ScheduledJob, task: Task) -> bool:
    """A large model's hosts share its blobs, and cost too little for a cohort to gain."""
    size = task.size
    return (
        size is not None
        and task.has_standing_pool
        and size.version_byte_count < MIN_SHARED_BYTE_COUNT
        and not (size.has_carriers or job.refusal or list_factories(job.scenario))
    )


def choose_cohort_size(
    max_count: int,
    job_count: float,
    size: JobSize,
    core_count: float,
    has_other_machines: bool = False,
) -> int:
    """Return the size with which `job_count` jobs should end soonest.

    Larger cohorts need less CPU time, but there are fewer to fill each other's serial phases.
    Machines also end up to one cohort apart, since no other machine computes a cohort's rounds.
    """
    serial_fraction = min(SERIAL_CPU_FRACTION / math.sqrt(size.relay_count), 1)
    growth = max(MIN_SERIAL_GROWTH, serial_fraction * (1 - SHARED_CPU_FRACTION))

    def estimate_duration(count: int) -> float:
        cpu_fraction = 1 - SHARED_CPU_FRACTION + SHARED_CPU_FRACTION / count
        serial_duration = serial_fraction * (1 + growth * (count - 1))
        imbalance = has_other_machines * count * cpu_fraction / core_count / 2
        return math.hypot(job_count * cpu_fraction / core_count, serial_duration) + imbalance

    return min(range(1, max_count + 1), key=estimate_duration)
