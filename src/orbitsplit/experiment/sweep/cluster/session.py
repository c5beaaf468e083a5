"""What a Dask worker keeps for one launcher: its inputs, and the executor that all its jobs share."""

import contextlib
import queue
import shutil
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.job.output_directory import lock_directory
from orbitsplit.experiment.sweep.cluster.attempt_store import SESSION_PREFIX, retain_new_work
from orbitsplit.experiment.sweep.cluster.scratch import ScratchError

POLL_INTERVAL_S = 0.05

_directory_lock = threading.Lock()


class Session:
    """Any thread may submit and cancel tasks. They run while one thread is in `serve_tasks`."""

    def __init__(self, parent_directory: Path) -> None:
        self.directory = parent_directory / f"{SESSION_PREFIX}{uuid.uuid4().hex}"
        self.is_closed = False
        self.running_attempts: dict[str, Future[Any]] = {}  # the reply of each, by its id
        self.cancelled_attempt_ids: set[str] = set()
        self._requests: queue.SimpleQueue[tuple[Task, Future[TaskResult] | None]] = (
            queue.SimpleQueue()
        )
        self._futures: dict[Task, Future[TaskResult]] = {}
        self._waiting: list[Task] = []
        self._stack = contextlib.ExitStack()
        try:
            with _directory_lock:
                self.directory.mkdir(parents=True)
                self._stack.enter_context(lock_directory(self.directory))
        except OSError as error:
            raise ScratchError(str(error)) from error

    def submit_task(self, task: Task) -> Future[TaskResult]:
        future: Future[TaskResult] = Future()
        self._requests.put((task, future))
        return future

    def cancel_task(self, task: Task) -> None:
        """Its future gets a result once its process has ended."""
        self._requests.put((task, None))

    def serve_tasks(self, should_continue: Callable[[], bool]) -> None:
        """Run the submitted tasks. On return they are all killed, and only new work is retained."""
        with self._stack:
            self._stack.callback(_remove_session, self.directory)
            self._stack.callback(setattr, self, "is_closed", True)
            while self._requests.empty():  # A job that spans machines submits none.
                if not should_continue():
                    return
                time.sleep(POLL_INTERVAL_S)
            executor = LocalExecutor(keeps_idle_hosts=True)
            self._stack.callback(executor.close)
            while should_continue():
                self._handle_requests(executor)
                for result in executor.wait_for_results(POLL_INTERVAL_S):
                    self._futures.pop(result.task).set_result(result)
            executor.save_checkpoints()

    def _handle_requests(self, executor: LocalExecutor) -> None:
        while not self._requests.empty():
            task, future = self._requests.get()
            if future is not None:
                self._futures[task] = future
                self._waiting.append(task)
            elif task in self._waiting:
                self._waiting.remove(task)
                self._futures.pop(task).set_result(TaskResult(task=task, outcome="failed"))
            else:
                executor.cancel_task(task)
        for task in list(self._waiting):
            if executor.has_capacity(task):
                self._waiting.remove(task)
                executor.start_task(task)


def remove_orphaned_sessions(parent_directory: Path) -> None:
    """Delete the directories that a killed worker has left, except for their new work."""
    with _directory_lock:
        for directory in parent_directory.glob(f"{SESSION_PREFIX}*"):
            with contextlib.suppress(InputError, OSError), lock_directory(directory):
                _remove_session(directory)


def _remove_session(directory: Path) -> None:
    retain_new_work(directory)
    shutil.rmtree(directory, ignore_errors=True)
