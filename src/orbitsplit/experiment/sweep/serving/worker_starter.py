"""Serves the command's store, and keeps one worker running on each Dask worker.

It has its own thread, so that neither a silent scheduler nor a silent worker delays the command.
"""

import contextlib
import logging
import os
import socket
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from distributed.comm.addressing import get_address_host

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.backends.remote import wire
from orbitsplit.errors import JobError, describe_failure
from orbitsplit.experiment.execution.capacity import measure_machine
from orbitsplit.experiment.store.http_server import StoreServer
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection
from orbitsplit.experiment.sweep.cluster.tasks import WORKER_LOSS_ERRORS
from orbitsplit.experiment.sweep.serving import worker_tasks
from orbitsplit.experiment.sweep.serving.scratch_jobs import JobTarget

BUSY_POLL_INTERVAL_S, LIST_INTERVAL_S = 0.05, 1.0
REPLY_TIMEOUT_S = 5.0
RESTART_DELAY_S = 1.0  # of a worker that has exited or was killed
EXCLUSION_TIME_S = 60.0  # of a worker that has failed, as with a full disk that may be freed
MAX_BULK_PROCESS_COUNT = 8

_logger = logging.getLogger(__name__)


@dataclass
class _WorkerState:
    future: Any = None
    stop_future: Any = None  # Dask cancels a task whose future is dropped.
    is_prepared: bool = False  # `future` is that of `run_worker`.
    start_s: float = 0.0  # of its next task


class WorkerStarter:
    def __init__(self, connection: SchedulerConnection, store_directory: Path) -> None:
        self.is_active = True  # The sweep has an open job, or will have one.
        self._connection, self._store_directory = connection, store_directory
        self._secret = os.urandom(wire.TOKEN_BYTES)
        self._server: StoreServer | None = None
        self._server_lock = threading.Lock()
        self._workers: dict[str, _WorkerState] | None = None  # until the scheduler has listed them
        self._failures: dict[
            str, str
        ] = {}  # of the last task, for each worker that was ever listed
        self._reported_messages: set[str] = set()
        self._error: Exception | None = None
        self._is_closed = threading.Event()
        self._thread: threading.Thread | None = None

    def start_workers(self, output_id: str, log_id: str, targets: dict[str, JobTarget]) -> None:
        self._ids, self._targets = (output_id, log_id), targets
        if self._thread is None:
            self._thread = threading.Thread(target=self._supervise_workers, daemon=True)
            self._thread.start()

    def raise_error(self) -> None:
        """Raise JobError if the cluster has another version, or if all of its workers have failed."""
        if self._error:
            raise self._error
        failures = list(self._failures.values())  # A worker that has left may return.
        if failures and all(failures):
            raise JobError("; ".join(failures))

    def is_preparing(self) -> bool:
        """Return whether a worker may be uploading the jobs that it has retained."""
        workers = self._workers
        return workers is None or any(
            not (state.is_prepared or self._failures.get(worker))
            for worker, state in workers.items()
        )

    def stop_workers(self) -> None:
        self.is_active = False
        for worker, state in (self._workers or {}).items():
            if state.is_prepared:
                with contextlib.suppress(OSError):
                    state.stop_future = self._submit_task(worker, worker_tasks.stop_worker)

    def wait_for_exits(self, deadline_s: float) -> None:
        self.is_active = False
        for state in (self._workers or {}).values():
            while (future := state.future) and not future.done() and time.monotonic() < deadline_s:
                time.sleep(BUSY_POLL_INTERVAL_S)

    def describe_absence(self) -> str:
        return "a Dask worker" if self._connection.is_connected() else "the Dask scheduler"

    def close(self) -> None:
        with self._server_lock:
            self._is_closed.set()
            if self._server:
                self._server.close()

    def _supervise_workers(self) -> None:
        listed_s, placeholder = -LIST_INTERVAL_S, None
        while not self._is_closed.is_set():
            try:
                if time.monotonic() - listed_s >= LIST_INTERVAL_S:
                    self._connection.check_scheduler_version()
                    former, listed_s = self._workers or {}, time.monotonic()
                    self._workers = {
                        worker: former.get(worker) or _WorkerState()
                        for worker in self._connection.list_workers()
                    }
                    self._failures = dict.fromkeys(self._workers, "") | self._failures
                    if not self._workers and (placeholder is None or placeholder.done()):
                        # An adaptive cluster starts a worker only for a task.
                        placeholder = self._connection.submit(time.sleep, 5, workers=None)
                for worker, state in (self._workers or {}).items():
                    self._update_worker(worker, state)
            except OSError:  # The connection is being replaced.
                listed_s = time.monotonic()
            except Exception as error:
                self._error = error
                return
            self._is_closed.wait(BUSY_POLL_INTERVAL_S)

    def _update_worker(self, worker: str, state: _WorkerState) -> None:
        if state.future is None:
            if self.is_active and time.monotonic() >= state.start_s:
                arguments = SOURCE_DIGEST, self._targets
                state.future = self._submit_task(worker, worker_tasks.prepare_worker, *arguments)
        elif state.future.done():
            future, state.future, was_prepared = state.future, None, state.is_prepared
            paths, state.is_prepared = self._read_reply(worker, state, future), False
            if paths is not None and not was_prepared:
                self._warn_of_former_files(worker, paths)
                state.future = self._submit_task(worker, worker_tasks.run_worker)
                state.is_prepared = True

    def _read_reply(self, worker: str, state: _WorkerState, future: Any) -> Any:
        """Return None unless the task has returned a value."""
        state.start_s = time.monotonic() + RESTART_DELAY_S
        try:
            reply = self._connection.fetch_result(future, worker, REPLY_TIMEOUT_S)
        except worker_tasks.OtherVersionError:
            raise JobError(
                f"worker {worker} runs another version of orbitsplit than the launcher: "
                "install the same one, and restart the worker"
            ) from None
        except Exception as error:
            if not isinstance(error, WORKER_LOSS_ERRORS):
                failure = f"worker {worker} cannot compute a job: {describe_failure(error)}"
                self._failures[worker] = failure
                state.start_s = time.monotonic() + EXCLUSION_TIME_S
                self._warn_once(f"{failure}; it is left out")
            return None
        self._failures[worker] = ""
        return reply

    def _warn_of_former_files(self, worker: str, paths: list[str]) -> None:
        if paths:
            self._warn_once(
                f"worker {worker} keeps an earlier release's files, which are neither used nor "
                f"deleted: {', '.join(paths)}. Collect them with that release, or delete them."
            )

    def _warn_once(self, message: str) -> None:
        if message not in self._reported_messages:
            self._reported_messages.add(message)
            _logger.warning("%s", message)

    def _submit_task(self, worker: str, function: Any, *arguments: object) -> Any:
        command = worker_tasks.Command(
            self._get_server(worker).client.address, self._secret, *self._ids
        )
        return self._connection.submit(function, command, *arguments, workers=[worker])

    def _get_server(self, worker: str) -> StoreServer:
        """It listens only on the address from which this machine reaches the first worker."""
        with self._server_lock:
            if self._is_closed.is_set():
                raise OSError("the command is exiting")
            if self._server is None:
                host = _find_local_address(get_address_host(worker))
                credentials = wire.Credentials(self._secret, self._connection.tls)
                count = min(max(int(measure_machine().core_count) // 2, 1), MAX_BULK_PROCESS_COUNT)
                self._server = StoreServer(self._store_directory, host, credentials, count)
            return self._server


def _find_local_address(peer_host: str) -> str:
    """A datagram socket's `connect` only chooses a route, and sends nothing."""
    with socket.socket(wire.get_family(peer_host), socket.SOCK_DGRAM) as stream:
        stream.connect((peer_host, 1))
        return str(stream.getsockname()[0])
