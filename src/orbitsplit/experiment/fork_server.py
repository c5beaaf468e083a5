"""The process that imports the simulator once and forks one child for each task.

The launcher may have threads, or may have used PyTorch's thread pool, so it cannot fork safely.
It starts this module in a fresh interpreter instead, with the arguments SOCKET_DESCRIPTOR and
LAUNCHER_PID. Each child leads its own process group, which the server kills and reaps before it
reports the child's result: a resumed job never meets a process of the previous attempt.
"""

import contextlib
import gc
import os
import select
import signal
import socket
import sys
from typing import NoReturn

import msgspec

from orbitsplit.experiment.executor import Task, TaskResult
from orbitsplit.runtime.processes import become_subreaper, die_with_parent

MAX_MESSAGE_BYTE_COUNT = 65536


class TaskStarted(msgspec.Struct, tag=True):
    task: Task
    pid: int


class TaskEnded(msgspec.Struct, tag=True):
    result: TaskResult


class ForkServer:
    """Serves tasks from a `SOCK_SEQPACKET` connection until the launcher closes it."""

    def __init__(self, connection: socket.socket) -> None:
        gc.disable()
        from orbitsplit.experiment import tasks

        gc.enable()
        self._tasks = tasks
        self._connection = connection
        self._children: dict[int, tuple[Task, int]] = {}  # By pid, with the result's descriptor.
        self._wakeup_reader, self._wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._wakeup_writer, warn_on_full_buffer=False)

    def serve_tasks(self) -> None:
        try:
            while True:
                readable = select.select([self._connection.fileno(), self._wakeup_reader], [], [])[
                    0
                ]
                if self._wakeup_reader in readable:
                    os.read(self._wakeup_reader, 65536)
                    self._reap_children()
                if self._connection.fileno() in readable:
                    message = self._connection.recv(MAX_MESSAGE_BYTE_COUNT)
                    if not message:
                        return
                    self._fork_task(msgspec.msgpack.decode(message, type=Task))
        except ConnectionError:
            return
        finally:
            for pid in self._children:
                _kill_process_group(pid)
            for pid in self._children:
                _reap_process_group(pid)

    def _fork_task(self, task: Task) -> None:
        self._tasks.preload_inputs(task)
        gc.freeze()  # A collection in a child would otherwise copy every inherited page.
        sys.stdout.flush()
        server_pid = os.getpid()
        result_descriptor = os.memfd_create("task-result")
        try:
            pid = os.fork()
        except OSError as error:
            os.close(result_descriptor)
            self._send(TaskEnded(TaskResult(task=task, outcome="failed", reason=f"fork: {error}")))
            return
        if pid == 0:
            self._run_child(task, server_pid, result_descriptor)
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.setpgid(pid, pid)  # The child does the same; either can be first.
        self._children[pid] = (task, result_descriptor)
        self._send(TaskStarted(task, pid))

    def _run_child(self, task: Task, server_pid: int, result_descriptor: int) -> NoReturn:
        try:
            die_with_parent(server_pid)
            os.setpgid(0, 0)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            self._connection.close()
            os.close(self._wakeup_reader)
            os.close(self._wakeup_writer)
            for _, descriptor in self._children.values():
                os.close(descriptor)
            os.write(result_descriptor, msgspec.msgpack.encode(self._tasks.execute_task(task)))
            sys.stdout.flush()
        finally:
            os._exit(0)

    def _reap_children(self) -> None:
        while True:
            try:
                pid, wait_status = os.waitpid(-1, os.WNOHANG)
            except ChildProcessError:
                return
            if pid == 0:
                return
            if pid in self._children:
                _kill_process_group(pid)
                _reap_process_group(pid)
                self._send(TaskEnded(self._read_result(pid, wait_status)))

    def _read_result(self, pid: int, wait_status: int) -> TaskResult:
        task, descriptor = self._children.pop(pid)
        message = os.pread(descriptor, MAX_MESSAGE_BYTE_COUNT, 0)
        os.close(descriptor)
        if message:
            return msgspec.msgpack.decode(message, type=TaskResult)
        exit_code = os.waitstatus_to_exitcode(wait_status)
        cause = f"signal {-exit_code}" if exit_code < 0 else f"exit status {exit_code}"
        return TaskResult(task=task, outcome="lost", reason=f"process {pid} ended with {cause}")

    def _send(self, message: TaskStarted | TaskEnded) -> None:
        self._connection.send(msgspec.msgpack.encode(message))


def _kill_process_group(group_id: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group_id, signal.SIGKILL)


def _reap_process_group(group_id: int) -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            os.waitpid(-group_id, 0)


def main() -> NoReturn:
    descriptor, launcher_pid = map(int, sys.argv[1:])
    die_with_parent(launcher_pid)
    become_subreaper()
    server = ForkServer(socket.socket(fileno=descriptor))
    sys.path.append(os.getcwd())  # For "module:function" factories; last, so it shadows nothing.
    server.serve_tasks()
    sys.stdout.flush()
    os._exit(0)  # Skips the interpreter's slow finalisation of PyTorch.


if __name__ == "__main__":
    main()
