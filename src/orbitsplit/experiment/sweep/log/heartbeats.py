"""The workers' heartbeats. They affect only speed, and no clock is compared with another machine's.

A heartbeat is an object `heartbeats/WORKER.COUNTER`, so one listing shows which workers have advanced.
Only the planner and `status` read the contents. The intervals grow with the number of workers, which
keeps the store's load linear in that number.
"""

import contextlib
import functools
import math
import os
import socket
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.store import HEARTBEAT_PREFIX, ObjectNotFoundError, Store
from orbitsplit.experiment.store.concurrency import call_concurrently
from orbitsplit.experiment.sweep.log.entries import Joined, Left
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog

HEARTBEATS_PER_TIMEOUT = 10
BASE_INTERVAL_S, INTERVAL_PER_WORKER_S = 1.0, 0.03
SILENT_HEARTBEAT_COUNT = 4  # A worker that has missed so many gets no share of the jobs.
# A worker's counter stops if its main loop has not run for this multiple of the lease's timeout.
STALL_TIMEOUT_FACTOR = 10


class JobActivity(msgspec.Struct):
    status: dict[str, Any]  # its status.json
    task: Task | None = None  # of its running attempt
    uses_pools: bool = False
    manifest_key: str = ""  # of its last stored checkpoint


class Activity(msgspec.Struct):
    """The content of a heartbeat."""

    machine: Resources | None = None  # None until the worker can claim jobs
    is_behind: bool = False  # A checkpoint is due while the upload of the last one continues.
    pool_group: str = ""  # Only workers with the same value compute each other's rounds.
    is_reachable: bool = False  # Its pools listen on another address than the loopback one.
    jobs: dict[str, JobActivity] = {}


def compute_heartbeat_interval_s(lease_timeout_s: float, worker_count: int) -> float:
    interval_s = max(BASE_INTERVAL_S, INTERVAL_PER_WORKER_S * worker_count)
    return min(interval_s, lease_timeout_s / HEARTBEATS_PER_TIMEOUT)


class HeartbeatWriter:
    """A thread that replaces the worker's heartbeat at intervals."""

    def __init__(self, log: SweepLog, worker_id: str, lease_timeout_s: float) -> None:
        self.key = ""  # of the last heartbeat that was stored
        self.has_failed = False  # at the last attempt
        self._log, self._worker_id, self._lease_timeout_s = log, worker_id, lease_timeout_s
        self._obsolete_keys: list[str] = []
        self._is_closed = threading.Event()
        self.set_activity(Activity())
        self._write_heartbeat()
        threading.Thread(target=self._write_heartbeats, daemon=True).start()

    def set_activity(self, activity: Activity) -> None:
        """A worker that holds jobs must keep calling it, or its counter stops."""
        self._activity, self._activity_s = activity, time.monotonic()

    def get_interval_s(self) -> float:
        return compute_heartbeat_interval_s(self._lease_timeout_s, len(self._log.state.workers))

    def close(self) -> None:
        self._is_closed.set()

    def _write_heartbeats(self) -> None:
        while not self._is_closed.wait(self.get_interval_s()):
            idle_s = time.monotonic() - self._activity_s
            if self._activity.jobs and idle_s > STALL_TIMEOUT_FACTOR * self._lease_timeout_s:
                continue
            try:
                self._write_heartbeat()
            except OSError:  # The main loop reports the cause.
                self.has_failed = True
        with contextlib.suppress(OSError):  # One may have followed the worker's departure.
            self._log.store.delete_object(self.key)

    def _write_heartbeat(self) -> None:
        """The counter also grows over a restart of the worker within its process."""
        key = f"{HEARTBEAT_PREFIX}{self._worker_id}.{time.monotonic_ns():020d}"
        self._log.store.create_object(key, msgspec.msgpack.encode(self._activity))
        self._obsolete_keys += filter(None, [self.key])
        self.key, self.has_failed = key, False
        while self._obsolete_keys:
            self._log.store.delete_object(self._obsolete_keys[-1])
            self._obsolete_keys.pop()


@dataclass
class Observation:
    key: str  # of the worker's latest heartbeat
    silence_s: float = 0.0
    has_advanced: bool = False
    has_exited: bool = False  # known only of a worker in this process's PID namespace


class HeartbeatMonitor:
    """Counts the time for which each worker's counter has not changed.

    Time in which this process was paused, or could not reach the store, does not count. Nor does time
    in which the heartbeats of `writer` failed, because the other workers' may have failed too.
    """

    def __init__(self, log: SweepLog, writer: HeartbeatWriter | None = None) -> None:
        self.observations: dict[str, Observation] = {}
        self._log, self._writer = log, writer
        self._observed_s = -math.inf
        self._own_observation = Observation("")
        self._activities: dict[
            str, tuple[str, Activity]
        ] = {}  # with the key that each was read from

    def get_interval_s(self) -> float:
        """A few workers are observed more often than they write, which `status` waits for."""
        if not (workers := self._log.state.workers):
            return 0.0
        timeout_s = next(iter(workers.values())).joined.lease_timeout_s
        interval_s = compute_heartbeat_interval_s(timeout_s, len(workers))
        return min(interval_s, interval_s / 4 + INTERVAL_PER_WORKER_S * len(workers))

    def observe_workers(self) -> bool:
        """List the heartbeats if that is due, and return whether it was."""
        elapsed_s, interval_s = time.monotonic() - self._observed_s, self.get_interval_s()
        if elapsed_s < interval_s:
            return False
        elapsed_s = min(elapsed_s, 2 * interval_s + BASE_INTERVAL_S / 4)
        self._observed_s = time.monotonic()
        keys = {_get_worker_id(key): key for key in sorted(self._list_keys())}
        if self._writer:
            own = _update_observation(self._own_observation, self._writer.key, elapsed_s)
            is_late = own.silence_s > SILENT_HEARTBEAT_COUNT * self._writer.get_interval_s()
            self._own_observation = own
            elapsed_s = -math.inf if self._writer.has_failed or is_late else elapsed_s
        previous, self.observations = self.observations, {}
        for worker_id, worker in self._log.state.workers.items():
            key = keys.get(worker_id, "")
            observation = Observation(key)
            if worker_id in previous:
                observation = _update_observation(previous[worker_id], key, elapsed_s)
            observation.has_exited = _has_exited(worker.joined)
            self.observations[worker_id] = observation
        return True

    def is_silent(self, worker: Joined) -> bool:
        worker_count = len(self._log.state.workers)
        interval_s = compute_heartbeat_interval_s(worker.lease_timeout_s, worker_count)
        return self._has_been_silent(worker, SILENT_HEARTBEAT_COUNT * interval_s)

    def expire_workers(self, own_id: str = "") -> None:
        """End the leases of the other workers that have exited or timed out."""

        def list_departures(state: SweepState) -> list[Left]:
            return [
                Left(worker_id, "lost")
                for worker_id, worker in state.workers.items()
                if worker_id != own_id
                and self._has_been_silent(worker.joined, worker.joined.lease_timeout_s)
            ]

        if departures := list_departures(self._log.state):
            self._log.append_entries(list_departures)
            for departure in departures:
                self.observations.pop(departure.worker_id)
                delete_heartbeats(self._log.store, departure.worker_id)

    def wait_for_live_worker(self) -> Joined | None:
        """Return a worker whose counter advances, or None once all have left or are expired."""
        while True:
            self._log.read_entries()
            self.observe_workers()
            self.expire_workers()
            for worker_id, worker in (workers := self._log.state.workers).items():
                if self.observations.get(worker_id, Observation("")).has_advanced:
                    return worker.joined
            if not workers:
                return None
            time.sleep(self.get_interval_s())

    def read_activities(self) -> dict[str, Activity]:
        """Return the last content of each worker that is not silent, by its id."""
        worker_ids = [
            worker_id
            for worker_id, worker in self._log.state.workers.items()
            if worker_id in self.observations and not self.is_silent(worker.joined)
        ]
        previous, self._activities = self._activities, {}

        def read_activity(worker_id: str) -> None:
            key, activity = previous.get(worker_id, ("", Activity()))
            if (new_key := self.observations[worker_id].key) > key:
                # Its writer may have replaced it since the listing.
                with contextlib.suppress(ObjectNotFoundError, msgspec.DecodeError, UnicodeError):
                    content = self._log.store.read_object(new_key)
                    key, activity = new_key, msgspec.msgpack.decode(content, type=Activity)
            self._activities[worker_id] = key, activity

        call_concurrently(read_activity, worker_ids)
        return {worker_id: self._activities[worker_id][1] for worker_id in worker_ids}

    def _list_keys(self) -> list[str]:
        return self._log.store.list_keys(HEARTBEAT_PREFIX) if self._log.state.workers else []

    def _has_been_silent(self, worker: Joined, duration_s: float) -> bool:
        observation = self.observations.get(worker.worker_id, Observation(""))
        return observation.has_exited or observation.silence_s >= duration_s


def delete_heartbeats(store: Store, worker_id: str) -> None:
    for key in store.list_keys(HEARTBEAT_PREFIX):
        if _get_worker_id(key) == worker_id:
            store.delete_object(key)


def describe_worker(worker: Joined) -> str:
    return f"process {worker.pid} on {worker.host}"


@functools.cache
def read_pid_namespace() -> str:
    """Return a value that two processes share only if a process id means the same to both."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot_id}/{os.stat('/proc/self/ns/pid').st_ino}"


def _update_observation(previous: Observation, key: str, elapsed_s: float) -> Observation:
    if key > previous.key:
        return Observation(key, has_advanced=True)
    return Observation(previous.key, max(previous.silence_s + elapsed_s, 0), previous.has_advanced)


def _get_worker_id(key: str) -> str:
    return key.removeprefix(HEARTBEAT_PREFIX).partition(".")[0]


def _has_exited(worker: Joined) -> bool:
    """If another process has taken the id, the worker's leases expire by their timeout."""
    if (worker.host, worker.pid_namespace) != (socket.gethostname(), read_pid_namespace()):
        return False
    with contextlib.suppress(OSError):  # /proc may hide another user's process.
        return Path(f"/proc/{worker.pid}/stat").read_bytes().rpartition(b") ")[2][:1] == b"Z"
    try:
        os.kill(worker.pid, 0)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return False
