"""The log that orders everything the commands of a sweep do, and the state that follows from it.

An entry is a file whose name is its index. `link` creates it, which fails if the name exists, also on
NFS. So a command appends only after it has read every earlier entry, and only if the state that
they give accepts the new one. However long it pauses before that call, it cannot act on a lost lease.
"""

import contextlib
import errno
import os
import uuid
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records.files import add_path_to_errors, sync_directory
from orbitsplit.records.layout import LEASE_DIRECTORY
from orbitsplit.records.permissions import create_shared_directory

JOURNAL_DIRECTORY = f"{LEASE_DIRECTORY}/journal"
REPORT_LEASE = ""  # in place of a job's name, for results.csv and the report

Departure = Literal["finished", "interrupted", "failed", "lost"]


class _Entry(msgspec.Struct, frozen=True, omit_defaults=True, tag=str.lower, tag_field="entry"):
    command_id: str


class Joined(_Entry, frozen=True):
    """A command takes part. If there is no other, it may begin a generation, with other pins."""

    generation_id: str
    host: str
    pid: int
    core_count: float
    lease_timeout_s: float
    previous_generation_id: str | None = None  # if it begins one
    boot_id: str = ""  # of its kernel


class Left(_Entry, frozen=True):
    """A command has no leases from now on. Another command writes this for a `lost` one."""

    reason: Departure


class Claimed(_Entry, frozen=True):
    """The index of this entry is the lease's epoch."""

    job_name: str
    result_epoch: int | None  # of the job's last result, as far as the command knows


class Released(_Entry, frozen=True):
    job_name: str
    epoch: int
    failure: str = ""  # of a job that gets another attempt


class Published(_Entry, frozen=True):
    """The job has ended. If that epoch has a staged result, it replaces the job's directory."""

    job_name: str
    epoch: int
    verdict_digest: str = ""
    failure: str = ""
    has_report: bool = False  # for `REPORT_LEASE`


Entry = Joined | Left | Claimed | Released | Published


@dataclass(frozen=True)
class Lease:
    job_name: str
    command_id: str
    epoch: int


@dataclass
class SweepState:
    """The tables have commands by id, and everything else by the job's name."""

    generation_id: str = ""
    last_epoch: int = -1
    commands: dict[str, Joined] = field(default_factory=dict)
    departures: list[tuple[Joined, Left]] = field(default_factory=list)
    leases: dict[str, Lease] = field(default_factory=dict)
    failures: dict[str, list[Released]] = field(default_factory=dict)  # since the last result
    results: dict[str, Published] = field(default_factory=dict)  # the last, of any generation
    ended_names: set[str] = field(default_factory=set)  # in this generation, and not claimed since

    def is_held(self, lease: Lease) -> bool:
        return self.leases.get(lease.job_name) == lease

    def list_jobs(self, command_id: str) -> list[str]:
        leases = self.leases.values()
        names = (lease.job_name for lease in leases if lease.command_id == command_id)
        return [name for name in names if name != REPORT_LEASE]

    def accepts_entry(self, entry: Entry) -> bool:
        match entry:
            case Joined(previous_generation_id=None):
                return entry.generation_id == self.generation_id
            case Joined():
                return entry.previous_generation_id == self.generation_id and not self.commands
            case Claimed():
                result = self.results.get(entry.job_name)
                return (
                    entry.command_id in self.commands
                    and entry.job_name not in self.leases
                    and entry.result_epoch == (result.epoch if result else None)
                )
            case Released() | Published():
                return self.is_held(Lease(entry.job_name, entry.command_id, entry.epoch))
        return entry.command_id in self.commands

    def apply_entry(self, index: int, entry: Entry) -> None:
        match entry:
            case Joined():
                if entry.generation_id != self.generation_id:
                    self.generation_id, self.departures = entry.generation_id, []
                    self.failures, self.ended_names = {}, set()
                self.commands[entry.command_id] = entry
            case Left():
                self.departures.append((self.commands.pop(entry.command_id), entry))
                self.leases = {
                    name: lease
                    for name, lease in self.leases.items()
                    if lease.command_id != entry.command_id
                }
            case Claimed():
                self.leases[entry.job_name] = Lease(entry.job_name, entry.command_id, index)
                self.last_epoch = index
                self.ended_names -= {entry.job_name, REPORT_LEASE}
            case Released():
                self.leases.pop(entry.job_name, None)
                if entry.failure:
                    self.failures.setdefault(entry.job_name, []).append(entry)
            case Published():
                self.leases.pop(entry.job_name, None)
                self.failures.pop(entry.job_name, None)
                self.results[entry.job_name] = entry
                self.ended_names.add(entry.job_name)


class Journal:
    """Use it from one thread. An OSError from `append_entry` does not prove that it had no effect."""

    def __init__(self, sweep_directory: Path) -> None:
        self.sweep_directory = sweep_directory
        self._directory = sweep_directory / JOURNAL_DIRECTORY
        self._first_entry: Entry | None = None  # Its command's id is random.
        self.forget_entries()

    def forget_entries(self) -> None:
        self.state, self.entry_count = SweepState(), 0

    def create_directory(self) -> None:
        for directory in (self._directory.parent, self._directory):
            create_shared_directory(directory)
            sync_directory(directory.parent)

    def read_entries(self) -> None:
        # Opening the directory makes an NFS client forget the names that it has cached as absent.
        os.scandir(self._directory).close()
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            first_entry = msgspec.json.decode(self._get_path(0).read_bytes(), type=Entry)
            if self._first_entry not in (None, first_entry):  # Another sweep has taken the path.
                self.forget_entries()
            self._first_entry = first_entry
        while (entry := self._read_entry(self.entry_count)) is not None:
            self.state.apply_entry(self.entry_count, entry)
            self._first_entry = self._first_entry or entry
            self.entry_count += 1

    def append_entry(self, entry: Entry, expected_count: int | None = None) -> bool:
        """Return False if the state refuses `entry`, or if its index would not be `expected_count`."""
        path = self._directory / f".{uuid.uuid4().hex}.tmp"
        try:
            with add_path_to_errors(path), path.open("xb") as stream:
                stream.write(msgspec.json.encode(entry) + b"\n")
                stream.flush()
                os.fsync(stream.fileno())
            self.read_entries()
            while self.state.accepts_entry(entry) and expected_count in (None, self.entry_count):
                index = self.entry_count
                _link_entry(path, self._get_path(index))
                self.read_entries()
                if self._read_entry(index) == entry:
                    if not isinstance(entry, Claimed):  # Any later entry's sync covers its name.
                        sync_directory(self._directory)
                    return True
            return False
        finally:
            with contextlib.suppress(OSError):
                path.unlink()

    def _get_path(self, index: int) -> Path:
        return self._directory / f"{index:09d}.json"

    def _read_entry(self, index: int) -> Entry | None:
        try:
            entry: Entry = msgspec.json.decode(self._get_path(index).read_bytes(), type=Entry)
        except FileNotFoundError:
            return None
        except msgspec.DecodeError as error:
            raise InputError(
                f"{self._get_path(index)}: {error}. End the sweep's commands, and delete "
                f"{self._directory.parent}; only the checkpoints of incomplete jobs are lost."
            ) from error
        return entry


def _link_entry(source: Path, target: Path) -> None:
    try:
        os.link(source, target)
    except FileExistsError:
        pass  # NFS also reports it for a repeated request that has succeeded, so the file decides.
    except OSError as error:
        if error.errno in (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS):
            raise InputError(f"--join needs a file system with hard links: {error}") from error
        raise
