"""One command's part in a generation: its heartbeat, its view of the others, and its entries."""

import contextlib
import logging
import os
import shutil
import socket
from collections.abc import Container, Iterable, Iterator
from pathlib import Path

from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.sweep.joining.commands import (
    COMMAND_DIRECTORY,
    Activity,
    CommandMonitor,
    Heartbeat,
    read_activity,
    read_boot_id,
)
from orbitsplit.experiment.sweep.joining.journal import (
    Claimed,
    Departure,
    Joined,
    Journal,
    Lease,
    Left,
    Published,
)
from orbitsplit.experiment.sweep.joining.replacement import finish_replacements, rename_once
from orbitsplit.experiment.sweep.joining.results import install_result, remove_superseded_files
from orbitsplit.experiment.sweep.joining.shares import Load
from orbitsplit.records.files import move_entry, sync_directory, write_atomically
from orbitsplit.records.layout import JOB_DIRECTORY
from orbitsplit.records.permissions import create_shared_directory

_logger = logging.getLogger(__name__)

DRAFT_NAME, TRASH_NAME = "drafts", "trash"  # in a command's directory


class RejoinError(Exception):
    """Other commands have outdated what this one read at its start, so it starts again."""


class Membership:
    def __init__(self, sweep_directory: Path, core_count: float, lease_timeout_s: float) -> None:
        self.journal = Journal(sweep_directory)
        self.monitor = CommandMonitor(self.journal)
        self.activities: dict[str, Activity] = {}  # of the other commands that are not silent
        self.lease_timeout_s = lease_timeout_s
        self._core_count = core_count
        self._directory = sweep_directory
        self._generation_id = ""
        self._installed_results: dict[str, Published] = {}
        self.journal.create_directory()
        finish_replacements(sweep_directory)
        self.heartbeat = Heartbeat(sweep_directory, lease_timeout_s)

    @property
    def command_id(self) -> str:
        return self.heartbeat.command_id

    def join_generation(self, generation_id: str, previous_id: str | None = None) -> bool:
        """With `previous_id`, begin it in place of that one. Return False if the journal refuses."""
        self._generation_id = generation_id
        return self.journal.append_entry(
            Joined(
                self.command_id,
                generation_id,
                socket.gethostname(),
                os.getpid(),
                self._core_count,
                self.lease_timeout_s,
                previous_id,
                read_boot_id(),
            )
        )

    def leave_generation(self, reason: Departure) -> None:
        with contextlib.suppress(OSError):  # Its leases then expire.
            self.journal.append_entry(Left(self.command_id, reason))
        self.heartbeat.close()

    def update_state(self) -> None:
        """Read the journal and the heartbeats. Join again if the others have expired this command."""
        self.journal.read_entries()
        if self.monitor.observe_commands():
            self.monitor.expire_commands(self.command_id)
            self.activities = {
                command_id: read_activity(self._directory, command_id)
                for command_id, command in self.journal.state.commands.items()
                if command_id != self.command_id and not self.monitor.is_silent(command)
            }
        own = self.monitor.observations.get(self.command_id)
        if self.command_id not in self.journal.state.commands or (own and not own.counter):
            self._join_again()
        self.install_results()

    def install_results(self) -> None:
        for name, result in self.journal.state.results.items():
            if self._installed_results.get(name) != result:
                install_result(self._directory, result)
                self._installed_results[name] = result

    @contextlib.contextmanager
    def read_without_leases(self) -> Iterator[None]:
        """Turn a refusal into RejoinError if the body may have read a job while it was replaced."""
        self.install_results()
        results, job_directory = dict(self.journal.state.results), self._directory / JOB_DIRECTORY
        names = os.listdir(job_directory) if job_directory.is_dir() else []
        try:
            yield
        except (InputError, JobError) as error:
            self.journal.read_entries()
            if any(self.journal.state.results.get(name) != results.get(name) for name in names):
                raise RejoinError from error
            raise

    def remove_superseded_files(self) -> None:
        """A command may have been killed between a publication and that deletion."""
        for result in self._installed_results.values():
            remove_superseded_files(self._directory, result)

    def claim_lease(self, name: str, expected_count: int | None = None) -> Lease | None:
        """It fails if the job has a result that this command has yet to install."""
        result = self._installed_results.get(name)
        entry = Claimed(self.command_id, name, result.epoch if result else None)
        is_claimed = self.journal.append_entry(entry, expected_count)
        lease = self.journal.state.leases.get(name)
        return lease if is_claimed and lease and lease.command_id == self.command_id else None

    def measure_loads(self, counts_starting: bool) -> tuple[Load, list[Load]]:
        """Return this command's, and the others'. One that is still checking the jobs may have room."""
        state = self.journal.state

        def has_room(command: Joined) -> bool:
            activity = self.activities.get(command.command_id, Activity())
            is_counted = counts_starting or not activity.is_starting
            return activity.has_room and is_counted and not self.monitor.is_silent(command)

        others = [
            Load(command.core_count, len(state.list_jobs(command_id)), has_room(command))
            for command_id, command in state.commands.items()
            if command_id != self.command_id
        ]
        return Load(self._core_count, len(state.list_jobs(self.command_id))), others

    def has_failed(self, job_name: str) -> bool:
        failures = self.journal.state.failures.get(job_name, ())
        return any(failure.command_id == self.command_id for failure in failures)

    def has_untried_command(self, job_name: str) -> bool:
        """Return whether another command, even a silent one that has not expired, has yet to try the job."""
        state = self.journal.state
        tried_ids = {failure.command_id for failure in state.failures.get(job_name, ())}
        return bool(state.commands.keys() - tried_ids - {self.command_id})

    def is_failure_final(self, job_name: str) -> bool:
        """The first never is. A machine can break at any time, so its earlier results prove nothing."""
        return job_name in self.journal.state.failures and not self.has_untried_command(job_name)

    def get_draft_directory(self) -> Path:
        """Its files have the paths that they will have in the sweep."""
        return self.heartbeat.directory / DRAFT_NAME

    def publish_file(self, name: str, content: bytes, sync: bool = True) -> bool:
        """Replace a file of the sweep, unless the journal has grown since `content` was derived."""
        create_shared_directory(directory := self.get_draft_directory())
        write_atomically(directory / name, content, sync)
        if (is_published := self.publish_drafts([name])) and sync:
            sync_directory(self._directory)
        return is_published

    def publish_drafts(self, names: Iterable[str]) -> bool:
        """Move them into the sweep, unless the journal has grown since this command last read it.

        A command that pauses after that check has its drafts deleted by `remove_drafts`.
        """
        entry_count, directory = self.journal.entry_count, self.get_draft_directory()
        self.journal.read_entries()
        if self.journal.entry_count != entry_count:
            return False
        try:
            for name in names:
                move_entry(directory / name, self._directory / name)
        except FileNotFoundError:
            return False
        return True

    def remove_files(self, names: Iterable[str]) -> None:
        """Delete files of the sweep, unless this command's directory has been deleted with its leases."""
        trash_path = self.heartbeat.directory / TRASH_NAME
        for name in names:
            rename_once(self._directory / name, trash_path)
        trash_path.unlink(missing_ok=True)

    def remove_drafts(self, kept_ids: Container[str] = ()) -> None:
        """Delete those of all commands except `kept_ids`."""
        for directory in (self._directory / COMMAND_DIRECTORY).iterdir():
            if directory.name not in kept_ids:
                shutil.rmtree(directory / DRAFT_NAME, ignore_errors=True)

    def _join_again(self) -> None:
        """Under a new id. The journal is read again, because the user may have replaced it."""
        former = self.heartbeat
        self.heartbeat = Heartbeat(self._directory, self.lease_timeout_s)
        self.heartbeat.set_activity(former.activity)
        former.close()
        self.journal.forget_entries()
        if not self.join_generation(self._generation_id):
            raise RejoinError
        _logger.warning(
            "This command was silent for runtime.lease_timeout_s = %g, and lost its leases. "
            "It continues the jobs that no other has taken.",
            self.lease_timeout_s,
        )
