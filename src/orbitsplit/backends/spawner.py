"""Starts and kills the host processes of one job."""

import socket
from collections.abc import Iterable
from functools import partial
from typing import Any, Protocol

from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.blob_connection import can_share_blobs
from orbitsplit.backends.cohort_files import open_run_files
from orbitsplit.backends.core_groups import confine_host, list_core_groups
from orbitsplit.backends.descriptions import describe_process
from orbitsplit.backends.forking import ChildTable
from orbitsplit.backends.frames import StartJob
from orbitsplit.backends.host_process import HostProcess, count_free_descriptors
from orbitsplit.backends.hosted_job import JobInputs
from orbitsplit.backends.peers import UnixPeers
from orbitsplit.backends.socket_directory import SocketDirectory, open_short_path
from orbitsplit.backends.transport import Poller
from orbitsplit.backends.workers.pool import NetworkFactory, PoolSettings, WorkerPool
from orbitsplit.backends.workers.sizing import choose_pool_size
from orbitsplit.learning.memory import occupy_free_heap
from orbitsplit.simulation.control import CommandLog
from orbitsplit.system_limits import count_cores


class Spawner(Protocol):
    poller: Poller  # the coordinator runs it while it waits
    start_request: StartJob  # the first frame to each host

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> Iterable[socket.socket]:
        """Start `hosts`, and return the coordinator's connection to each."""

    def kill_hosts(self, hosts: list[int]) -> None: ...

    def handle_death(self, host: int) -> None:
        """`host` has died unplanned. The others must still be able to finish the slot."""

    def take_moved_hosts(self) -> set[int]:
        """Return the hosts that have restarted on another machine since the last call."""

    def describe_processes(self) -> list[dict[str, Any]]: ...

    def close(self) -> None: ...


class ForkSpawner:
    """Forks processes that serve this job alone, and so can be killed by its faults."""

    def __init__(
        self, assignment: Assignment, create_network: NetworkFactory | None = None
    ) -> None:
        world, placement, _ = self._assignment = assignment
        self._children = ChildTable()
        self._core_groups = list_core_groups(world, placement)
        self._socket_directory = SocketDirectory()
        self.poller = Poller()
        size = choose_pool_size(count_cores(), placement.host_count, world.node_table.relay_count)
        self.pool_directory = self._socket_directory.path
        settings = PoolSettings(
            self.pool_directory, size, world.get_learner, create_network, can_share_blobs(world)
        )
        self._pool = WorkerPool(settings._replace(can_pause=not create_network), self.poller)
        self.start_request = StartJob()
        self._descriptions: dict[int, dict[str, Any]] = {}

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> list[socket.socket]:
        with occupy_free_heap():
            streams = self._children.start_children(hosts, partial(self._serve_job, command_log))
        world, placement, _ = self._assignment
        for host in hosts:
            pid = self._children.pids[host]
            self._descriptions[host] = describe_process(world, placement, host, pid)
        return streams

    def kill_hosts(self, hosts: list[int]) -> None:
        self._children.kill_children(hosts)

    def handle_death(self, host: int) -> None:
        """The pool drops the requests of `host` when its connection closes."""

    def take_moved_hosts(self) -> set[int]:
        return set()

    def describe_processes(self) -> list[dict[str, Any]]:
        return [self._descriptions[host] for host in sorted(self._descriptions)]

    def close(self) -> None:
        self.kill_hosts(list(self._children.pids))
        self._pool.close()
        self.poller.close()
        self._socket_directory.close()

    def _serve_job(self, command_log: CommandLog, index: int, stream: socket.socket) -> None:
        world, placement, run_directory = assignment = self._assignment
        confine_host(self._core_groups, index)
        poller = Poller(can_share_blobs(world))
        descriptor_count = count_free_descriptors(placement.host_count, poller.shares_blobs) // 2
        create_storage = partial(open_run_files, world, run_directory, descriptor_count)
        with open_short_path(self._socket_directory.path) as directory:
            process = HostProcess(
                poller,
                index,
                partial(UnixPeers, directory, index, poller, descriptor_count),
                lambda *_: JobInputs(assignment, create_storage, command_log),
                directory,
            )
            process.add_coordinator(stream)
            process.serve_jobs(is_standing=False)
