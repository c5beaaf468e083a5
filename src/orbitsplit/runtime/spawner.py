"""Starts and kills the host processes of one machine."""

import os
import shutil
import socket
from functools import partial
from pathlib import Path
from typing import Any, Protocol

from orbitsplit.runtime.fleet import describe_process
from orbitsplit.runtime.forking import ChildTable
from orbitsplit.runtime.host import CommandLog
from orbitsplit.runtime.host_files import RunFiles
from orbitsplit.runtime.host_process import HostProcess
from orbitsplit.runtime.peers import UnixPeers
from orbitsplit.runtime.placement import Placement
from orbitsplit.runtime.transport import Poller
from orbitsplit.runtime.world import World


class Spawner(Protocol):
    poller: Poller  # the coordinator runs it while it waits

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> list[socket.socket]:
        """Start `hosts`, and return the coordinator's connection to each."""

    def kill_hosts(self, hosts: list[int]) -> None: ...

    def list_stopped_hosts(self) -> list[int]: ...

    def describe_processes(self) -> list[dict[str, Any]]: ...

    def close(self) -> None: ...


class ForkSpawner:
    def __init__(self, world: World, placement: Placement, run_directory: Path) -> None:
        self._world = world
        self._placement = placement
        self._run_directory = run_directory
        self._socket_directory = run_directory / "sockets"
        shutil.rmtree(self._socket_directory, ignore_errors=True)
        self._socket_directory.mkdir(mode=0o700)
        self.poller = Poller()
        self._children = ChildTable()
        self._descriptions: dict[int, dict[str, Any]] = {}

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> list[socket.socket]:
        def run_host(index: int, stream: socket.socket) -> None:
            # A socket's path is limited to 107 bytes, which a run directory's may exceed.
            directory = Path(f"/proc/self/fd/{os.open(self._socket_directory, os.O_PATH)}")
            HostProcess(stream).run(
                self._world,
                self._placement,
                index,
                partial(UnixPeers, directory, index),
                partial(RunFiles, self._world, self._run_directory),
                command_log,
            )

        streams = self._children.start_children(hosts, run_host)
        for host in hosts:
            self._descriptions[host] = describe_process(
                self._world, self._placement, host, self._children.pids[host]
            )
        return streams

    def kill_hosts(self, hosts: list[int]) -> None:
        self._children.kill_children(hosts)

    def list_stopped_hosts(self) -> list[int]:
        return self._children.list_stopped()

    def describe_processes(self) -> list[dict[str, Any]]:
        return [self._descriptions[host] for host in sorted(self._children.pids)]

    def close(self) -> None:
        self.kill_hosts(list(self._children.pids))
        shutil.rmtree(self._socket_directory, ignore_errors=True)
