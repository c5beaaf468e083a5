"""What a live launcher tells readers of its output directory, also those on other machines."""

import contextlib
import math
import os
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.experiment.job.output_directory import is_locked, list_sweep_directories
from orbitsplit.records.files import write_volatile
from orbitsplit.records.layout import CACHE_DIRECTORY

HEARTBEAT_FILE = "heartbeat.json"  # in the command's cache directory
HEARTBEAT_INTERVAL_S = 2.0
# It covers NFS's attribute cache of up to 60 s, and a call to a silent Dask scheduler.
HEARTBEAT_TIMEOUT_S = 120.0


class Activity(msgspec.Struct):
    # By `get_job_name`, each running job's workers. Without any, it runs on the launcher's host.
    job_machines: dict[str, list[str]] = {}
    lost_workers: list[str] = []
    waiting_for: str | None = None
    job_statuses: dict[str, dict[str, Any]] = {}  # of the jobs that a store's workers hold


class Heartbeat(msgspec.Struct):
    host: str
    pid: int
    unix_time_s: float
    activity: Activity


class HeartbeatWriter:
    def __init__(self, cache_directory: Path, describe_activity: Callable[[], Activity]) -> None:
        self._path = cache_directory / HEARTBEAT_FILE
        self._describe_activity = describe_activity
        self._due_s = -math.inf

    def write_if_due(self) -> None:
        if time.monotonic() >= self._due_s:
            self._due_s = time.monotonic() + HEARTBEAT_INTERVAL_S
            heartbeat = Heartbeat(
                socket.gethostname(), os.getpid(), time.time(), self._describe_activity()
            )
            with contextlib.suppress(OSError):  # A job reports a full disk.
                write_volatile(self._path, msgspec.json.encode(heartbeat))


def read_heartbeat(output_directory: Path, is_lock_own: bool = False) -> Heartbeat | None:
    """Return None unless the launcher is live. Some file systems show a lock only on its own host."""
    try:
        content = (output_directory / CACHE_DIRECTORY / HEARTBEAT_FILE).read_bytes()
        heartbeat = msgspec.json.decode(content, type=Heartbeat)
    except (OSError, msgspec.DecodeError):
        return None
    is_recent = abs(time.time() - heartbeat.unix_time_s) < HEARTBEAT_TIMEOUT_S
    has_lock = not is_lock_own and is_locked(output_directory)
    is_live = has_lock or (heartbeat.host != socket.gethostname() and is_recent)
    return heartbeat if is_live else None


def find_job_heartbeat(job_directory: Path) -> Heartbeat | None:
    """Return that of the job's own launcher, or of its sweep's."""
    directories = (job_directory, *list_sweep_directories(job_directory))
    return next(filter(None, map(read_heartbeat, directories)), None)


def list_job_machines(job_directory: Path, heartbeat: Heartbeat | None) -> list[str]:
    """Return the workers or the host that hold the job, or nothing if it is not running."""
    if (
        heartbeat is None
        or (name := get_job_name(job_directory)) not in heartbeat.activity.job_machines
    ):
        return []
    return heartbeat.activity.job_machines[name] or [heartbeat.host]


def is_job_live(job_directory: Path) -> bool:
    return is_locked(job_directory) or bool(
        list_job_machines(job_directory, find_job_heartbeat(job_directory))
    )


def get_job_name(job_directory: str | Path) -> str:
    """Another machine may mount the directory under another path."""
    return Path(job_directory).resolve().name
