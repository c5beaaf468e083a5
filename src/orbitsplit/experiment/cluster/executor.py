"""Runs jobs on a Dask cluster: a sweep's side by side, or one job across all machines.

Checks, verification of a spanning job and reports run on the launcher's machine.
"""

import os
import tempfile
import threading
import uuid
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import distributed
import msgspec

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.agent_pool import AgentGroup
from orbitsplit.backends.cluster.archive import Archive, unpack_files
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.capacity import can_fit, estimate_resources
from orbitsplit.experiment.cluster import tasks
from orbitsplit.experiment.cluster.inputs import relocate_inputs
from orbitsplit.experiment.cluster.workers import WorkerTable
from orbitsplit.experiment.executor import Task, TaskResult
from orbitsplit.experiment.inputs import FileStamp
from orbitsplit.experiment.local_executor import LocalExecutor
from orbitsplit.records.files import sync_directory, sync_tree, write_atomically
from orbitsplit.records.layout import CLUSTER_ID_FILE, SCENARIO_FILE, SUMMARY_FILE
from orbitsplit.scenario import load_scenario

TRANSFER_TIMEOUT_S = 600.0
MIN_SILENCE_TIMEOUT_S = 5 * tasks.PROGRESS_INTERVAL_S
RESULT_POLL_INTERVAL_S = 0.05
MAX_TRANSFER_THREAD_COUNT = 1024


@dataclass
class _Attempt:
    task: Task
    worker: str
    attempt_id: str = field(default_factory=lambda: uuid.uuid4().hex)
    is_computed: bool = False  # only its verification and transfer are left
    unwritten_files: dict[str, bytes] = field(default_factory=dict)
    silent_s: float = 0.0  # since its last progress, without the launcher's own pauses

    def is_silent(self) -> bool:
        return self.silent_s > max(self.task.hang_timeout_s, MIN_SILENCE_TIMEOUT_S)


class ClusterExecutor:
    def __init__(self, address: str, spans_machines: bool, verify: bool) -> None:
        try:  # The client takes its TLS settings from Dask's configuration.
            self._client = distributed.Client(address, set_as_default=False, direct_to_workers=True)
        except (OSError, ValueError, TypeError, RuntimeError) as error:
            raise InputError(
                f"--cluster {address}: cannot connect to a Dask scheduler: {error}"
            ) from error
        self._spans_machines = spans_machines
        self._verify = verify
        self._session_id = uuid.uuid4().hex
        self._local = LocalExecutor()
        self._local_tasks: dict[Task, Task] = {}  # as started, to as requested
        self._pool = ThreadPoolExecutor(MAX_TRANSFER_THREAD_COUNT)
        self._attempts: dict[str, _Attempt] = {}
        self._futures: dict[str, Future[TaskResult]] = {}
        self._workers = WorkerTable(self._client)
        self._scattered: dict[tuple[str, FileStamp], Any] = {}
        self._scatter_locks: dict[str, threading.Lock] = {}
        self._unpack_lock = threading.Lock()  # threads that compete for the GIL are slower
        self._is_closed = threading.Event()
        self._client.subscribe_topic(tasks.PROGRESS_TOPIC, self._receive_progress)

    def has_capacity(self, task: Task) -> bool:
        if task.kind != "job" or self._spans_machines:
            return self._local.has_capacity(task)
        if not self._attempts and not self._workers.machines:
            self._workers.wait_for_workers()
        return self._choose_worker(task) is not None

    def start_task(self, task: Task) -> None:
        if task.kind == "job" and not self._spans_machines:
            attempt = _Attempt(
                task, self._choose_worker(task) or self._workers.wait_for_workers()[0]
            )
            self._attempts[attempt.attempt_id] = attempt
            self._futures[attempt.attempt_id] = self._pool.submit(self._run_remotely, attempt)
            return
        started = self._start_agents(task) if task.kind == "job" else task
        self._local_tasks[started] = task
        self._local.start_task(started)

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        results = [
            msgspec.structs.replace(result, task=self._local_tasks.pop(result.task))
            for result in self._local.wait_for_results(timeout_s)
        ]
        if self._attempts:
            self._workers.update_workers()
        for attempt_id, future in list(self._futures.items()):
            if future.done():
                del self._futures[attempt_id]
                if (attempt := self._attempts.pop(attempt_id)).is_silent():
                    self._workers.suspend_worker(attempt.worker)
                results.append(future.result())
        return results

    def close(self) -> None:
        self._is_closed.set()
        self._local.close()
        self._client.close()
        self._pool.shutdown()

    def _choose_worker(self, task: Task) -> str | None:
        """Return the least busy worker that has room for `task`.

        The last jobs wait for the first machines that become free, instead of sharing busy ones.
        """
        tasks: dict[str, list[Task]] = {worker: [] for worker in self._workers.machines}
        for attempt in self._attempts.values():
            if attempt.worker in tasks and not attempt.is_computed:
                tasks[attempt.worker].append(attempt.task)
        options = []
        for worker, machine in self._workers.machines.items():
            demands = [estimate_resources(other, machine) for other in (task, *tasks[worker])]
            is_busy = sum(demand.core_count for demand in demands[1:]) > machine.core_count / 2
            if is_busy and task.pending_count < len(self._workers.machines):
                continue
            if not tasks[worker] or can_fit(demands, machine):
                options.append((len(tasks[worker]), worker))
        return min(options)[1] if options else None

    def _receive_progress(self, event: tuple[float, dict[str, Any]]) -> None:
        if attempt := self._attempts.get(event[1]["attempt_id"]):
            attempt.unwritten_files = dict(event[1]["files"])
            attempt.is_computed |= event[1]["is_computed"]
            attempt.silent_s = 0.0

    def _pack_inputs(self, task: Task, worker: str) -> tuple[str, dict[str, Any]]:
        """Return the scenario with relative paths, and its files as data on `worker`."""
        text, stamps = relocate_inputs(load_scenario(Path(task.directory) / SCENARIO_FILE))
        with self._scatter_locks.setdefault(worker, threading.Lock()):
            for stamp in stamps.values():
                if getattr(self._scattered.get((worker, stamp)), "status", None) != "finished":
                    [self._scattered[worker, stamp]] = self._client.scatter(
                        [stamp.path.read_bytes()], workers=[worker], hash=False
                    )
        return text, {name: self._scattered[worker, stamp] for name, stamp in stamps.items()}

    def _call_worker(self, attempt: _Attempt, function: Any, *arguments: object) -> Any:
        """Return the result of `function` on the attempt's worker. Raise OSError if it is lost."""
        task, worker = attempt.task, attempt.worker
        try:
            future = self._client.submit(
                function, *self._pack_inputs(task, worker), *arguments, workers=[worker], pure=False
            )
            while not future.done():
                attempt.silent_s += RESULT_POLL_INTERVAL_S
                is_lost = attempt.is_silent() or worker not in self._workers.machines
                if is_lost or self._is_closed.wait(RESULT_POLL_INTERVAL_S):
                    future.cancel()
                    raise OSError("it has left the cluster, or is silent")
                files, attempt.unwritten_files = attempt.unwritten_files, {}
                for name in files.keys() & tasks.PROGRESS_FILE_NAMES:
                    write_atomically(Path(task.directory) / name, files[name])
            attempt.is_computed = True
            return future.result(timeout=TRANSFER_TIMEOUT_S)
        except tasks.WORKER_LOSS_ERRORS as error:
            raise OSError(f"worker {worker} was lost: {error}") from error

    def _run_remotely(self, attempt: _Attempt) -> TaskResult:
        task = attempt.task
        try:
            encoded = self._call_worker(
                attempt,
                tasks.run_remote_job,
                msgspec.msgpack.encode(task),
                self._verify,
                self._session_id,
                attempt.attempt_id,
            )
        except OSError as error:
            return TaskResult(task=task, outcome="lost", reason=str(error))
        except InputError as error:  # An input file was deleted.
            return TaskResult(task=task, outcome="invalid_input", reason=str(error))
        with tempfile.TemporaryDirectory(dir=task.directory) as staging:
            result: TaskResult
            with self._unpack_lock:
                result, archive = msgspec.msgpack.decode(encoded, type=tuple[TaskResult, Archive])
                unpack_files(Path(staging), archive)
            sync_tree(Path(staging))
            # summary.json marks a job as complete, so it moves last.
            for name in sorted(os.listdir(staging), key=lambda name: name == SUMMARY_FILE):
                if name == SUMMARY_FILE:
                    sync_directory(Path(task.directory))
                os.rename(f"{staging}/{name}", f"{task.directory}/{name}")
        return result

    def _start_agents(self, task: Task) -> Task:
        if load_scenario(Path(task.directory) / SCENARIO_FILE).training.scheme == "central":
            return task  # it has no nodes
        id_path, secret = Path(task.directory) / CLUSTER_ID_FILE, os.urandom(wire.TOKEN_BYTES)
        if not id_path.exists():
            write_atomically(id_path, uuid.uuid4().hex.encode(), sync=True)
        arguments = (tasks.start_agent, id_path.read_text(), uuid.uuid4().hex, secret)
        workers = self._workers.wait_for_workers()
        for worker in workers:
            self._workers.hold_worker(worker)
        futures = [
            self._pool.submit(self._call_worker, _Attempt(task, worker), *arguments)
            for worker in workers
        ]
        while wait(futures, RESULT_POLL_INTERVAL_S).not_done:
            self._workers.update_workers()
        addresses = tuple(tuple(future.result()) for future in futures if not future.exception())
        if not addresses:
            raise JobError(f"no worker could start an agent: {futures[0].exception()!r}")
        client: Any = self._client
        tls = tasks.read_tls_settings(client.security, "client", client.scheduler.address)
        agents = AgentGroup(addresses, wire.Credentials(secret, tls))
        return msgspec.structs.replace(task, encoded_agents=msgspec.msgpack.encode(agents))
