"""Chooses the instruction set of a command's jobs, and the platform that their machines should have."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.backends.instruction_sets import get_own_instruction_set
from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.rewind import read_rewind
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.records.machine import MachineRecord, Platform, read_machine_record


class PlatformChoice:
    """The order is: the recorded set, `runtime.instruction_set`, this machine's, the workers' widest."""

    def __init__(
        self, jobs: Sequence[ScheduledJob], recorded: Platform | None = None, is_used: bool = False
    ) -> None:
        """Set each job's `instruction_set`.

        `recorded` is the platform in sweep.json. It applies if a job has records, or if it `is_used`.
        """
        self._jobs = jobs
        self._records = {
            job.name: record
            for job in jobs
            if job.continuation.action != "start" and (record := find_machine_record(job.directory))
        }
        self._recorded = recorded if self._records or is_used else None
        recorded_names = [self._recorded.instruction_set] if self._recorded else []
        for record in self._records.values():
            recorded_names += [
                record.expected_platform.instruction_set,
                record.identity.instruction_set,
            ]
        self._fixed_name = _merge_setting(jobs, next(filter(None, recorded_names), ""))
        self._name = self._fixed_name or get_own_instruction_set()
        self._assign_instruction_sets()

    def select_platform(self, scheduler: Scheduler) -> Platform | None:
        """Set each job's `expected_platform`, and return it. On a cluster, it waits for a worker."""
        platform = self._recorded
        job = next((job for job in scheduler.jobs if job.state == "pending"), None)
        if job and not platform:
            task = scheduler.create_task("job", job.directory, job)
            offered = scheduler.executor.select_platform(replace(task, instruction_set=self._name))
            self._name = self._fixed_name or offered.instruction_set
            platform = replace(
                offered if scheduler.is_sweep else Platform(), instruction_set=self._name
            )
            self._assign_instruction_sets()
        for job in self._jobs:
            job.expected_platform = platform
        return platform

    def pin_platform(self, format_version: int) -> Platform | None:
        """Set each job's `expected_platform` from the records, and return what any worker must have."""
        for job in self._jobs:
            job.expected_platform = self._recorded
        if self._recorded:
            return relax_earlier_platform(self._recorded, format_version)
        return Platform(self._fixed_name) if self._fixed_name else None

    def _assign_instruction_sets(self) -> None:
        """A job that a narrower machine has computed keeps that set, which its checkpoints need."""
        for job in self._jobs:
            record = self._records.get(job.name)
            own_name = record.get_current_identity().instruction_set if record else ""
            job.instruction_set = own_name or self._name


def relax_earlier_platform(platform: Platform, format_version: int) -> Platform:
    """No worker has the kernels of the earlier release that began a sweep, so only its set is required."""
    return Platform(platform.instruction_set) if format_version < FORMAT_VERSION else platform


def find_machine_record(directory: Path) -> MachineRecord | None:
    """Return the job's record or, since a fork repeats its source's versions, that of the source."""
    record = read_machine_record(directory)
    if record is None and (rewind := read_rewind(directory)) and rewind.fork_source:
        return read_machine_record(Path(rewind.fork_source))
    return record


def _merge_setting(jobs: Sequence[ScheduledJob], recorded_name: str) -> str:
    names: list[str] = sorted({job.scenario.runtime.instruction_set for job in jobs} - {"auto"})
    if len(names) > 1:
        raise InputError(f"runtime.instruction_set: expected one value for all jobs, got {names}")
    if recorded_name and names and names != [recorded_name]:
        raise InputError(
            f'runtime.instruction_set = "{names[0]}", but the stored results were computed with '
            f'"{recorded_name}". Remove the setting, or choose another output directory.'
        )
    return names[0] if names else recorded_name
