"""The process that imports the simulator once and forks one child for each task.

The launcher may have threads, or may have used PyTorch's thread pool, so it cannot fork safely.
It starts this module in a fresh interpreter instead, with the arguments SOCKET_DESCRIPTOR,
LAUNCHER_PID, the machine's `Resources` as JSON, and the descriptor of the `StepTimes`.
 Each child leads its own process group, which
the server kills and reaps before it reports the child's result: a resumed job never meets a process
of the previous attempt. So standing hosts that keep a lost job's files open are killed too.
"""

import contextlib
import gc
import os
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.forking import fork_child
from orbitsplit.backends.job_directories import record_blob_sharing, release_job
from orbitsplit.backends.processes import become_subreaper, die_with_parent
from orbitsplit.backends.socket_directory import SocketDirectory, remove_orphaned_socket_directories
from orbitsplit.backends.step_progress import StepTimes
from orbitsplit.backends.termination import defer_termination
from orbitsplit.backends.transport import Connection, Poller, RequestStream
from orbitsplit.errors import format_user_error
from orbitsplit.experiment.execution.capacity import Resources, count_standing_hosts
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.execution.memory_watch import MemoryWatch
from orbitsplit.experiment.execution.server_messages import (
    CancelTask,
    PrepareReport,
    StartTask,
    StopHosts,
    TaskEnded,
    TaskStarted,
)
from orbitsplit.records.layout import WORKSPACE_PLAN_FILE
from orbitsplit.system_limits import MAX_PROCESS_COUNT, open_standard_streams, set_task_count
from orbitsplit.user_code.artifacts import remove_orphaned_workspaces

PROCESS_REDUCTION_FACTOR = 4  # for a job that has run out of memory by itself


@dataclass
class _Child:
    task: Task
    connection: Connection
    inodes: list[int] | None  # of its members' directories at its start
    result: TaskResult | None = None
    is_cancelled: bool = False


class _StandingHosts(NamedTuple):
    parent_pid: int
    host_count: int
    directory: SocketDirectory


class ForkServer:
    """Serves tasks until the launcher closes the connection."""

    def __init__(self, stream: socket.socket, machine: Resources) -> None:
        gc.disable()  # It would add a third to each import, and every fork freezes all objects.
        from orbitsplit.experiment import tasks

        self._tasks = tasks
        self._machine = machine
        self._memory_watch = MemoryWatch(machine)
        self._poller = Poller()
        self._launcher = Connection(stream, self._poller, self._handle_request)
        self._children: dict[int, _Child] = {}  # By pid.
        self._hosts: dict[str, _StandingHosts] = {}  # By key.
        self._dying_groups: list[int] = []
        wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._poller.add_descriptor(wakeup_reader, lambda _: self._reap_children(wakeup_reader))
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)

    def serve_tasks(self) -> None:
        try:
            while not self._launcher.is_closed:
                timeout_s = self._memory_watch.get_timeout_s() if self._children else None
                self._poller.dispatch_events(timeout_s)
                self._prevent_memory_exhaustion()
                self._end_displaced_jobs()
                set_task_count(len(self._children))
            # A killed launcher's signal follows the close, and must not interrupt the clean-up.
            _ignore_stop_signals()
        finally:
            for key in list(self._hosts):
                self._stop_hosts(key)
            for pid in self._children:
                self._kill_group(pid)
            self._reap_groups()
            remove_orphaned_socket_directories()
            remove_orphaned_workspaces()

    def _handle_request(self, header: memoryview, payload: memoryview) -> None:
        request = msgspec.msgpack.decode(
            header, type=StartTask | CancelTask | StopHosts | PrepareReport
        )
        if isinstance(request, PrepareReport):
            with self._memory_watch.interrupt_when_due(self._prevent_memory_exhaustion):
                self._tasks.preload_report()
            return
        if isinstance(request, StopHosts):
            self._stop_hosts(request.hosts_key)
            return
        task = request.task
        if isinstance(request, CancelTask):
            for pid in [pid for pid, child in self._children.items() if child.task == task]:
                # It is not lost, so its standing hosts go on with their other jobs.
                self._children[pid].result = self._tasks.create_failure(task, "it was cancelled")
                self._children[pid].is_cancelled = True
                self._end_task(pid, "")
            return
        with self._memory_watch.interrupt_when_due(self._prevent_memory_exhaustion):
            refusal = self._tasks.preload_inputs(task, self._machine)
        if refusal:
            self._launcher.send_frame(TaskEnded(refusal))
            return
        if task.kind == "job":
            self._reap_groups()  # The launcher no longer counts their processes.
        try:
            hosts = self._start_hosts(task) if task.hosts_key else None
            pid, stream = self._fork_group(partial(self._run_task, task, hosts))
        except OSError as error:
            reason = f"fork: {error}; check ulimit -u, the cgroup's pids.max and free memory"
            self._launcher.send_frame(TaskEnded(self._tasks.create_failure(task, reason)))
            return
        connection = Connection(stream, self._poller, partial(self._receive_result, pid))
        self._children[pid] = _Child(task, connection, _read_inodes(task))
        self._launcher.send_frame(TaskStarted(task, pid))

    def _prevent_memory_exhaustion(self) -> None:
        """Stop idle standing hosts, or else the newest task. A job continues from its checkpoint."""
        tasks = {pid: child.task for pid, child in self._children.items()}
        idle_keys = self._hosts.keys() - {task.hosts_key for task in tasks.values()}
        is_reducible = len(tasks) > 1 or bool(idle_keys) or any(map(_can_shrink, tasks.values()))
        shortage = self._memory_watch.find_shortage(is_reducible)
        if shortage is None:
            return
        for key in idle_keys:
            self._stop_hosts(key)
        self._reap_groups()
        # A spread job's nodes are on other machines.
        pids = [pid for pid, task in tasks.items() if not task.encoded_agents]
        if idle_keys or not pids:
            return
        task, process_limit = tasks[pids[-1]], None
        if len(tasks) == 1:
            process_count = min(shortage.process_count, task.process_limit or MAX_PROCESS_COUNT)
            process_limit = max(process_count // PROCESS_REDUCTION_FACTOR, 1)
        self._children[pids[-1]].result = TaskResult(
            task=task,
            outcome="lost" if len(tasks) > 1 or task.kind == "job" else "invalid_input",
            reason=shortage.reason,
            is_out_of_memory=True,
            process_limit=process_limit,
        )
        self._children[pids[-1]].is_cancelled = True
        self._end_task(pids[-1], "")
        if not self._children:  # They may keep the job's freed memory.
            self._stop_hosts(task.hosts_key)
        self._reap_groups()

    def _end_displaced_jobs(self) -> None:
        """A job writes by path, and its launcher, which checks that too, may be suspended."""
        for pid, child in list(self._children.items()):
            if pid in self._children and _read_inodes(child.task) not in (None, child.inodes):
                self._end_task(pid, f"another directory has replaced {child.task.directory}")

    def _start_hosts(self, task: Task) -> _StandingHosts:
        """Return the standing hosts of `task`, which start if necessary."""
        if task.hosts_key not in self._hosts:
            directory, host_count = SocketDirectory(), count_standing_hosts(task, self._machine)
            if task.size and task.size.shares_blobs:
                record_blob_sharing(directory.path)
            pid, stream = self._fork_group(
                lambda _: self._tasks.run_hosts(task, self._machine, directory.path)
            )
            stream.close()
            self._hosts[task.hosts_key] = _StandingHosts(pid, host_count, directory)
        return self._hosts[task.hosts_key]

    def _stop_hosts(self, key: str) -> None:
        if hosts := self._hosts.pop(key, None):
            self._kill_group(hosts.parent_pid)
            hosts.directory.close()

    def _fork_group(self, main: Callable[[socket.socket], None]) -> tuple[int, socket.socket]:
        def run_group(stream: socket.socket) -> None:
            os.setpgid(0, 0)
            signal.set_wakeup_fd(-1)
            for signal_number in (signal.SIGCHLD, signal.SIGCONT):
                signal.signal(signal_number, signal.SIG_DFL)
            gc.enable()
            main(stream)

        gc.freeze()  # A collection in a child would otherwise copy every inherited page.
        sys.stdout.flush()
        pid, stream = fork_child(run_group)
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.setpgid(pid, pid)  # The child does the same; either can be first.
        return pid, stream

    def _run_task(self, task: Task, hosts: _StandingHosts | None, stream: socket.socket) -> None:
        if StepTimes.current:
            StepTimes.current.group_id = os.getpid()
        try:
            if hosts:
                limited = replace(task, process_limit=hosts.host_count)
                result = self._tasks.execute_task(limited, self._machine, hosts.directory.path)
            else:
                result = self._tasks.execute_task(task, self._machine, None)
        except BaseException as error:
            traceback.print_exc()
            result = self._tasks.create_failure(task, format_user_error(error))
        sys.stdout.flush()
        RequestStream(stream).send(replace(result, task=task))

    def _receive_result(self, pid: int, header: memoryview, payload: memoryview) -> None:
        self._children[pid].result = msgspec.msgpack.decode(header, type=TaskResult)

    def _reap_children(self, wakeup_reader: int) -> None:
        os.read(wakeup_reader, 65536)
        with contextlib.suppress(ChildProcessError):
            while (status := os.waitpid(-1, os.WNOHANG))[0]:
                pid, exit_code = status[0], os.waitstatus_to_exitcode(status[1])
                cause = f"signal {-exit_code}" if exit_code < 0 else f"exit status {exit_code}"
                if pid in self._children:
                    self._end_task(pid, f"process {pid} ended with {cause}")
                for key in [key for key, hosts in self._hosts.items() if hosts.parent_pid == pid]:
                    self._handle_lost_hosts(
                        key, "a process that it shared with other jobs has exited"
                    )

    def _end_task(self, pid: int, loss_reason: str) -> None:
        child = self._children[pid]
        self._kill_group(pid)
        _reap_group(self._dying_groups.pop())
        has_workspace = os.path.exists(f"{child.task.directory}/{WORKSPACE_PLAN_FILE}")
        child.connection.read_input()
        was_killed = child.is_cancelled or child.result is None
        if has_workspace and was_killed:
            remove_orphaned_workspaces()
        child.connection.close()
        del self._children[pid]
        result = child.result or self._tasks.create_failure(child.task, loss_reason, "lost")
        hosts = self._hosts.get(child.task.hosts_key)
        is_released = not hosts or release_job(hosts.directory.path, pid, was_killed)
        if not is_released and result.outcome == "lost":
            self._handle_lost_hosts(
                child.task.hosts_key, "a job that shared its processes was lost"
            )
        self._launcher.send_frame(TaskEnded(result))

    def _handle_lost_hosts(self, key: str, reason: str) -> None:
        self._stop_hosts(key)
        self._reap_groups()
        for pid in [pid for pid, child in self._children.items() if child.task.hosts_key == key]:
            self._end_task(pid, reason)

    def _kill_group(self, group_id: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group_id, signal.SIGKILL)
        self._dying_groups.append(group_id)

    def _reap_groups(self) -> None:
        while self._dying_groups:
            _reap_group(self._dying_groups.pop())


def _can_shrink(task: Task) -> bool:
    """Return whether it is a job that could run in fewer processes, or be verified afterwards."""
    return task.kind == "job" and (task.process_limit != 1 or task.is_verified)


def _read_inodes(task: Task) -> list[int] | None:
    with contextlib.suppress(OSError):
        if task.kind == "job":
            return [os.stat(member.directory).st_ino for member in task.list_members()]
    return None


def _reap_group(group_id: int) -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            os.waitpid(-group_id, 0)


def _ignore_stop_signals() -> None:
    for signal_number in (signal.SIGTERM, signal.SIGCONT):
        signal.signal(signal_number, lambda *_: None)  # SIG_IGN would report a pending signal.


def _interrupt_server() -> NoReturn:
    _ignore_stop_signals()
    raise KeyboardInterrupt


def _check_launcher(launcher_pid: int) -> None:
    if os.getppid() != launcher_pid:
        _interrupt_server()


def main() -> NoReturn:
    open_standard_streams()
    descriptor, launcher_pid = map(int, sys.argv[1:3])
    die_with_parent(launcher_pid)
    become_subreaper()
    StepTimes.current = StepTimes(int(sys.argv[4]))
    server = ForkServer(
        socket.socket(fileno=descriptor), msgspec.json.decode(sys.argv[3], type=Resources)
    )
    # From here on it outlives a killed launcher for long enough to remove the sockets.
    defer_termination()
    signal.signal(signal.SIGCONT, lambda *_: _check_launcher(launcher_pid))
    try:
        die_with_parent(launcher_pid, signal.SIGCONT)  # SIGTERM would not wake a stopped server.
        server.serve_tasks()
    except KeyboardInterrupt:
        os.kill(os.getpid(), signal.SIGKILL)  # A launcher that is alive restarts it.
    sys.stdout.flush()
    os._exit(0)  # Skips the interpreter's slow finalisation of PyTorch.


if __name__ == "__main__":
    main()
