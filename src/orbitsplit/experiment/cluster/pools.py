"""Keeps a pool running on every worker that does not run the job itself."""

import os
import threading
import time
from collections.abc import Collection
from typing import Any

import msgspec

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.pool_list import PoolList
from orbitsplit.errors import InputError
from orbitsplit.experiment.cluster import tasks
from orbitsplit.experiment.cluster.calls import WorkerCalls
from orbitsplit.experiment.cluster.workers import WorkerTable
from orbitsplit.experiment.executor import Task, TaskResult

MAX_START_COUNT = 5  # for each worker
CLOSE_TIMEOUT_S = 1.0


class PoolGroup:
    """Each pool has a thread. Any thread may call `encode_list`."""

    def __init__(self, workers: WorkerTable, calls: WorkerCalls, job: Task) -> None:
        self.secret = os.urandom(wire.TOKEN_BYTES)
        self._workers = workers
        self._calls = calls
        self._task = msgspec.structs.replace(job, kind="pool")
        self._selected: frozenset[str] = frozenset()
        self._threads: dict[str, threading.Thread] = {}
        self._start_counts: dict[str, int] = {}
        self._addresses: dict[str, tuple[str, int]] = {}
        self._failures: dict[str, str] = {}
        workers.subscribe_topic(tasks.POOL_TOPIC, self._receive_address)

    def select_workers(self, workers: Collection[str]) -> None:
        """Start the pools that `workers` lack, and stop all others."""
        self._selected = frozenset(workers)
        for worker in self._selected.difference(self._failures):
            is_running = worker in self._threads and self._threads[worker].is_alive()
            if not is_running and not self._workers.is_late(worker):
                self._workers.open_session(worker)
                thread = threading.Thread(target=self._run_pool, args=(worker,), daemon=True)
                self._threads[worker] = thread
                thread.start()

    def is_starting(self) -> bool:
        pending = self._selected.difference(self._addresses, self._failures)
        return not all(map(self._workers.is_late, pending))

    def encode_list(self) -> bytes:
        return msgspec.json.encode(PoolList(self._addresses.copy(), self._failures.copy()))

    def close(self) -> None:
        """Stop the pools. Only a thread that is sending to a lost worker outlasts this call."""
        self.select_workers(())
        deadline_s = time.monotonic() + CLOSE_TIMEOUT_S
        for thread in self._threads.values():
            thread.join(max(deadline_s - time.monotonic(), 0))

    def _run_pool(self, worker: str) -> None:
        try:
            encoded = self._calls.call_function(
                worker,
                lambda: worker in self._selected,
                tasks.run_pool,
                *self._calls.send_inputs(worker, self._task),
                self._workers.session_id,
                msgspec.msgpack.encode(self._task),
                self.secret,
            )
            reason = msgspec.msgpack.decode(encoded, type=TaskResult).reason
        except (InputError, *tasks.WORKER_LOSS_ERRORS) as error:
            reason = str(error)
        self._addresses.pop(worker, None)
        if worker in self._selected:
            self._start_counts[worker] = self._start_counts.get(worker, 0) + 1
            if self._start_counts[worker] >= MAX_START_COUNT:
                self._failures[worker] = f"its pool ended {MAX_START_COUNT} times: {reason}"

    def _receive_address(self, event: tuple[float, Any]) -> None:
        session_id, worker, address = event[1]
        if session_id == self._workers.session_id and worker in self._selected:
            self._addresses[worker] = msgspec.json.decode(address, type=tuple[str, int])
