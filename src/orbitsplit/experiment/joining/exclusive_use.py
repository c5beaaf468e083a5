"""Lets a sweep without `--join` continue in a directory that joined commands have used."""

import uuid
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.joining.checkpoints import can_continue_from, list_checkpoints
from orbitsplit.experiment.joining.commands import CommandMonitor, describe_command
from orbitsplit.experiment.joining.generation import get_generation_path
from orbitsplit.experiment.joining.journal import Joined, Journal, Left
from orbitsplit.experiment.joining.results import (
    clear_epoch_directory,
    install_result,
    list_epoch_directories,
    remove_superseded_files,
)
from orbitsplit.experiment.scheduler import Scheduler


def end_generation(sweep_directory: Path) -> None:
    """Raise InputError if a joined command is live. Some file systems do not show its lock here.

    Otherwise, no command of the last generation can write afterwards.
    """
    journal = Journal(sweep_directory)
    journal.create_directory()
    own_id = uuid.uuid4().hex
    while True:
        if command := CommandMonitor(journal).wait_for_live_command():
            raise InputError(
                f"{sweep_directory} is in use by {describe_command(command)}; add --join to take part"
            )
        previous_id = journal.state.generation_id
        if not get_generation_path(sweep_directory, previous_id).exists():
            break
        if journal.append_entry(Joined(own_id, own_id, "", 0, 1, 0, previous_id)):
            journal.append_entry(Left(own_id, "finished"))
            get_generation_path(sweep_directory, previous_id).unlink(missing_ok=True)
            break
    for result in journal.state.results.values():
        install_result(sweep_directory, result)
        remove_superseded_files(sweep_directory, result)


def adopt_checkpoints(sweep_directory: Path, scheduler: Scheduler) -> None:
    """Move each job's published checkpoint into its directory."""
    journal = Journal(sweep_directory)
    journal.read_entries()
    for job in scheduler.jobs:
        paths = list_checkpoints(journal, job.name) if job.state == "pending" else []
        if source := next((path for path in paths if can_continue_from(job, path)), None):
            job.directory.mkdir(parents=True, exist_ok=True)
            scheduler.adopt_checkpoint(job, source)
            for directory in list_epoch_directories(sweep_directory, job.name).values():
                clear_epoch_directory(directory)
