"""Host processes that stand for a whole sweep, and serve their nodes in many jobs at once.

That saves each job its forks, page faults and exits, and lets enough jobs run within the process
limit to fill the cores (journal/standing-hosts.md). Every job has its own nodes, disks and logs.
If one dies other than by a scenario's crash, all are killed, and their jobs start again.
"""

import contextlib
import os
import select
import shutil
import socket
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from orbitsplit.backends.assignment import (
    Assignment,
    AssignmentReader,
    LearnerReader,
    write_assignment,
)
from orbitsplit.backends.cohort_files import open_run_files
from orbitsplit.backends.descriptions import describe_process
from orbitsplit.backends.forking import fork_children
from orbitsplit.backends.frames import StartJob
from orbitsplit.backends.host_files import create_history_logs
from orbitsplit.backends.host_migration import HostMigration, create_pid_table, open_pid_table
from orbitsplit.backends.host_process import HostProcess, count_free_descriptors
from orbitsplit.backends.hosted_job import JobInputs
from orbitsplit.backends.isolation import runs_user_code
from orbitsplit.backends.job_directories import (
    ASSIGNMENT_NAME,
    create_job_directory,
    get_job_directory,
    has_blob_sharing,
    has_open_host,
    list_job_ids,
    set_host_flags,
)
from orbitsplit.backends.peers import UnixPeers, connect_when_listening, create_unix_listener
from orbitsplit.backends.plugin_calls import PluginCaller, answer_call
from orbitsplit.backends.remote.remote_pools import RemotePools
from orbitsplit.backends.remote.standing_network import StandingNetwork, write_pool_settings
from orbitsplit.backends.socket_directory import open_short_path
from orbitsplit.backends.transport import Poller
from orbitsplit.backends.workers.pool import SOCKET_NAME, PoolSettings, WorkerPool
from orbitsplit.backends.workers.priority import lower_priority
from orbitsplit.backends.workers.sizing import PoolSize, choose_pool_size, count_worker_share
from orbitsplit.data.datasets import Dataset
from orbitsplit.errors import HostsLostError
from orbitsplit.learning.memory import occupy_free_heap
from orbitsplit.records.sync_queue import get_sync_queue
from orbitsplit.simulation.control import CommandLog
from orbitsplit.system_limits import MAX_SHARED_JOB_COUNT, count_cores
from orbitsplit.user_code.factories import forbid_factories


class StandingSettings(NamedTuple):
    directory: Path  # for the sockets and the jobs' assignments
    host_count: int
    pool_size: PoolSize
    has_network: bool = False  # Other machines may compute the jobs' rounds.


def run_standing_hosts(settings: StandingSettings, dataset: Dataset | None) -> None:
    """Start the hosts, and a pool for the jobs that train on `dataset`. Return when one exits."""
    forbid_factories()
    directory, host_count, pool_size, has_network = settings
    pool = dataset and WorkerPool(
        PoolSettings(
            directory,
            pool_size,
            LearnerReader(directory, dataset).get_learner,
            partial(StandingNetwork, directory) if has_network else None,
            has_blob_sharing(directory),
            is_lazy=True,  # The hosts' start would starve the workers, and jobs can have their own.
        ),
        Poller(),
    )
    pid_table, first_pids = create_pid_table(directory, host_count), []
    if host_count > 1:  # A job of one process is its own host, and shares only the pool.
        with occupy_free_heap():
            serve_jobs = partial(_serve_jobs, settings, pid_table)
            for pid, stream in fork_children(range(host_count), serve_jobs):
                first_pids.append(pid)
                stream.close()
    while True:
        exited_pid = os.wait()[0]
        host_pids = [pid_table[index] or pid for index, pid in enumerate(first_pids)]
        if exited_pid in host_pids or (pool and exited_pid == pool.dispatcher_pid):
            break


def _serve_jobs(
    settings: StandingSettings, pid_table: memoryview, index: int, stream: socket.socket
) -> None:
    shares_blobs = has_blob_sharing(settings.directory)
    descriptor_count = count_free_descriptors(settings.host_count, shares_blobs) // 2
    reader = AssignmentReader()

    def create_job(start: StartJob, call_plugin: PluginCaller) -> JobInputs:
        path = get_job_directory(settings.directory, start.job) / ASSIGNMENT_NAME
        assignment = reader.read_assignment(path, call_plugin)
        descriptor_limit = descriptor_count // MAX_SHARED_JOB_COUNT
        world, _, run_directory = assignment
        create_storage = partial(
            open_run_files, world, run_directory, descriptor_limit, request_wakeup
        )
        return JobInputs(assignment, create_storage, [])

    stream.close()
    # Other jobs have work for every core, so a message need not preempt a step of training.
    lower_priority(idle_core=None)
    poller = Poller(shares_blobs)
    request_wakeup = watch_syncs(poller)
    with open_short_path(settings.directory) as directory:
        create_peers = partial(UnixPeers, directory, index, poller, descriptor_count)
        migration = HostMigration(pid_table, index, poller)
        process = HostProcess(poller, index, create_peers, create_job, directory, migration)
        listener = create_unix_listener(directory / f"jobs-{index}")
        poller.add_descriptor(
            listener.fileno(), lambda _: process.add_coordinator(listener.accept()[0])
        )
        process.serve_jobs(is_standing=True)


def watch_syncs(poller: Poller) -> Callable[[], None]:
    """Return a function that makes the next completed sync wake `poller`.

    Most syncs complete before anything depends on them, and those cost no wake-up.
    """
    descriptor = get_sync_queue().event_descriptor

    def clear_event(mask: int) -> None:
        os.eventfd_read(descriptor)

    poller.add_descriptor(descriptor, clear_event, select.EPOLLONESHOT)
    return partial(poller.epoll.modify, descriptor, select.EPOLLIN | select.EPOLLONESHOT)


class StandingSpawner:
    """Connects one job to the standing hosts whose sockets are in `directory`."""

    def __init__(
        self, directory: Path, assignment: Assignment, remote_pools: RemotePools | None = None
    ) -> None:
        self._directory = directory
        self._assignment = assignment
        world, placement, run_directory = assignment
        has_own_pool = runs_user_code(world)
        self.poller = Poller()
        self.answer_call = partial(answer_call, world)
        with require_hosts_directory():
            job_id = create_job_directory(directory)
            self._job_directory = get_job_directory(directory, job_id)
            path = self._job_directory / ASSIGNMENT_NAME
            calls_plugins = write_assignment(path, assignment, includes_learner=not has_own_pool)
            write_pool_settings(self._job_directory, remote_pools)
            self._pool = self._start_pool(remote_pools) if has_own_pool else None
        self.pool_directory = self._job_directory if has_own_pool else directory
        self.start_request = StartJob(job_id, True, has_own_pool, calls_plugins)
        create_history_logs(world, len(placement.group_hosts), run_directory)
        self._streams: list[socket.socket] = []
        self._descriptions: list[dict[str, Any]] = []
        self._pid_table = memoryview(b"")

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> Iterator[socket.socket]:
        world, placement, _ = self._assignment
        with require_hosts_directory(), open_short_path(self._directory) as directory:
            set_host_flags(self._job_directory, len(hosts))
            for host in hosts:
                self._streams.append(stream := connect_when_listening(directory / f"jobs-{host}"))
                self._descriptions.append(describe_process(world, placement, host, 0))
                yield stream
            self._pid_table = open_pid_table(self._directory)

    def kill_hosts(self, hosts: list[int]) -> None:
        self.handle_death(hosts[0])

    def handle_death(self, host: int) -> None:
        raise HostsLostError(f"standing host {host} has exited, or has lost a disk or its pool")

    def take_moved_hosts(self) -> set[int]:
        return set()

    def describe_processes(self) -> list[dict[str, Any]]:
        """Any job's crash gives a host another pid."""
        for description, pid in zip(self._descriptions, self._pid_table, strict=False):
            description["pid"] = pid
        return self._descriptions

    def close(self) -> None:
        """Return once no host can write to the run directory any more."""
        for stream in self._streams:
            with contextlib.suppress(OSError):  # The host has already closed it.
                stream.shutdown(socket.SHUT_WR)
        for stream in self._streams:
            with contextlib.suppress(OSError):
                stream.setblocking(True)
                while stream.recv(65536):
                    pass
        if self._pool:
            self._pool.close()
        self.poller.close()
        if not has_open_host(self._job_directory):  # Otherwise the fork server needs the flags.
            shutil.rmtree(self._job_directory, ignore_errors=True)

    def _start_pool(self, remote_pools: RemotePools | None) -> WorkerPool:
        """Fork workers that inherit the user's code. Return once the hosts can connect."""
        world, placement, _ = self._assignment
        directory = self._job_directory
        size = choose_pool_size(count_cores(), placement.host_count, world.node_table.relay_count)
        create_network = remote_pools.create_network if remote_pools else None
        settings = PoolSettings(
            directory, size, world.get_learner, create_network, has_blob_sharing(self._directory)
        )
        settings = settings._replace(count_allowed_workers=self._count_allowed_workers)
        pool = WorkerPool(settings, self.poller)
        with open_short_path(directory) as short_directory:
            connect_when_listening(short_directory / SOCKET_NAME).close()
        return pool

    def _count_allowed_workers(self) -> int:
        return count_worker_share(count_cores(), len(list_job_ids(self._directory)))


@contextlib.contextmanager
def require_hosts_directory() -> Iterator[None]:
    """The fork server removes the directory of lost hosts before it kills their jobs."""
    try:
        yield
    except FileNotFoundError as error:
        raise HostsLostError(f"the standing hosts have exited: {error}") from error
