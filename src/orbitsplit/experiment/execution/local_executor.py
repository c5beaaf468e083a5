"""Runs tasks on this machine through a fork server, and kills those that hang."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.instruction_sets import find_limit, limit_environment
from orbitsplit.backends.processes import continue_at_pipe_close
from orbitsplit.backends.socket_directory import remove_orphaned_socket_directories
from orbitsplit.backends.step_progress import STANDING_HOSTS_GROUP, StepTimes, create_table_file
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.watchdog import Watchdog
from orbitsplit.errors import JobError
from orbitsplit.experiment.execution.capacity import (
    Resources,
    add_hosts_resources,
    can_fit,
    count_standing_hosts,
    estimate_inherited_resources,
    estimate_shared_resources,
    measure_machine,
)
from orbitsplit.experiment.execution.executor import Task, TaskResult, create_split
from orbitsplit.experiment.execution.memory_watch import has_free_memory
from orbitsplit.experiment.execution.server_messages import (
    CancelTask,
    PrepareReport,
    StartTask,
    StopHosts,
    TaskEnded,
    TaskStarted,
)
from orbitsplit.experiment.job.checkpoint_request import request_checkpoints
from orbitsplit.hash_seed import build_job_environment
from orbitsplit.records.layout import STATUS_FILE
from orbitsplit.records.machine import Platform
from orbitsplit.records.run import Run
from orbitsplit.system_limits import MAX_PROCESS_COUNT, MAX_SHARED_JOB_COUNT, open_standard_streams
from orbitsplit.user_code.artifacts import remove_orphaned_workspaces

SERVER_ENVIRONMENT = {
    # Every process computes on one thread, which also makes forking safe.
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    # If PyTorch sees a GPU, even a backward pass on the CPU starts a thread for that device, and
    # autograd then fails in each forked worker. No task computes on a GPU.
    "CUDA_VISIBLE_DEVICES": "",
    # With glibc's defaults, every training step maps and unmaps its buffers.
    "MALLOC_TRIM_THRESHOLD_": "1073741824",
    "MALLOC_MMAP_THRESHOLD_": "33554432",
    "MALLOC_ARENA_MAX": "1",  # `malloc_trim` does not return the top of a thread's own arena.
    # Cached padding of PyTorch's aligned blocks keeps them from coalescing, so heaps grow.
    "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0",
}
SHUTDOWN_TIMEOUT_S = 5.0


def build_server_environment(instruction_set: str) -> dict[str, str]:
    return limit_environment(build_job_environment() | SERVER_ENVIRONMENT, instruction_set)


@dataclass
class _RunningTask:
    pid: int | None = None
    status_time_ns: int = 0
    progress: object = None  # Of a job, from its status.json.
    has_status: bool = False  # Of this attempt, so the job has built its world.
    is_finishing: bool = False
    is_preempted: bool = False
    kill_reason: str = ""
    cancelled: set[Task] = field(default_factory=set)  # among its members


class LocalExecutor:
    """The `Executor` for one machine. Use it from one thread."""

    def __init__(self, machine: Resources | None = None, keeps_idle_hosts: bool = False) -> None:
        """With `keeps_idle_hosts`, standing hosts stop only when another task needs their room."""
        open_standard_streams()
        self._keeps_idle_hosts = keeps_idle_hosts
        self._running: dict[Task, _RunningTask] = {}
        self._hosts: dict[str, Resources] = {}  # What standing hosts occupy, by key.
        self._results: list[TaskResult] = []
        self._poller = Poller()
        self._machine = machine or measure_machine()
        self._max_task_count = MAX_PROCESS_COUNT  # until memory runs out despite the estimates
        self._instruction_limit = ""  # of the fork server
        self._start_server()

    def select_platform(self, task: Task) -> Platform:
        # It imports NumPy, which would delay the start of the fork server.
        from orbitsplit.backends.build_identity import describe_platform

        return describe_platform(task.instruction_set)

    def has_capacity(self, task: Task) -> bool:
        if self._needs_other_server(task):
            return not self._running
        machine = self._machine
        return not self._running or (
            len(self._running) < self._max_task_count
            and self._can_fit(task, self._list_used_hosts(task))
            and has_free_memory(estimate_shared_resources(task, machine).memory_byte_count, machine)
        )

    def start_task(self, task: Task) -> None:
        if self._needs_other_server(task):
            self._stop_server()
            self._hosts.clear()
            self._instruction_limit = find_limit(task.instruction_set)
            self._start_server()
        if not self._can_fit(task, self._hosts.keys()):
            self._stop_idle_hosts(task)
        add_hosts_resources(self._hosts, task, self._machine)
        self._running[task] = _RunningTask()
        self._connection.send_frame(StartTask(task))

    def prepare_jobs(self, task: Task) -> None:
        """The checks load the inputs on this machine."""

    def prepare_report(self) -> None:
        self._connection.send_frame(PrepareReport())

    def cancel_task(self, task: Task) -> None:
        """Kill `task` if it is running. It still yields one result. Its cohort is split."""
        for cohort, running in self._running.items():
            if task in cohort.list_members():
                running.cancelled.add(task)
                self._connection.send_frame(CancelTask(cohort))

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        if not self._keeps_idle_hosts:
            self._stop_idle_hosts()
        self._poller.dispatch_events(timeout_s)
        if self._connection.is_closed:
            self._restart_server()
        self._watch_processes()
        results, self._results = self._results, []
        return results

    def wait_for_repairs(self) -> None:
        """A task writes its own directory, so no file is replaced after its result."""

    def save_checkpoints(self) -> None:
        # It does not use the connection, whose read a signal may have interrupted.
        pids = {
            Path(member.directory): running.pid
            for task, running in self._running.items()
            if task.kind == "job" and running.pid
            for member in task.list_members()
        }
        request_checkpoints(pids, lambda directory: os.path.exists(f"/proc/{pids[directory]}"))

    def close(self) -> None:
        with contextlib.closing(self._poller):
            self._stop_server()

    def _needs_other_server(self, task: Task) -> bool:
        """Libraries choose their instructions when the fork server loads them."""
        return (
            bool(task.instruction_set)
            and find_limit(task.instruction_set) != self._instruction_limit
        )

    def _stop_server(self) -> None:
        self._connection.close()
        try:
            if self._has_started_task:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self._server.wait(SHUTDOWN_TIMEOUT_S)  # It kills and reaps its descendants.
        finally:
            self._server.kill()
            self._server.wait()
            self._pipe_writer.close()
            remove_orphaned_socket_directories()
            remove_orphaned_workspaces()

    def _can_fit(self, task: Task, hosts_keys: Iterable[str]) -> bool:
        hosts = {key: self._hosts[key] for key in hosts_keys if key in self._hosts}
        if task.hosts_key:
            add_hosts_resources(hosts, task, self._machine)
            job_count = sum(other.hosts_key == task.hosts_key for other in self._running)
            if job_count >= MAX_SHARED_JOB_COUNT and count_standing_hosts(task, self._machine) > 1:
                return False
        demands = [*hosts.values(), estimate_shared_resources(task, self._machine)]
        demands.append(estimate_inherited_resources([task, *self._running]))
        for other, running in self._running.items():
            demand = estimate_shared_resources(other, self._machine, running.is_finishing)
            # Jobs and short tasks compete for cores only with their own kind, so that a
            # verification neither waits for a job to end nor delays the next one.
            is_same_class = (other.kind == "job") == (task.kind == "job")
            demands.append(demand if is_same_class else demand._replace(core_count=0))
        return can_fit(demands, self._machine)

    def _list_used_hosts(self, *tasks: Task) -> set[str]:
        return {task.hosts_key for task in (*self._running, *tasks)}

    def _stop_idle_hosts(self, *next_tasks: Task) -> None:
        for key in self._hosts.keys() - self._list_used_hosts(*next_tasks):
            del self._hosts[key]
            self._connection.send_frame(StopHosts(key))

    def _handle_frame(self, header: memoryview, payload: memoryview) -> None:
        message = msgspec.msgpack.decode(header, type=TaskStarted | TaskEnded)
        if isinstance(message, TaskStarted):
            self._running[message.task].pid = message.pid
            self._has_started_task = True
        else:
            result = message.result
            running = self._running.pop(result.task)
            if result.is_out_of_memory:
                self._max_task_count = max(2 * len(self._running) // 3, 1)
            elif result.task.kind == "job" and result.outcome == "completed":
                self._max_task_count += 1
            reason = running.kill_reason or result.reason
            result = replace(result, reason=reason, is_preempted=running.is_preempted)
            self._results += _divide_result(result, running.cancelled)

    def _start_server(self) -> None:
        stream, server_end = socket.socketpair()
        table_descriptor = create_table_file()
        self._step_times = StepTimes(table_descriptor)
        arguments = [str(server_end.fileno()), str(os.getpid()), json.dumps(self._machine)]
        arguments.append(str(table_descriptor))
        read_descriptor, write_descriptor = os.pipe()
        self._pipe_writer = open(write_descriptor, "wb")  # noqa: SIM115
        with server_end, open(table_descriptor, "rb"), open(read_descriptor, "rb"):
            self._server = subprocess.Popen(
                [sys.executable, "-P", "-m", "orbitsplit.experiment.fork_server", *arguments],
                stdin=subprocess.DEVNULL,
                pass_fds=[server_end.fileno(), table_descriptor, read_descriptor],
                env=build_server_environment(self._instruction_limit),
                start_new_session=True,  # Ctrl-C reaches only the launcher.
            )
            continue_at_pipe_close(read_descriptor, self._server.pid)
        self._connection = Connection(stream, self._poller, self._handle_frame)
        self._watchdog = Watchdog(self._server.pid)
        self._has_started_task = False

    def _restart_server(self) -> None:
        exit_code = self._server.wait()
        self._pipe_writer.close()
        if exit_code >= 0:
            raise JobError(f"the fork server ended with exit status {exit_code}")
        wait_for_session(self._server.pid)
        reason = f"the fork server (process {self._server.pid}) ended with signal {-exit_code}"
        self._results += [
            TaskResult(task=member, outcome="lost", reason=reason)
            for task in self._running
            for member in task.list_members()
        ]
        self._running.clear()
        self._hosts.clear()
        self._start_server()

    def _watch_processes(self) -> None:
        if not self._running:
            return
        progress: dict[int, object] = {}
        for task, running in self._running.items():
            if (task.kind == "job" or task.is_preemptible) and running.pid:
                _read_status(task, running)
                group_id = STANDING_HOSTS_GROUP if task.has_standing_pool else running.pid
                is_building = task.hosts_key and not running.has_status  # Others take those steps.
                step_time_ns = 0 if is_building else self._step_times.get_time_ns(group_id)
                progress[running.pid] = (running.progress, step_time_ns)
        timeout_s = min(task.hang_timeout_s for task in self._running)
        preemptible_pids = self._list_preemptible_pids()
        reasons = self._watchdog.kill_hung_processes(timeout_s, progress, preemptible_pids)
        for running in self._running.values():
            if reason := reasons.get(running.pid or 0):
                running.kill_reason, running.is_preempted = reason, running.pid in preemptible_pids

    def _list_preemptible_pids(self) -> list[int]:
        """A job on standing workers runs the user's code only while it builds its world."""
        return [
            running.pid
            for task, running in self._running.items()
            if task.is_preemptible
            and running.pid
            and not (task.has_standing_pool and running.has_status)
        ]


def _divide_result(result: TaskResult, cancelled: set[Task]) -> Sequence[TaskResult]:
    """Return each member's result. Only a job alone can be blamed for a failure or a shortage."""
    task = result.task
    if result.members or not task.members:
        return result.members or [result]
    if result.outcome == "lost" and not result.is_out_of_memory:
        return [replace(result, task=member) for member in task.members]
    labels = [0] * len(task.members) if cancelled else []
    return [
        replace(result, task=own.task) if own.task in cancelled else own
        for own in create_split(task, result.reason, labels).members
    ]


def _read_status(task: Task, running: _RunningTask) -> None:
    """In a cohort, the latest of the members' statuses counts."""
    paths = [Path(member.directory, STATUS_FILE) for member in task.list_members()]
    try:
        time_ns, path = max((path.stat().st_mtime_ns, path) for path in paths)
    except FileNotFoundError:
        return
    if time_ns != running.status_time_ns:
        # The first may be that of an earlier attempt.
        running.has_status, running.status_time_ns = bool(running.status_time_ns), time_ns
        status = Run(path.parent).status or {}
        running.progress = [status.get(key) for key in ("state", "time_s", "evaluated_version")]
        is_finishing = running.has_status and status.get("state") == "finishing"
        running.is_finishing = is_finishing or (running.is_finishing and bool(task.members))


def wait_for_session(session_id: int) -> None:
    """Wait for the killed server's descendants, which the kernel kills in turn."""
    deadline_s = time.monotonic() + SHUTDOWN_TIMEOUT_S
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            # Zombies remain if init does not reap them.
            while os.getsid(pid) == session_id and time.monotonic() < deadline_s:
                time.sleep(0.02)
