"""The host processes of one coordinator, which serve one job of a sweep after another.

Forking, faulting in and unmapping a process costs about as much as two rounds of its training
(journal/host-pool.md). A job starts with new nodes, sockets and disks either way.
"""

import contextlib
import gc
import os
import socket
import sys
from functools import partial
from pathlib import Path

import numpy as np

from orbitsplit.backends.assignment import Assignment, AssignmentFile
from orbitsplit.backends.exchanges import create_arena
from orbitsplit.backends.forking import ChildTable
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.host_process import HostProcess
from orbitsplit.backends.peers import UnixPeers
from orbitsplit.backends.shared_buffers import Region
from orbitsplit.learning.memory import occupy_free_heap
from orbitsplit.scenario import has_factory
from orbitsplit.simulation.control import CommandLog
from orbitsplit.simulation.world import World

_START_SIGNAL = b"\0"  # no frame from the coordinator to an idle host begins with it


def is_poolable(world: World) -> bool:
    """Return whether a host may run `world` before or after another job.

    The user's code and PyTorch could carry state between jobs. Images that the learner reorders
    would be copied by every host.
    """
    return (
        not has_factory(world.scenario)
        and "torch" not in sys.modules
        and np.may_share_memory(world.learner.setup.images, world.dataset.train_images)
    )


class HostPool:
    def __init__(self) -> None:
        self.children = ChildTable()
        self.idle_streams: list[socket.socket] = []  # of every host, between two jobs
        self._file = AssignmentFile()
        self._world: World | None = None

    def prepare_job(self, world: World, host_count: int) -> None:
        """Kill the idle hosts unless they can serve `world`."""
        previous, self._world = self._world, world
        if not (
            previous
            and len(self.idle_streams) == host_count
            and is_poolable(world)
            and world.dataset is previous.dataset
        ):
            self.kill_hosts()

    def start_hosts(
        self, assignment: Assignment, hosts: list[int], command_log: CommandLog
    ) -> list[socket.socket]:
        streams, self.idle_streams = self.idle_streams, []
        if not streams:
            if not self.children.pids:
                self._arena = create_arena(assignment.world, assignment.placement)
            with occupy_free_heap():
                return self.children.start_children(
                    hosts, partial(self._serve_jobs, assignment, command_log)
                )
        self._file.write_assignment(assignment)
        for stream in streams:
            with contextlib.suppress(ConnectionError):  # the job replaces a host that has died
                stream.send(_START_SIGNAL)
        return streams

    def kill_hosts(self) -> None:
        while self.idle_streams:
            self.idle_streams.pop().close()
        self.children.kill_children(list(self.children.pids))

    def _serve_jobs(
        self, assignment: Assignment, command_log: CommandLog, index: int, stream: socket.socket
    ) -> None:
        inherited = assignment.world
        while _serve_job(assignment, command_log, index, stream, Region(self._arena, index)):
            gc.collect()  # closes the sockets to the other hosts
            stream.setblocking(True)
            if stream.recv(1) != _START_SIGNAL:
                return
            assignment, command_log = self._file.read_assignment(inherited), []


def _serve_job(
    assignment: Assignment,
    command_log: CommandLog,
    index: int,
    stream: socket.socket,
    region: Region,
) -> bool:
    """Return whether the coordinator has released this host for another job."""
    world, placement, run_directory, socket_directory = assignment
    # A socket's path is limited to 107 bytes, which TMPDIR may exceed.
    descriptor = os.open(socket_directory, os.O_PATH)
    process = HostProcess(stream)
    process.run(
        world,
        placement,
        index,
        partial(UnixPeers, Path(f"/proc/self/fd/{descriptor}"), index),
        partial(RunFiles, world, run_directory),
        command_log,
        region,
    )
    os.close(descriptor)
    return process.is_released
