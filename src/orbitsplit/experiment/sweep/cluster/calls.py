"""Calls a function on one worker, from any thread, and gives up when that worker is lost."""

import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection
from orbitsplit.experiment.sweep.cluster.data_transfer import InputSender
from orbitsplit.experiment.sweep.cluster.inputs import add_snapshot, relocate_inputs
from orbitsplit.experiment.sweep.cluster.outboxes import OutboxCollector
from orbitsplit.experiment.sweep.cluster.transfer_priority import TransferPriority
from orbitsplit.experiment.sweep.cluster.workers import LATE_TIMEOUT_S, WorkerTable
from orbitsplit.records.layout import SCENARIO_FILE
from orbitsplit.records.opened_files import read_input_digests
from orbitsplit.scenario import Scenario
from orbitsplit.user_code.task_workspace import read_plan

MIN_LOSS_TIMEOUT_S = 2 * LATE_TIMEOUT_S
POLL_INTERVAL_S = 0.1
JOB_POLL_INTERVAL_S = 0.05  # A single job's pools start and stop by these polls.
SWEEP_POLL_INTERVAL_S = 0.5  # A sweep has a thread in a call for each running job.


class WorkerCalls:
    """Every method raises one of `tasks.WORKER_LOSS_ERRORS` if the worker is lost."""

    def __init__(self, client: SchedulerConnection, workers: WorkerTable) -> None:
        self._client = client
        self._workers = workers
        self.poll_interval_s = SWEEP_POLL_INTERVAL_S  # between the calls of `should_wait`
        self.outboxes = OutboxCollector(workers, self.call_function)
        self.priority = TransferPriority()
        self._input_locks: dict[str, threading.Lock] = {}  # by worker
        self.pool_addresses: dict[tuple[str, str], tuple[str, int]] = {}  # by list name and worker
        workers.subscribe_topic(tasks.POOL_TOPIC, self._receive_pool_address)

    def is_lost(self, worker: str, task: Task) -> bool:
        timeout_s = max(task.hang_timeout_s, MIN_LOSS_TIMEOUT_S)
        workers = self._workers
        return worker not in workers.machines or workers.measure_silence_s(worker) > timeout_s

    def send_bytes(
        self, worker: str, content: bytes, should_wait: Callable[[], bool] = lambda: True
    ) -> Any:
        """Return a future of `content`, which goes straight to `worker`."""
        return self._client.scatter(content, worker, should_wait)

    def start_call(self, worker: str, function: Callable[..., object], *arguments: object) -> None:
        """Start a clean-up that may fail, and do not wait for it."""
        self._workers.start_call(worker, function, *arguments)

    def is_timely(self, worker: str) -> bool:
        return self._workers.is_timely(worker)

    def send_inputs(self, worker: str, task: Task) -> tuple[str, dict[str, Any]]:
        """Return the scenario with relative paths, and its descriptions and its files' paths on `worker`.

        Raise InputError if the content that the job has recorded for a file is no longer available.
        """

        def should_wait() -> bool:
            return not self.is_lost(worker, task)

        directory = Path(task.directory)
        text, inputs = (directory / SCENARIO_FILE).read_bytes(), read_input_digests(directory)
        # The launcher has validated it, and `load_scenario` takes three times as long.
        scenario = msgspec.toml.decode(text, type=Scenario)
        relocated = relocate_inputs(scenario, inputs)
        if plan := read_plan(directory):
            relocated = add_snapshot(relocated, plan)
        if plan and plan.destination:
            self.outboxes.add_outbox(worker, directory, list(map(Path, plan.stores)))
        scenario_text, files, descriptions = relocated
        sender = InputSender(
            self._workers.session_id,
            partial(self.call_function, worker, should_wait),
            partial(self.send_bytes, worker, should_wait=should_wait),
            len(self._workers.machines),
        )
        with self._input_locks.setdefault(worker, threading.Lock()):
            return scenario_text, sender.send_files(
                files, Path(task.cache_directory)
            ) | descriptions

    def call_function(
        self, worker: str, should_wait: Callable[[], bool], function: Any, *arguments: object
    ) -> Any:
        """Return the result of `function`, unless `should_wait` returns False first."""
        future = self._client.submit(function, *arguments, workers=[worker])
        is_done = threading.Event()
        future.add_done_callback(lambda _: is_done.set())
        try:
            while not is_done.wait(self.poll_interval_s):
                if not (should_wait() and self._client.is_connected()):
                    raise OSError("it has left the cluster, or is silent")
            return self._client.fetch_result(future, worker, should_wait=should_wait)
        finally:
            future.release()

    def run_job(
        self, worker: str, attempt_id: str, should_wait: Callable[[], bool], *arguments: object
    ) -> bytes:
        """Call `tasks.run_remote_job`, whose attempt outlasts the launcher's loss of the scheduler."""
        session_id = self._workers.session_id
        call: tuple[Any, ...] = (tasks.run_remote_job, *arguments)
        try:
            while True:
                client_id = self._client.get_live_id()
                try:
                    reply: bytes = self.call_function(worker, should_wait, *call)
                except tasks.WORKER_LOSS_ERRORS:
                    # Dask cancels the futures before its status changes.
                    time.sleep(POLL_INTERVAL_S)
                    if client_id and client_id == self._client.get_live_id():
                        raise
                else:
                    return reply
                while not self._workers.is_available(worker):
                    if not should_wait():
                        raise OSError("it has left the cluster, or is silent")
                    time.sleep(self.poll_interval_s)
                call = (tasks.await_remote_job, session_id, attempt_id)
        except BaseException:
            self._workers.start_call(worker, tasks.cancel_attempt, session_id, attempt_id)
            raise

    def _receive_pool_address(self, event: tuple[float, Any]) -> None:
        session_id, list_name, worker, address = event[1]
        if session_id == self._workers.session_id:
            self.pool_addresses[list_name, worker] = msgspec.json.decode(
                address, type=tuple[str, int]
            )
