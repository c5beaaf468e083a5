"""Decides which of a sweep's jobs start together as a cohort (journal/cohorts.md).

It compares only their settings. The cohort's own process compares their worlds, and then every
value on which the protocol could branch.
"""

import hashlib
import itertools
import math
from collections.abc import Callable, Hashable, Sequence

from orbitsplit.experiment.execution.capacity import can_fit_cohort, measure_machine
from orbitsplit.experiment.execution.executor import JobSize, Task, TaskResult, join_tasks
from orbitsplit.experiment.execution.memory_estimate import MIN_SHARED_BYTE_COUNT
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.layout import find_last_checkpoint
from orbitsplit.scenario import list_factories
from orbitsplit.scenario.value_keys import encode_timeline_keys

MAX_AUTOMATIC_SIZE = 8  # The members of a larger one would save at most 7% more.
SHARED_CPU_FRACTION = 0.35  # of a job alone, which a cohort spends only once
# With any number of cores, a job takes this fraction of its CPU time, over the root of its relays.
SERIAL_CPU_FRACTION = 2.0
MIN_SERIAL_GROWTH = 0.15  # of that time, for each further member


class CohortPlanner:
    def __init__(self) -> None:
        self._machine = measure_machine()
        self._settings_digests: dict[str, bytes] = {}  # by job
        self._labels: dict[str, Hashable] = {}  # by job; one entry for each split of its cohorts
        self._cohorts: dict[str, int] = {}  # by job, the number of its last one
        self._numbers = itertools.count()

    def select_members(
        self,
        job: ScheduledJob,
        waiting_jobs: Sequence[ScheduledJob],
        running_count: int,
        create_task: Callable[[ScheduledJob], Task],
    ) -> list[ScheduledJob]:
        """Return `job`, and those of `waiting_jobs` that should start in one task with it.

        This machine has `running_count` running jobs, and is expected to run all of `waiting_jobs`.
        """
        limit, size = job.scenario.runtime.cohort_size, job.size
        if limit == 1 or size is None or not _can_be_member(job, task := create_task(job)):
            return [job]
        members, key = [job], self._get_key(job)
        checkpoint = find_last_checkpoint(job.directory)
        for other in waiting_jobs:
            if other is not job and self._get_key(other) == key:
                own_task = create_task(other)
                is_same = (own_task.hosts_key, own_task.size) == (task.hosts_key, task.size)
                if is_same and _can_be_member(other, own_task):
                    members += [other] * (find_last_checkpoint(other.directory) == checkpoint)
        max_count = min(len(members), MAX_AUTOMATIC_SIZE if limit == "auto" else limit)
        while max_count > 1 and not can_fit_cohort(join_tasks([task] * max_count), self._machine):
            max_count -= 1
        if limit == "auto":
            job_count = len(waiting_jobs) + running_count / 2  # Those are half done on average.
            max_count = choose_cohort_size(max_count, job_count, size, self._machine.core_count)
        cohort_count = math.ceil(len(members) / max_count)  # Their sizes differ by at most 1.
        members = members[: math.ceil(len(members) / cohort_count)]
        number = next(self._numbers)
        self._cohorts |= {member.name: number for member in members}
        return members

    def record_result(self, job: ScheduledJob, result: TaskResult) -> None:
        """After a split, a job shares a cohort only with those that it has agreed with."""
        if result.is_split:
            label = job.name if result.split_label is None else result.split_label
            self._labels[job.name] = (self._cohorts.get(job.name), label)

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


def choose_cohort_size(max_count: int, job_count: float, size: JobSize, core_count: float) -> int:
    """Return the size with which `job_count` jobs should end soonest.

    Larger cohorts need less CPU time, but there are fewer to fill each other's serial phases.
    """
    serial_fraction = min(SERIAL_CPU_FRACTION / math.sqrt(size.relay_count), 1)
    growth = max(MIN_SERIAL_GROWTH, serial_fraction * (1 - SHARED_CPU_FRACTION))

    def estimate_duration(count: int) -> float:
        cpu_fraction = 1 - SHARED_CPU_FRACTION + SHARED_CPU_FRACTION / count
        serial_duration = serial_fraction * (1 + growth * (count - 1))
        return math.hypot(job_count * cpu_fraction / core_count, serial_duration)

    return min(range(1, max_count + 1), key=estimate_duration)
