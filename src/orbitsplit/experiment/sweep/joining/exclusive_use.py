"""Lets a command without `--join` write in a sweep that joined commands have used.

It enters the journal, because some file systems show a lock only on its own machine. All such commands
share one generation, which no joined command takes part in. Their locks exclude each other.
"""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.joining.checkpoints import (
    can_continue_from,
    collect_artifacts,
    list_checkpoints,
)
from orbitsplit.experiment.sweep.joining.commands import describe_command
from orbitsplit.experiment.sweep.joining.generation import get_generation_path
from orbitsplit.experiment.sweep.joining.journal import Joined, Journal
from orbitsplit.experiment.sweep.joining.membership import Membership
from orbitsplit.experiment.sweep.joining.results import (
    clear_epoch_directory,
    list_epoch_directories,
)
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.scenario.sections.control import Runtime

EXCLUSIVE_ID = "exclusive"  # of that generation


@contextlib.contextmanager
def exclude_joined_commands(sweep_directory: Path, waits_for_expiry: bool) -> Iterator[Journal]:
    """Raise InputError if one is live, or, without `waits_for_expiry`, if its lease still lasts."""
    membership = Membership(sweep_directory, 1, Runtime().lease_timeout_s)
    try:
        while True:
            if command := _find_joined_command(membership, waits_for_expiry):
                remedy = "add --join to take part" if waits_for_expiry else "end it first"
                raise InputError(
                    f"{sweep_directory} is in use by {describe_command(command)}; {remedy}. A command "
                    f"that was killed counts for runtime.lease_timeout_s = {command.lease_timeout_s:g}."
                )
            previous_id = membership.journal.state.generation_id
            if membership.join_generation(
                EXCLUSIVE_ID, None if previous_id == EXCLUSIVE_ID else previous_id
            ):
                break
        get_generation_path(sweep_directory, previous_id).unlink(missing_ok=True)
        membership.remove_drafts()
        membership.install_results()
        membership.remove_superseded_files()
        yield membership.journal
    finally:
        membership.leave_generation("finished")


def _find_joined_command(membership: Membership, waits_for_expiry: bool) -> Joined | None:
    journal, monitor = membership.journal, membership.monitor
    journal.read_entries()
    if journal.state.generation_id == EXCLUSIVE_ID:
        return None
    if waits_for_expiry:
        command = monitor.wait_for_live_command()
    else:
        monitor.expire_old_commands(membership.heartbeat.directory)
        command = next(iter(journal.state.commands.values()), None)
    return command if command and command.generation_id != EXCLUSIVE_ID else None


@dataclass(kw_only=True)
class AdoptingScheduler(Scheduler):
    """Moves a job's published checkpoint into its directory, once nothing can refuse the job."""

    journal: Journal
    _started_names: set[str] = field(default_factory=set)

    def _acquire_job(self, job: ScheduledJob, task: Task) -> Task | None:
        if super()._acquire_job(job, task) is None:
            return None
        if task.kind != "job" or job.name in self._started_names:
            return task
        if job.refusal or self._input_monitors[job.name].find_change():
            return task
        self._started_names.add(job.name)
        sweep_directory = self.journal.sweep_directory
        collect_artifacts(sweep_directory, job.name, job.directory)
        paths = list_checkpoints(self.journal, job.name)
        if source := next((path for path in paths if can_continue_from(job, path)), None):
            self.adopt_checkpoint(job, source)
            for directory in list_epoch_directories(sweep_directory, job.name).values():
                clear_epoch_directory(directory)
        return self.create_task("job", job.directory, job)
