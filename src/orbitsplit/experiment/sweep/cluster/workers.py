"""The Dask workers that can take a job: those that have answered, with the launcher's own code."""

import contextlib
import logging
import math
import os
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.errors import ClusterTimeoutError, InputError, JobError
from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.attempt_store import AttemptState
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection
from orbitsplit.experiment.sweep.cluster.launcher_link import LINK_TOPIC, SessionLinks
from orbitsplit.experiment.sweep.cluster.scratch import ScratchError
from orbitsplit.experiment.sweep.heartbeat import HeartbeatWriter

STRAGGLER_TIMEOUT_S = 30.0  # for the other workers, once one has answered, if a job needs them all
POLL_INTERVAL_S = 1.0
START_POLL_INTERVAL_S = 0.05
CALL_POLL_INTERVAL_S = 0.005
LATE_TIMEOUT_S = 5.0  # without a heartbeat, after which a worker's jobs get second copies
RETURN_TIMEOUT_S = 15.0  # for the other lost workers, after the last one that has returned
MAX_CLOCK_STEP_S = 0.5  # a longer gap between two updates is the launcher's own pause
EXCLUSION_TIME_S = 60.0  # of a worker whose disk is full, which another user may then have freed
ENDED_RUNS_KEY = "orbitsplit-ended-runs"  # in the scheduler's metadata, which outlives a launcher

_logger = logging.getLogger(__name__)


class WorkerTable:
    """Use it from one thread. Others may read `machines`, which is replaced and never changed."""

    def __init__(self, client: SchedulerConnection) -> None:
        self._client = client
        self.machines: dict[str, Resources] = {}  # by worker address
        self.profiles: dict[str, tasks.MachineProfile] = {}  # likewise, with those that have left
        self._probes: dict[str, Any] = {}  # the future of each worker that has yet to answer
        self._change_times_s: dict[str, float] = {}  # of its last probe or departure, by `_clock_s`
        self._exclusions: dict[str, str] = {}  # why each of these workers gets no job
        self._retry_times_s: dict[str, float] = {}  # at which each of them is probed again
        self.session_id = uuid.uuid4().hex
        self._sessions: dict[str | None, Any] = {}  # the future of `serve_session`, by its worker
        self._heard_s: dict[str, float] = {}  # by `_clock_s`
        self._polled_s = self._clock_s = 0.0
        self._answered_s = math.inf  # when the first worker did
        self._returned_s = -math.inf  # when a worker last answered from a machine that was known
        self._updated_s = time.monotonic()
        self._client_id = client.get_client_id()
        self._started_calls: list[Any] = []  # the futures of `start_call`
        self.heartbeat: HeartbeatWriter | None = None  # the launcher's own, for `status`
        self.timeout_s = math.inf  # of a wait for the first worker
        self.listed_attempts: deque[tuple[str, AttemptState]] = deque()  # by workers that joined
        self._call_lock = threading.Lock()
        self._warned_s: float | None = None  # the start of the last wait that was reported
        self._disconnected_s: float | None = None  # since when, until the workers are listed again
        self.links = SessionLinks(self.session_id, client.tls)
        self.subscribe_topic(LINK_TOPIC, self.links.receive_address)
        self.subscribe_topic(tasks.HEARTBEAT_TOPIC, self._receive_heartbeat)

    def subscribe_topic(self, topic: str, handler: Callable[[Any], None]) -> None:
        self._client.subscribe_topic(topic, handler)

    def update_workers(self, interval_s: float = POLL_INTERVAL_S) -> None:
        """Record which workers joined, replied or left, at most once in `interval_s`. No worker can block it."""
        now_s = time.monotonic()
        self._clock_s += min(now_s - self._updated_s, MAX_CLOCK_STEP_S)
        self._updated_s = now_s
        if now_s - self._polled_s < interval_s:
            return
        self._polled_s = now_s
        client_id = self._client.get_client_id()
        if client_id != self._client_id or not self._client.is_connected():
            # The scheduler has cancelled every task. Each worker is probed again, for its attempts.
            self.machines, self._probes, self._sessions, self._heard_s = {}, {}, {}, {}
            self._client_id, self._answered_s = client_id, math.inf
            self._disconnected_s = self._disconnected_s or now_s
            self._warn_of_wait(self._disconnected_s)
        with contextlib.suppress(OSError):  # The workers' silence shows if the failure lasts.
            self._client.check_scheduler_version()
            self._update_table(self._client.list_workers(), now_s)
            self._disconnected_s = None

    def _update_table(self, workers: list[str], now_s: float) -> None:
        for worker in [name for name in self._exclusions if now_s >= self._retry_times_s[name]]:
            del self._exclusions[worker]
        for worker in workers:
            self._exclude_if_failed(worker, self._probes.get(worker) or self._sessions.get(worker))
        workers = [worker for worker in workers if worker not in self._exclusions]
        machines, probes = {}, {}
        for worker in workers:
            probe = self._probes.get(worker)
            if worker in self.machines:
                machines[worker] = self.machines[worker]
            elif probe is None or probe.status in ("cancelled", "lost"):
                probes[worker] = self._submit_probe(worker)
                self._change_times_s[worker] = self._clock_s
            elif not probe.done() or _get_scratch_error(probe):  # The next update excludes it.
                probes[worker] = probe
            elif profile := _read_probe(self._client, worker, probe):
                if profile.former_entries and worker not in self.profiles:
                    _report_former_entries(worker, profile)
                if any(known.location == profile.location for known in self.profiles.values()):
                    self._returned_s = now_s
                machines[worker], self.profiles[worker] = profile.size, profile
                self.listed_attempts.extend((worker, state) for state in profile.attempts)
                self._answered_s = min(self._answered_s, now_s)
        self._change_times_s |= dict.fromkeys(self.machines.keys() - machines.keys(), self._clock_s)
        self.machines, self._probes = machines, probes
        for worker in filter(None, self._sessions.keys() - workers):
            self._sessions.pop(worker).release()
            self._heard_s.pop(worker, None)
            self.links.close_link(worker)
        for worker in filter(None, list(self._sessions)):
            self.open_session(worker)  # again, if it has failed

    def measure_silence_s(self, worker: str) -> float:
        """Return the time since the last heartbeat of the session on `worker`, if it has one."""
        return self._clock_s - self._heard_s.get(worker, self._clock_s)

    def is_late(self, worker: str) -> bool:
        return self.measure_silence_s(worker) > LATE_TIMEOUT_S

    def may_return(self, worker: str) -> bool:
        """Return whether only the launcher's own loss of the scheduler may hide `worker`."""
        if (disconnected_s := self._disconnected_s) is None:
            return worker in self._probes
        return time.monotonic() - disconnected_s < self.timeout_s

    def is_available(self, worker: str) -> bool:
        """Return whether `worker` has answered through the current connection to the scheduler."""
        return self._client_id == self._client.get_live_id() and worker in self.machines

    def is_timely(self, worker: str) -> bool:
        return worker in self.machines and not self.is_late(worker)

    def list_timely_workers(self) -> list[str]:
        return [worker for worker in self.machines if not self.is_late(worker)]

    def list_starting_workers(self) -> set[str]:
        """Return those that have just joined and have yet to answer, or just left and may restart."""
        start_s = self._clock_s - RETURN_TIMEOUT_S
        recent = {worker for worker, time_s in self._change_times_s.items() if time_s > start_s}
        return recent - self.machines.keys() - self._exclusions.keys()

    def has_disk_space(self, worker: str, jobs: Iterable[Task]) -> bool:
        """Return whether the peaks of `jobs` fit at once in what was free when `worker` joined."""
        byte_count = sum(job.disk_size.worker_byte_count for job in jobs)
        return not 0 < self.profiles[worker].free_disk_byte_count < byte_count

    def find_current_address(self, worker: str) -> str | None:
        """Return that of a timely worker with the files of `worker`, which may have restarted."""
        location, timely = self.profiles[worker].location, self.list_timely_workers()
        successors = (name for name in timely if self.profiles[name].location == location)
        return worker if worker in timely else next(successors, None)

    def list_lost_workers(self) -> list[str]:
        """Return the last address of each machine that has left or is silent, and has not returned."""
        last_workers = {profile.location: worker for worker, profile in self.profiles.items()}
        absent = (last_workers[location] for location in self._list_absent_locations())
        return sorted({*absent, *filter(self.is_late, self.machines)})

    def expects_workers(self) -> bool:
        """Return whether lost workers are returning, as after a partition, and some are still absent."""
        is_recent = time.monotonic() < self._returned_s + RETURN_TIMEOUT_S
        return is_recent and bool(self._list_absent_locations())

    def _list_absent_locations(self) -> set[tuple[str, bytes]]:
        live_locations = {self.profiles[worker].location for worker in self.list_timely_workers()}
        return {profile.location for profile in self.profiles.values()} - live_locations

    def open_session(self, worker: str | None) -> None:
        """It keeps an adaptive cluster from retiring `worker`. With None, it keeps or starts one."""
        session = self._sessions.get(worker)
        if session is None or (session.done() and not _get_scratch_error(session)):
            with contextlib.suppress(OSError):  # The calls that need the session fail too.
                self._sessions[worker] = self._client.submit(
                    tasks.serve_session,
                    self.session_id if worker else "",
                    self.links.credentials.secret,
                    workers=[worker] if worker else None,
                )
            if worker:
                self._heard_s[worker] = self._clock_s

    def start_call(self, worker: str, function: Callable[..., object], *arguments: object) -> None:
        """Start a clean-up that may fail, because a later command repeats it. Any thread may call it."""
        with contextlib.suppress(OSError):
            future = self._client.submit(function, *arguments, workers=[worker])
            with self._call_lock:
                self._started_calls = [
                    call for call in self._started_calls if call.status in ("pending", "error")
                ]
                self._started_calls.append(future)

    def finish_calls(self) -> None:
        if self._client.is_connected():
            _wait_for_futures(self._client, self._started_calls)

    def release_run(self, run_id: str) -> None:
        """Have every worker delete a spanning job's files: now, or when a later command finds it."""
        self._client.set_metadata([ENDED_RUNS_KEY, run_id], True)
        self.update_workers(0)
        # `fire_and_forget` never releases a task that ended first, whose worker then cannot retire.
        _wait_for_futures(
            self._client, [self._submit_probe(worker) for worker in self.list_timely_workers()]
        )

    def wait_for_workers(self, straggler_timeout_s: float = LATE_TIMEOUT_S) -> list[str]:
        """Wait for one worker, and for the others until `straggler_timeout_s` after the first ever."""
        started_s = self._disconnected_s or time.monotonic()
        deadline_s = started_s + self.timeout_s
        self.update_workers(0)
        while not (workers := self.list_timely_workers()) or self._probes or self.expects_workers():
            if not self.expects_workers() and time.monotonic() > (
                self._answered_s + straggler_timeout_s if workers else deadline_s
            ):
                break
            has_other_worker = self._probes or self.profiles.keys() - self._exclusions.keys()
            if self._exclusions and not has_other_worker:  # One that has left may return.
                raise JobError("; ".join(self._exclusions.values()))
            if not (workers or self._probes):
                self.open_session(None)
                self._warn_of_wait(self._disconnected_s or started_s)
            self.write_heartbeat()
            time.sleep(START_POLL_INTERVAL_S if self._probes or workers else POLL_INTERVAL_S)
            self.update_workers(0)
        if not workers:
            raise ClusterTimeoutError(
                f"waited for {self.describe_absence()} for runtime.cluster_timeout_s = "
                f"{self.timeout_s:g} s. Repeat the command when the cluster is back."
            )
        return workers

    def write_heartbeat(self) -> None:
        if self.heartbeat:
            self.heartbeat.write_if_due()

    def describe_absence(self) -> str:
        return "a Dask worker" if self._client.is_connected() else "the Dask scheduler"

    def _warn_of_wait(self, started_s: float) -> None:
        if started_s != self._warned_s and time.monotonic() - started_s > LATE_TIMEOUT_S:
            self._warned_s = started_s
            _logger.warning(
                "waiting for %s, for up to runtime.cluster_timeout_s = %g s",
                self.describe_absence(),
                self.timeout_s,
            )

    def _exclude_if_failed(self, worker: str, future: Any) -> None:
        if future is not None and (error := _get_scratch_error(future)):
            self._exclusions[worker] = f"worker {worker} cannot store a job's files: {error}"
            if worker not in self._retry_times_s:
                _logger.warning("%s; it is left out", self._exclusions[worker])
            self._retry_times_s[worker] = time.monotonic() + EXCLUSION_TIME_S

    def _submit_probe(self, worker: str) -> Any:
        run_ids = list(self._client.get_metadata([ENDED_RUNS_KEY], {}))
        return self._client.submit(tasks.prepare_worker, run_ids, workers=[worker])

    def _receive_heartbeat(self, event: tuple[float, str]) -> None:
        if event[1] in self._heard_s:
            self._heard_s[event[1]] = self._clock_s


def _report_former_entries(worker: str, profile: tasks.MachineProfile) -> None:
    _logger.warning(
        "worker %s keeps an earlier release's files in %s, which are neither used nor deleted: %s. "
        "Collect them with that release, or delete them.",
        *(worker, os.fsdecode(profile.location[1]), ", ".join(profile.former_entries)),
    )


def _wait_for_futures(client: SchedulerConnection, futures: list[Any]) -> None:
    """Raise an error that is caused neither by a worker's loss nor by its files.

    A former connection's futures are cancelled, and any call on their closed client would fail.
    """
    deadline_s = time.monotonic() + LATE_TIMEOUT_S
    for future in futures:
        while not future.done() and time.monotonic() < deadline_s:
            time.sleep(CALL_POLL_INTERVAL_S)
        if future.status == "error":
            with contextlib.suppress(InputError, JobError, *tasks.WORKER_LOSS_ERRORS):
                client.fetch_result(future, "")


def _get_scratch_error(future: Any) -> ScratchError | None:
    error = future.exception() if future.status == "error" else None
    return error if isinstance(error, ScratchError) else None


def _read_probe(
    client: SchedulerConnection, worker: str, probe: Any
) -> tasks.MachineProfile | None:
    """Return None if `worker` was lost meanwhile."""
    try:
        source_digest, encoded_profile = client.fetch_result(probe, worker, STRAGGLER_TIMEOUT_S)
    except tasks.WORKER_LOSS_ERRORS:
        return None
    except Exception as error:
        raise JobError(f"worker {worker} cannot run orbitsplit: {error!r}") from error
    if source_digest != SOURCE_DIGEST:
        raise JobError(
            f"worker {worker} runs another version of orbitsplit than the launcher: "
            "install the same one, and restart the worker"
        )
    return msgspec.msgpack.decode(encoded_profile, type=tasks.MachineProfile)
