"""Runs jobs on a Dask cluster: a sweep's side by side, or one job across all machines.

Checks, verification of a spanning job and reports run on the launcher's machine.
"""

import hashlib
import os
import tempfile
import threading
import time
import uuid
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import distributed
import msgspec
import tomli_w

from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment import cluster_tasks
from orbitsplit.experiment.capacity import Resources, can_fit, estimate_resources
from orbitsplit.experiment.executor import Task, TaskResult
from orbitsplit.experiment.local_executor import LocalExecutor
from orbitsplit.experiment.output_directory import CLUSTER_ID_FILE_NAME, SCENARIO_FILE_NAME
from orbitsplit.runtime.cluster import wire
from orbitsplit.scenario import format_scenario, list_input_files, load_scenario

WORKER_TIMEOUT_S = 600.0  # a batch system may take a while to start the first one
WORKER_POLL_INTERVAL_S = 1.0
MAX_TRANSFER_THREAD_COUNT = 256


class ClusterExecutor:
    def __init__(self, address: str, spans_machines: bool, verify: bool) -> None:
        try:  # The client takes its TLS settings from Dask's configuration.
            self._client = distributed.Client(address, set_as_default=False, direct_to_workers=True)
        except (OSError, ValueError, TypeError) as error:
            raise InputError(
                f"--cluster {address}: cannot connect to a Dask scheduler: {error}"
            ) from error
        self._spans_machines = spans_machines
        self._verify = verify
        self._local = LocalExecutor()
        self._local_tasks: dict[Task, Task] = {}  # as started, to as requested
        self._pool = ThreadPoolExecutor(MAX_TRANSFER_THREAD_COUNT)
        self._remote: dict[Task, tuple[str, Future[TaskResult]]] = {}
        self._machines: dict[str, Resources] = {}  # by worker address
        self._polled_s = 0.0
        self._scattered: dict[tuple[str, Path], Any] = {}
        self._computed: set[Task] = set()  # their results are on the way
        self._is_closed = threading.Event()

    def has_capacity(self, task: Task) -> bool:
        if task.kind != "job" or self._spans_machines:
            return self._local.has_capacity(task)
        if not self._remote:
            self._wait_for_workers()
        return self._choose_worker(task) is not None

    def start_task(self, task: Task) -> None:
        if task.kind == "job" and not self._spans_machines:
            worker = self._choose_worker(task) or self._wait_for_workers()[0]
            self._remote[task] = (worker, self._pool.submit(self._run_remotely, task, worker))
            return
        started = self._start_agents(task) if task.kind == "job" else task
        self._local_tasks[started] = task
        self._local.start_task(started)

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        results = [
            msgspec.structs.replace(result, task=self._local_tasks.pop(result.task))
            for result in self._local.wait_for_results(timeout_s)
        ]
        if self._remote and time.monotonic() - self._polled_s > WORKER_POLL_INTERVAL_S:
            self._update_machines()
        for task, (_, future) in list(self._remote.items()):
            if future.done():
                del self._remote[task]
                self._computed.discard(task)
                results.append(future.result())
        return results

    def close(self) -> None:
        self._is_closed.set()
        self._local.close()
        self._client.close()
        self._pool.shutdown()

    def _update_machines(self) -> None:
        self._polled_s = time.monotonic()
        try:
            workers = self._client.nthreads()
            new_workers = [worker for worker in workers if worker not in self._machines]
            sizes = (
                self._client.run(cluster_tasks.measure_worker, workers=new_workers)
                if new_workers
                else {}
            )
        except (OSError, ImportError) as error:
            raise JobError(
                f"the Dask cluster failed, or a worker lacks orbitsplit: {error}"
            ) from error
        known = self._machines | {worker: Resources(*size) for worker, size in sizes.items()}
        self._machines = {worker: known[worker] for worker in sorted(workers)}

    def _wait_for_workers(self) -> list[str]:
        deadline_s = time.monotonic() + WORKER_TIMEOUT_S
        self._update_machines()
        while not self._machines:
            if time.monotonic() > deadline_s:
                raise JobError(f"the Dask cluster has had no worker for {WORKER_TIMEOUT_S:g} s")
            time.sleep(WORKER_POLL_INTERVAL_S)
            self._update_machines()
        return list(self._machines)

    def _choose_worker(self, task: Task) -> str | None:
        """Return the least busy worker that has room for `task`."""
        options = []
        for worker, machine in self._machines.items():
            tasks = [
                other
                for other, (address, _) in self._remote.items()
                if address == worker and other not in self._computed
            ]
            if not tasks or can_fit(
                [estimate_resources(other, machine) for other in (*tasks, task)], machine
            ):
                options.append((len(tasks), worker))
        return min(options)[1] if options else None

    def _pack_inputs(self, task: Task, worker: str) -> tuple[str, dict[str, Any]]:
        """Return the scenario with relative paths, and its files as data on `worker`."""
        scenario = load_scenario(Path(task.directory) / SCENARIO_FILE_NAME)
        text, inputs = format_scenario(scenario), {}
        for path in set(list_input_files(scenario).values()):
            name = f"inputs/{hashlib.sha256(bytes(path.parent)).hexdigest()[:16]}/{path.name}"
            # Both are quoted as TOML strings; a factory's continues with its function's name.
            quoted_path, quoted_name = (
                tomli_w.dumps({"": str(value)})[5:-2] for value in (path, name)
            )
            text = text.replace(quoted_path, quoted_name)
            if getattr(self._scattered.get((worker, path)), "status", None) != "finished":
                [self._scattered[worker, path]] = self._client.scatter(
                    [path.read_bytes()], workers=[worker], hash=False
                )
            inputs[name] = self._scattered[worker, path]
        return text, inputs

    def _call_worker(self, task: Task, worker: str, function: Any, *arguments: object) -> Any:
        """Return the result of `function` on `worker`. Raise OSError if that worker is lost."""
        future = self._client.submit(
            function, *self._pack_inputs(task, worker), *arguments, workers=[worker], pure=False
        )
        while not future.done():
            if self._is_closed.wait(0.05) or worker not in self._machines:
                future.cancel()
                raise OSError(f"worker {worker} has left the cluster")
        if task in self._remote:
            self._computed.add(task)
        try:
            return future.result(timeout=WORKER_TIMEOUT_S)
        except (CancelledError, distributed.KilledWorker) as error:
            raise OSError(f"worker {worker} was lost: {error!r}") from error

    def _run_remotely(self, task: Task, worker: str) -> TaskResult:
        try:
            encoded, archive = self._call_worker(
                task,
                worker,
                cluster_tasks.run_remote_job,
                msgspec.msgpack.encode(task),
                self._verify,
            )
        except OSError as error:
            return TaskResult(task=task, outcome="lost", reason=str(error))
        with tempfile.TemporaryDirectory(dir=task.directory) as staging:
            wire.unpack_files(Path(staging), archive)
            # summary.json marks a job as complete, so it moves last.
            for path in sorted(
                Path(staging).iterdir(), key=lambda path: path.name == "summary.json"
            ):
                path.rename(Path(task.directory) / path.name)
        return msgspec.msgpack.decode(encoded, type=TaskResult)

    def _start_agents(self, task: Task) -> Task:
        id_path, secret = Path(task.directory) / CLUSTER_ID_FILE_NAME, os.urandom(wire.TOKEN_BYTES)
        if not id_path.exists():
            id_path.write_text(uuid.uuid4().hex)
        futures = [
            self._pool.submit(
                self._call_worker,
                task,
                worker,
                cluster_tasks.start_agent,
                id_path.read_text(),
                secret,
            )
            for worker in self._wait_for_workers()
        ]
        while wait(futures, WORKER_POLL_INTERVAL_S).not_done:
            self._update_machines()
        addresses = tuple(tuple(future.result()) for future in futures if not future.exception())
        if not addresses:
            raise JobError(f"no worker could start an agent: {futures[0].exception()!r}")
        return msgspec.structs.replace(task, agent_addresses=addresses, agent_secret=secret)
