"""The heartbeats of a sweep's commands. No clock is compared with that of another machine."""

import contextlib
import functools
import itertools
import math
import os
import shutil
import socket
import threading
import time
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.experiment.job.output_directory import is_locked, lock_directory
from orbitsplit.experiment.sweep.joining.journal import Joined, Journal, Left
from orbitsplit.experiment.sweep.joining.progress import ProgressCopier
from orbitsplit.records.files import write_volatile
from orbitsplit.records.layout import LEASE_DIRECTORY
from orbitsplit.records.permissions import create_shared_directory

COMMAND_DIRECTORY = f"{LEASE_DIRECTORY}/commands"
COUNTER_FILE = "heartbeat"
ACTIVITY_FILE = "activity.json"
MAX_HEARTBEAT_INTERVAL_S = 1.0
PROGRESS_INTERVAL_S = 2.0
HEARTBEATS_PER_TIMEOUT = 10
SILENT_HEARTBEAT_COUNT = 4  # A command that has missed so many gets no share of the jobs.
# A multiple of the lease's timeout. The fetch of a large job blocks the loop too.
STALL_TIMEOUT_FACTOR = 10
READ_INTERVAL_S = 0.02  # for each command that is watched, which bounds the load on a file server


class Activity(msgspec.Struct):
    has_room: bool = True  # for another job
    is_starting: bool = True
    jobs: dict[str, dict[str, Any]] = {}  # the status.json of each job that it holds


def get_command_directory(sweep_directory: Path, command_id: str) -> Path:
    return sweep_directory / COMMAND_DIRECTORY / command_id


def get_heartbeat_interval_s(lease_timeout_s: float) -> float:
    return min(MAX_HEARTBEAT_INTERVAL_S, lease_timeout_s / HEARTBEATS_PER_TIMEOUT)


def read_activity(sweep_directory: Path, command_id: str) -> Activity:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        path = get_command_directory(sweep_directory, command_id) / ACTIVITY_FILE
        return msgspec.json.decode(path.read_bytes(), type=Activity)
    return Activity()


class Heartbeat:
    """A command's directory, in which a thread increments a counter and publishes `activity`."""

    def __init__(self, sweep_directory: Path, lease_timeout_s: float) -> None:
        self.command_id = uuid.uuid4().hex[:16]
        self.directory = get_command_directory(sweep_directory, self.command_id)
        self.set_activity(Activity())
        self.job_directories: dict[str, Path] = {}  # of its local jobs, whose progress it copies
        self._stall_timeout_s = STALL_TIMEOUT_FACTOR * lease_timeout_s
        self._interval_s = get_heartbeat_interval_s(lease_timeout_s)
        self._is_closed = threading.Event()
        self._lock = contextlib.ExitStack()
        create_shared_directory(self.directory.parent)
        create_shared_directory(self.directory)
        try:
            self._lock.enter_context(lock_directory(self.directory))
            self._write_counter(0, "wb")
        except BaseException:
            self.close()
            raise
        threading.Thread(target=self._write_heartbeats, daemon=True).start()
        with contextlib.suppress(RuntimeError):  # The process limit allows no further thread.
            threading.Thread(target=self._copy_progress, daemon=True).start()

    def set_activity(self, activity: Activity) -> None:
        """A command that holds jobs must keep calling it, or its counter stops."""
        self.activity, self._activity_s = activity, time.monotonic()

    def close(self) -> None:
        self._is_closed.set()
        self._lock.close()
        shutil.rmtree(self.directory, ignore_errors=True)

    def _write_heartbeats(self) -> None:
        published = None
        for counter in itertools.count(1):
            with contextlib.suppress(OSError):  # The command's loop reports the cause.
                if not self._is_stalled():
                    self._write_counter(counter, "r+b")
                if (activity := self.activity) != published:
                    write_volatile(self.directory / ACTIVITY_FILE, msgspec.json.encode(activity))
                    published = activity
            if self._is_closed.wait(self._interval_s):
                return

    def _copy_progress(self) -> None:
        """It has its own thread, so that a long file delays no heartbeat."""
        copier = ProgressCopier(self.directory)
        while not self._is_closed.wait(PROGRESS_INTERVAL_S):
            copier.copy_progress(self.job_directories)

    def _is_stalled(self) -> bool:
        idle_s = time.monotonic() - self._activity_s
        return bool(self.activity.jobs) and idle_s > self._stall_timeout_s

    def _write_counter(self, counter: int, mode: str) -> None:
        """A write in place succeeds on most full disks. NFS sends it when the file is closed."""
        with (self.directory / COUNTER_FILE).open(mode) as stream:
            stream.write(b"%020d\n" % counter)


@dataclass
class Observation:
    counter: bytes
    silence_s: float = 0.0
    has_advanced: bool = False
    has_exited: bool = False  # known only of a command on this host


class CommandMonitor:
    """Counts the time for which it has seen a command's counter unchanged.

    Time in which this process was paused, or could not read the directory, does not count.
    """

    def __init__(self, journal: Journal) -> None:
        self._journal = journal
        self._observed_s = 0.0
        self.observations: dict[str, Observation] = {}

    def get_interval_s(self) -> float:
        commands = self._journal.state.commands.values()
        timeouts_s = [command.lease_timeout_s for command in commands] or [0.0]
        return max(get_heartbeat_interval_s(min(timeouts_s)) / 4, READ_INTERVAL_S * len(commands))

    def observe_commands(self) -> bool:
        """Return whether it was time to read the counters."""
        elapsed_s, interval_s = time.monotonic() - self._observed_s, self.get_interval_s()
        if elapsed_s < interval_s:
            return False
        elapsed_s = min(elapsed_s, 2 * interval_s + MAX_HEARTBEAT_INTERVAL_S / 4)
        self._observed_s = time.monotonic()
        self.observations = {
            command_id: self._observe_command(command, elapsed_s)
            for command_id, command in self._journal.state.commands.items()
        }
        return True

    def is_silent(self, command: Joined) -> bool:
        interval_s = max(get_heartbeat_interval_s(command.lease_timeout_s), self.get_interval_s())
        return self._has_been_silent(command, SILENT_HEARTBEAT_COUNT * interval_s)

    def expire_commands(self, own_id: str = "") -> None:
        """End the leases of the other commands that have exited or timed out."""
        for command in list(self._journal.state.commands.values()):
            is_other = command.command_id != own_id
            if is_other and self._has_been_silent(command, command.lease_timeout_s):
                self._journal.append_entry(Left(command.command_id, "lost"))
                shutil.rmtree(self._get_directory(command), ignore_errors=True)

    def expire_old_commands(self, own_directory: Path) -> None:
        """Like `expire_commands`, without a wait. The file server's clock gives the counters' ages."""
        now_s = (own_directory / COUNTER_FILE).stat().st_mtime
        self.observe_commands()
        for command_id, observation in self.observations.items():
            with contextlib.suppress(KeyError, FileNotFoundError):
                directory = self._get_directory(self._journal.state.commands[command_id])
                observation.silence_s = math.inf
                with (directory / COUNTER_FILE).open(
                    "rb"
                ) as stream:  # NFS then reads the time anew.
                    observation.silence_s = now_s - os.fstat(stream.fileno()).st_mtime
        self.expire_commands()

    def wait_for_live_command(self) -> Joined | None:
        """Return a command whose counter advances, or None once all have left or are expired."""
        while True:
            self._journal.read_entries()
            self.observe_commands()
            self.expire_commands()
            for command_id, command in (commands := self._journal.state.commands).items():
                if command_id in self.observations and self.observations[command_id].has_advanced:
                    return command
            if not commands:
                return None
            time.sleep(self.get_interval_s())

    def _has_been_silent(self, command: Joined, duration_s: float) -> bool:
        observation = self.observations.get(command.command_id, Observation(b""))
        return observation.has_exited or observation.silence_s >= duration_s

    def _get_directory(self, command: Joined) -> Path:
        return get_command_directory(self._journal.sweep_directory, command.command_id)

    def _observe_command(self, command: Joined, elapsed_s: float) -> Observation:
        directory, counter = self._get_directory(command), b""
        with contextlib.suppress(FileNotFoundError):
            counter = (directory / COUNTER_FILE).read_bytes()
        # Another process may have the id, and a command in a container has one that is unused here.
        is_local = (command.host, command.boot_id) == (socket.gethostname(), read_boot_id())
        has_exited = is_local and not is_locked(directory)
        if (previous := self.observations.get(command.command_id)) is None:
            return Observation(counter, has_exited=has_exited)
        if counter and counter != previous.counter:
            return Observation(counter, has_advanced=True)
        return Observation(
            counter, previous.silence_s + elapsed_s, previous.has_advanced, has_exited
        )


def describe_command(command: Joined) -> str:
    return f"process {command.pid} on {command.host}"


@functools.cache
def read_boot_id() -> str:
    """Two machines can have one name."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
