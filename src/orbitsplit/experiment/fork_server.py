"""The process that imports the simulator once and forks one child for each task.

The launcher may have threads, or may have used PyTorch's thread pool, so it cannot fork safely.
It starts this module in a fresh interpreter instead, with the arguments SOCKET_DESCRIPTOR,
LAUNCHER_PID and the machine's `Resources` as JSON. Each child leads its own process group, which
the server kills and reaps before it reports the child's result: a resumed job never meets a process
of the previous attempt.

The exception is a job that completes and leaves its hosts idle. Its child takes the next job if
that has the same size, unless the launcher first sends `KillIdle`.
"""

import contextlib
import gc
import os
import select
import signal
import socket
import sys
import traceback
from dataclasses import dataclass
from typing import NoReturn

import msgspec

from orbitsplit.backends.processes import become_subreaper, die_with_parent
from orbitsplit.errors import format_user_error
from orbitsplit.experiment.capacity import Resources
from orbitsplit.experiment.executor import Task, TaskResult

MAX_MESSAGE_BYTE_COUNT = 65536


class TaskStarted(msgspec.Struct, tag=True):
    task: Task
    pid: int


class TaskEnded(msgspec.Struct, tag=True):
    result: TaskResult
    is_idle: bool = False  # The task's processes are still alive, and wait for another job.


class StartTask(msgspec.Struct, tag=True):
    task: Task


class KillIdle(msgspec.Struct, tag=True):
    pass


@dataclass
class _Child:
    channel: socket.socket
    task: Task  # While it is idle, the last one.
    is_idle: bool = False
    result: TaskResult | None = None
    has_closed_channel: bool = False


class ForkServer:
    """Serves tasks from a `SOCK_SEQPACKET` connection until the launcher closes it."""

    def __init__(self, connection: socket.socket, machine: Resources) -> None:
        gc.disable()
        from orbitsplit.experiment import tasks

        gc.enable()
        self._tasks = tasks
        self._machine = machine
        self._connection = connection
        self._children: dict[int, _Child] = {}  # By pid.
        self._wakeup_reader, self._wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._wakeup_writer, warn_on_full_buffer=False)

    def serve_tasks(self) -> None:
        try:
            while self._handle_events():
                pass
        except ConnectionError:
            return
        finally:
            self._kill_children(list(self._children))

    def _handle_events(self) -> bool:
        """Return whether the launcher is still connected."""
        pids = {
            child.channel.fileno(): pid
            for pid, child in self._children.items()
            if not child.has_closed_channel
        }
        descriptors = [self._connection.fileno(), self._wakeup_reader, *pids]
        readable = select.select(descriptors, [], [])[0]
        for descriptor in pids.keys() & readable:
            self._receive_result(pids[descriptor])
        if self._wakeup_reader in readable:
            os.read(self._wakeup_reader, 65536)
            self._reap_children()
        if self._connection.fileno() in readable:
            if not (data := self._connection.recv(MAX_MESSAGE_BYTE_COUNT)):
                return False
            self._handle_request(msgspec.msgpack.decode(data, type=StartTask | KillIdle))
        return True

    def _handle_request(self, request: StartTask | KillIdle) -> None:
        idle_pids = [pid for pid, child in self._children.items() if child.is_idle]
        if isinstance(request, KillIdle):
            self._kill_children(idle_pids)
        elif idle_pids and request.task.kind == "job":
            self._replace_idle_child(idle_pids[0], request.task)
        else:
            self._fork_task(request.task)

    def _replace_idle_child(self, pid: int, task: Task) -> None:
        """The launcher now counts only `task`, so processes of another size must exit first."""
        child = self._children[pid]
        if (child.task.size, child.task.process_limit) != (task.size, task.process_limit):
            self._kill_children([pid])
            self._fork_task(task)
            return
        child.task, child.is_idle = task, False
        with contextlib.suppress(ConnectionError):  # Reaping it reports the task as lost.
            child.channel.send(msgspec.msgpack.encode(task))
        self._send(TaskStarted(task, pid))

    def _fork_task(self, task: Task) -> None:
        self._tasks.preload_inputs(task)
        gc.freeze()  # A collection in a child would otherwise copy every inherited page.
        sys.stdout.flush()
        server_pid = os.getpid()
        channel, child_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with child_channel:
            try:
                pid = os.fork()
            except OSError as error:
                channel.close()
                reason = f"fork: {error}; check ulimit -u, the cgroup's pids.max and free memory"
                result = self._tasks.create_failure(task, reason)
                self._send(TaskEnded(result))
                return
            if pid == 0:
                channel.close()
                self._run_child(task, server_pid, child_channel)
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.setpgid(pid, pid)  # The child does the same; either can be first.
        channel.setblocking(False)
        self._children[pid] = _Child(channel, task)
        self._send(TaskStarted(task, pid))

    def _run_child(self, task: Task, server_pid: int, channel: socket.socket) -> NoReturn:
        def receive_task() -> Task:
            nonlocal task
            task = msgspec.msgpack.decode(channel.recv(MAX_MESSAGE_BYTE_COUNT), type=Task)
            return task

        try:
            die_with_parent(server_pid)
            os.setpgid(0, 0)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            self._connection.close()
            os.close(self._wakeup_reader)
            os.close(self._wakeup_writer)
            for child in self._children.values():
                child.channel.close()
            for result, is_idle in self._tasks.execute_tasks(task, self._machine, receive_task):
                sys.stdout.flush()
                channel.send(msgspec.msgpack.encode(TaskEnded(result, is_idle)))
        except BaseException as error:
            traceback.print_exc()
            result = self._tasks.create_failure(task, format_user_error(error))
            channel.send(msgspec.msgpack.encode(TaskEnded(result)))
        finally:
            os._exit(0)

    def _receive_result(self, pid: int) -> None:
        child = self._children[pid]
        try:
            data = child.channel.recv(MAX_MESSAGE_BYTE_COUNT)
        except (BlockingIOError, ConnectionError):
            return
        child.has_closed_channel = not data
        if data:
            message = msgspec.msgpack.decode(data, type=TaskEnded)
            if message.is_idle:
                child.is_idle = True
                self._children[pid] = self._children.pop(pid)  # The launcher's order of reuse.
                self._send(message)
            else:
                child.result = message.result

    def _reap_children(self) -> None:
        while True:
            try:
                pid, wait_status = os.waitpid(-1, os.WNOHANG)
            except ChildProcessError:
                return
            if pid == 0:
                return
            if child := self._children.get(pid):
                _kill_process_group(pid)
                _reap_process_group(pid)
                self._receive_result(pid)
                self._children.pop(pid).channel.close()
                if not child.is_idle:
                    self._send(
                        TaskEnded(child.result or _report_loss(child.task, pid, wait_status))
                    )

    def _kill_children(self, pids: list[int]) -> None:
        for pid in pids:
            _kill_process_group(pid)
        for pid in pids:
            _reap_process_group(pid)
            self._children.pop(pid).channel.close()

    def _send(self, message: TaskStarted | TaskEnded) -> None:
        self._connection.send(msgspec.msgpack.encode(message))


def _report_loss(task: Task, pid: int, wait_status: int) -> TaskResult:
    exit_code = os.waitstatus_to_exitcode(wait_status)
    cause = f"signal {-exit_code}" if exit_code < 0 else f"exit status {exit_code}"
    return TaskResult(task=task, outcome="lost", reason=f"process {pid} ended with {cause}")


def _kill_process_group(group_id: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group_id, signal.SIGKILL)


def _reap_process_group(group_id: int) -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            os.waitpid(-group_id, 0)


def main() -> NoReturn:
    descriptor, launcher_pid = map(int, sys.argv[1:3])
    die_with_parent(launcher_pid)
    become_subreaper()
    server = ForkServer(
        socket.socket(fileno=descriptor), msgspec.json.decode(sys.argv[3], type=Resources)
    )
    sys.path.append(os.getcwd())  # For "module:function" factories; last, so it shadows nothing.
    server.serve_tasks()
    sys.stdout.flush()
    os._exit(0)  # Skips the interpreter's slow finalisation of PyTorch.


if __name__ == "__main__":
    main()
