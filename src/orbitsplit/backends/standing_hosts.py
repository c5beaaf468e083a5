"""Host processes that stand for a whole sweep, and serve their nodes in many jobs at once.

That saves each job its forks, page faults and exits, and lets enough jobs run within the process
limit to fill the cores (journal/standing-hosts.md). Every job has its own nodes, disks and logs.
A standing host is never replaced: if one dies, all are killed, and their jobs start again.
"""

import contextlib
import gc
import itertools
import os
import select
import shutil
import socket
import struct
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from orbitsplit.backends.assignment import (
    Assignment,
    AssignmentReader,
    LearnerReader,
    format_assignment_name,
    write_assignment,
)
from orbitsplit.backends.blob_connection import can_share_blobs
from orbitsplit.backends.descriptions import describe_process
from orbitsplit.backends.forking import fork_children
from orbitsplit.backends.frames import StartJob
from orbitsplit.backends.host_files import RunFiles, create_history_logs
from orbitsplit.backends.host_process import HostProcess, count_free_descriptors
from orbitsplit.backends.isolation import runs_user_code
from orbitsplit.backends.peers import UnixPeers, connect_when_listening, create_unix_listener
from orbitsplit.backends.socket_directory import open_short_path
from orbitsplit.backends.transport import DeferredPoller, Poller
from orbitsplit.backends.workers.pool import SOCKET_NAME, PoolSettings, WorkerPool
from orbitsplit.backends.workers.priority import lower_priority
from orbitsplit.backends.workers.sizing import choose_pool_size
from orbitsplit.errors import HostsLostError
from orbitsplit.learning.memory import occupy_free_heap
from orbitsplit.records.sync_queue import get_sync_queue
from orbitsplit.simulation.control import CommandLog
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.storage import Storage
from orbitsplit.simulation.world import World
from orbitsplit.system_limits import MAX_SHARED_JOB_COUNT, count_cores

JOBS_PER_COLLECTION = 4
_CREDENTIALS = struct.Struct("iII")  # of SO_PEERCRED: pid, uid and gid


def run_standing_hosts(world: World, placement: Placement, directory: Path) -> None:
    """Start the hosts of jobs like `world`, with sockets in `directory`. Return when one exits."""
    size = choose_pool_size(count_cores(), placement.host_count, world.node_table.relay_count)
    learners = LearnerReader(directory, world.dataset)
    settings = PoolSettings(directory, size, learners.get_learner, None, can_share_blobs(world))
    # A job whose model holds the user's code has workers of its own, and so have those like it.
    pool = WorkerPool(settings._replace(is_lazy=not world.learner.can_train), Poller())
    serve_jobs = partial(_serve_jobs, world, placement, directory)
    with occupy_free_heap():
        for _, stream in fork_children(range(placement.host_count), serve_jobs):
            stream.close()
    os.wait()
    del pool  # Its dispatcher exits once the connection closes.


def _serve_jobs(
    inherited: World,
    placement: Placement,
    directory: Path,
    index: int,
    stream: socket.socket,
) -> None:
    descriptor_count = count_free_descriptors(placement.host_count) // 2
    reader, job_numbers = AssignmentReader(inherited.dataset), itertools.count(1)

    def create_job(start: StartJob) -> tuple[Assignment, Callable[[], Storage], CommandLog]:
        if next(job_numbers) % JOBS_PER_COLLECTION == 0:
            gc.collect()  # The objects of ended jobs form cycles, which hold memory and descriptors.
        assignment = reader.read_assignment(directory / start.assignment_path)
        descriptor_limit = descriptor_count // MAX_SHARED_JOB_COUNT
        world, _, run_directory = assignment
        create_storage = partial(RunFiles, world, run_directory, descriptor_limit, request_wakeup)
        return assignment, create_storage, []

    stream.close()
    # Other jobs have work for every core, so a message need not preempt a step of training.
    lower_priority(idle_core=None)
    poller = Poller(can_share_blobs(inherited))
    request_wakeup = watch_syncs(poller)
    # A grant follows each batch of envelopes, but none follows an exchange with sensors.
    # Unread descriptors of shared blobs count against `ulimit -n`, and at that limit nobody can send.
    is_deferred = index not in placement.group_hosts and not poller.shares_blobs
    peer_inputs = DeferredPoller(poller) if is_deferred else None
    with open_short_path(directory) as short_directory:
        create_peers = partial(
            UnixPeers, short_directory, index, poller, descriptor_count, input_poller=peer_inputs
        )
        process = HostProcess(
            poller,
            index,
            create_peers,
            create_job,
            short_directory,
            peer_inputs,
        )
        listener = create_unix_listener(short_directory / f"jobs-{index}")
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

    def __init__(self, directory: Path, assignment: Assignment) -> None:
        self._directory = directory
        self._assignment = assignment
        job_id = int.from_bytes(os.urandom(7))
        world, placement, run_directory = assignment
        pool_path = f"pool-{job_id}" if runs_user_code(world) else ""
        self.start_request = StartJob(job_id, format_assignment_name(job_id), pool_path)
        self.poller = Poller()
        with _require_directory():
            write_assignment(directory / self.start_request.assignment_path, assignment)
            self._pool = self._start_pool(directory / pool_path) if pool_path else None
        create_history_logs(world, len(placement.group_hosts), run_directory)
        self._streams: list[socket.socket] = []
        self._descriptions: list[dict[str, Any]] = []

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> Iterator[socket.socket]:
        world, placement, _ = self._assignment
        with _require_directory(), open_short_path(self._directory) as directory:
            for host in hosts:
                self._streams.append(stream := connect_when_listening(directory / f"jobs-{host}"))
                credentials = stream.getsockopt(
                    socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size
                )
                pid = _CREDENTIALS.unpack(credentials)[0]
                self._descriptions.append(describe_process(world, placement, host, pid))
                yield stream

    def kill_hosts(self, hosts: list[int]) -> None:
        self.handle_death(hosts[0])

    def handle_death(self, host: int) -> None:
        raise HostsLostError(f"standing host {host} has exited, or has lost a disk or its pool")

    def take_moved_hosts(self) -> set[int]:
        return set()

    def describe_processes(self) -> list[dict[str, Any]]:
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
            shutil.rmtree(self._directory / self.start_request.pool_path, ignore_errors=True)
        self.poller.close()
        (self._directory / self.start_request.assignment_path).unlink(missing_ok=True)

    def _start_pool(self, directory: Path) -> WorkerPool:
        """Fork workers that inherit the user's code. Return once the hosts can connect."""
        world, placement, _ = self._assignment
        directory.mkdir()
        size = choose_pool_size(count_cores(), placement.host_count, world.node_table.relay_count)
        settings = PoolSettings(directory, size, world.get_learner, None, can_share_blobs(world))
        pool = WorkerPool(settings, self.poller)
        with open_short_path(directory) as short_directory:
            connect_when_listening(short_directory / SOCKET_NAME).close()
        return pool


@contextlib.contextmanager
def _require_directory() -> Iterator[None]:
    """The fork server removes the directory of lost hosts before it kills their jobs."""
    try:
        yield
    except FileNotFoundError as error:
        raise HostsLostError(f"the standing hosts have exited: {error}") from error
