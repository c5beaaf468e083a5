"""Runs tasks on this machine through a fork server, and kills those that hang."""

import contextlib
import json
import os
import selectors
import signal
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from orbitsplit.backends.processes import is_process_stopped
from orbitsplit.backends.socket_directory import remove_orphaned_socket_directories
from orbitsplit.errors import JobError
from orbitsplit.experiment.capacity import Resources, can_fit, estimate_resources, measure_machine
from orbitsplit.experiment.executor import Task, TaskResult
from orbitsplit.experiment.fork_server import (
    MAX_MESSAGE_BYTE_COUNT,
    KillIdle,
    StartTask,
    TaskEnded,
    TaskStarted,
)
from orbitsplit.records.run import Run

SERVER_ENVIRONMENT = {
    # Every process computes on one thread, which also makes forking safe.
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    # With glibc's defaults, every training step maps and unmaps its buffers.
    "MALLOC_TRIM_THRESHOLD_": "1073741824",
    "MALLOC_MMAP_THRESHOLD_": "33554432",
    # Cached padding of PyTorch's aligned blocks keeps them from coalescing, so heaps grow.
    "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0",
}
SHUTDOWN_TIMEOUT_S = 5.0
# A coordinator that is not stopped may be building a large world or merging a large model, so it
# is killed only when status.json is unchanged for this many hang timeouts, and at least this long.
SILENCE_TIMEOUT_FACTOR = 10
MIN_SILENCE_TIMEOUT_S = 600.0
# A longer gap between two polls means that the launcher itself was suspended.
MAX_POLL_INTERVAL_S = 1.0


@dataclass
class _RunningTask:
    pid: int | None = None
    status_time_ns: int = 0
    is_finishing: bool = False
    stopped_s: float = 0.0
    silent_s: float = 0.0
    kill_reason: str = ""


class LocalExecutor:
    """The `Executor` for one machine. Use it from one thread: the server dies with that thread."""

    def __init__(self, machine: Resources | None = None) -> None:
        self._running: dict[Task, _RunningTask] = {}
        # Ended jobs whose processes wait for the next job, until the next `wait_for_results`.
        self._idle_tasks: list[Task] = []
        self._selector = selectors.DefaultSelector()
        self._machine = machine or measure_machine()
        self._start_server()
        self._poll_time_s = time.monotonic()

    def has_capacity(self, task: Task) -> bool:
        return not self._running or self._can_fit(task)

    def _can_fit(self, task: Task) -> bool:
        demands = []
        for running_task, running in self._running.items():
            demand = estimate_resources(running_task, self._machine, running.is_finishing)
            # Jobs and short tasks compete for cores only with their own kind, so that a
            # verification neither waits for a job to end nor delays the next one.
            is_same_class = (running_task.kind == "job") == (task.kind == "job")
            demands.append(demand if is_same_class else demand._replace(core_count=0))
        for idle_task in self._idle_tasks[task.kind == "job" :]:  # A job replaces the first.
            demands.append(estimate_resources(idle_task, self._machine)._replace(core_count=0))
        return can_fit([*demands, estimate_resources(task, self._machine)], self._machine)

    def start_task(self, task: Task) -> None:
        if not self._can_fit(task):
            self._kill_idle_processes()
        self._running[task] = _RunningTask(status_time_ns=_read_status_time_ns(task))
        if task.kind == "job":
            del self._idle_tasks[:1]
        self._send_request(StartTask(task))

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        self._kill_idle_processes()
        results: list[TaskResult] = []
        while self._selector.select(timeout_s):
            timeout_s = 0
            try:
                data = self._connection.recv(MAX_MESSAGE_BYTE_COUNT)
            except ConnectionError:
                data = b""
            if not data:
                return results + self._restart_server()
            message = msgspec.msgpack.decode(data, type=TaskStarted | TaskEnded)
            if isinstance(message, TaskStarted):
                self._running[message.task].pid = message.pid
                self._has_started_task = True
            else:
                if message.is_idle:
                    self._idle_tasks.append(message.result.task)
                reason = self._running.pop(message.result.task).kill_reason
                results.append(
                    msgspec.structs.replace(message.result, reason=reason or message.result.reason)
                )
        self._poll_processes()
        return results

    def close(self) -> None:
        self._selector.close()
        with contextlib.suppress(OSError):
            self._connection.shutdown(socket.SHUT_RDWR)
        self._connection.close()
        try:
            if self._has_started_task:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self._server.wait(SHUTDOWN_TIMEOUT_S)  # It kills and reaps its descendants.
        finally:
            self._server.kill()
            self._server.wait()
            remove_orphaned_socket_directories()

    def _kill_idle_processes(self) -> None:
        if self._idle_tasks:
            self._idle_tasks.clear()
            self._send_request(KillIdle())

    def _send_request(self, request: StartTask | KillIdle) -> None:
        with contextlib.suppress(ConnectionError):  # The next poll reports the tasks as lost.
            self._connection.send(msgspec.msgpack.encode(request), socket.MSG_NOSIGNAL)

    def _start_server(self) -> None:
        self._connection, server_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        arguments = [str(server_end.fileno()), str(os.getpid()), json.dumps(self._machine)]
        module_path = os.pathsep.join(os.path.abspath(entry) for entry in sys.path)
        with server_end:
            self._server = subprocess.Popen(
                [sys.executable, "-P", "-m", "orbitsplit.experiment.fork_server", *arguments],
                stdin=subprocess.DEVNULL,
                pass_fds=[server_end.fileno()],
                env=os.environ | SERVER_ENVIRONMENT | {"PYTHONPATH": module_path},
                start_new_session=True,  # Ctrl-C reaches only the launcher.
            )
        self._server_stopped_s = 0.0
        self._has_started_task = False
        self._selector.register(self._connection, selectors.EVENT_READ)

    def _restart_server(self) -> list[TaskResult]:
        exit_code = self._server.wait()
        if exit_code >= 0:
            raise JobError(f"the fork server ended with exit status {exit_code}")
        _wait_for_process_groups([entry.pid for entry in self._running.values() if entry.pid])
        reason = f"the fork server (process {self._server.pid}) ended with signal {-exit_code}"
        results = [TaskResult(task=task, outcome="lost", reason=reason) for task in self._running]
        self._running.clear()
        self._selector.unregister(self._connection)
        self._connection.close()
        self._start_server()
        return results

    def _poll_processes(self) -> None:
        now_s = time.monotonic()
        elapsed_s = min(now_s - self._poll_time_s, MAX_POLL_INTERVAL_S)
        self._poll_time_s = now_s
        for task, running in self._running.items():
            if running.pid is not None:
                _poll_task(task, running, running.pid, elapsed_s)
        is_stopped = is_process_stopped(self._server.pid)
        self._server_stopped_s = self._server_stopped_s + elapsed_s if is_stopped else 0.0
        if any(self._server_stopped_s > task.hang_timeout_s for task in self._running):
            self._server.kill()


def _poll_task(task: Task, running: _RunningTask, pid: int, elapsed_s: float) -> None:
    running.stopped_s = running.stopped_s + elapsed_s if is_process_stopped(pid) else 0.0
    if task.kind == "job":
        running.silent_s += elapsed_s
        status_time_ns = _read_status_time_ns(task)
        if status_time_ns != running.status_time_ns:
            running.status_time_ns = status_time_ns
            running.stopped_s = running.silent_s = 0.0
            status = Run(Path(task.directory)).status or {}
            running.is_finishing = status.get("state") == "finishing" and not status.get(
                "idle_process_count"
            )
    silence_timeout_s = max(SILENCE_TIMEOUT_FACTOR * task.hang_timeout_s, MIN_SILENCE_TIMEOUT_S)
    if running.stopped_s > task.hang_timeout_s:
        running.kill_reason = (
            f"process {pid} was stopped for more than "
            f"runtime.hang_timeout_s = {task.hang_timeout_s:g}"
        )
    elif running.silent_s > silence_timeout_s:
        running.kill_reason = f"process {pid} wrote no status for {silence_timeout_s:g} s"
    else:
        return
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


def _read_status_time_ns(task: Task) -> int:
    try:
        return (Path(task.directory) / "status.json").stat().st_mtime_ns
    except FileNotFoundError:
        return 0


def _wait_for_process_groups(group_ids: list[int]) -> None:
    """Wait for the killed server's descendants, which the kernel kills in turn."""
    deadline_s = time.monotonic() + SHUTDOWN_TIMEOUT_S
    for group_id in group_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            while time.monotonic() < deadline_s:  # Zombies remain if init does not reap them.
                os.killpg(group_id, 0)
                time.sleep(0.02)
