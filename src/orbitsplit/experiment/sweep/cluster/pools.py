"""Keeps one job's pools running on the selected workers."""

import os
import threading
import time
from collections.abc import Collection

import msgspec

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.pool_list import PoolList, format_list_name
from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.calls import WorkerCalls
from orbitsplit.experiment.sweep.cluster.workers import WorkerTable
from orbitsplit.experiment.sweep.pooling.allocation import MAX_START_COUNT, create_pool_task

CLOSE_TIMEOUT_S = 1.0


class PoolGroup:
    """Each pool has a thread. Any thread may call `encode_list`."""

    def __init__(self, workers: WorkerTable, calls: WorkerCalls, job: Task) -> None:
        self.secret = os.urandom(wire.TOKEN_BYTES)
        self._workers = workers
        self._calls = calls
        self.task = create_pool_task(job)
        self.list_name = format_list_name(self.secret, job.is_in_sweep)
        self._selected: frozenset[str] = frozenset()
        self._threads: dict[str, threading.Thread] = {}
        self._start_counts: dict[str, int] = {}
        self._failures: dict[str, str] = {}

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
        pending = self._selected.difference(self._list_addresses(), self._failures)
        return not all(map(self._workers.is_late, pending))

    def list_used_workers(self) -> set[str]:
        return set(self._threads.copy())

    def list_failed_workers(self) -> set[str]:
        return set(self._failures.copy())

    def encode_list(self) -> bytes:
        return msgspec.json.encode(PoolList(self._list_addresses(), self._failures.copy()))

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
                *self._calls.send_inputs(worker, self.task),
                self._workers.session_id,
                msgspec.msgpack.encode(self.task),
                self.secret,
            )
            reason = msgspec.msgpack.decode(encoded, type=TaskResult).reason
        except (InputError, *tasks.WORKER_LOSS_ERRORS) as error:
            reason = str(error)
        self._calls.pool_addresses.pop((self.list_name, worker), None)
        if worker in self._selected:
            self._start_counts[worker] = self._start_counts.get(worker, 0) + 1
            if self._start_counts[worker] >= MAX_START_COUNT:
                self._failures[worker] = f"its pool ended {MAX_START_COUNT} times: {reason}"

    def _list_addresses(self) -> dict[str, tuple[str, int]]:
        return {
            worker: address
            for worker in sorted(self._selected)
            if (address := self._calls.pool_addresses.get((self.list_name, worker)))
        }
