"""Starts and kills the host processes of one machine."""

import socket
from pathlib import Path
from typing import Any, Protocol

from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.descriptions import describe_process
from orbitsplit.backends.host_pool import HostPool
from orbitsplit.backends.socket_directory import SocketDirectory
from orbitsplit.backends.transport import Poller
from orbitsplit.simulation.control import CommandLog
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World


class Spawner(Protocol):
    poller: Poller  # the coordinator runs it while it waits

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> list[socket.socket]:
        """Start `hosts`, and return the coordinator's connection to each."""

    def kill_hosts(self, hosts: list[int]) -> None: ...

    def list_stopped_hosts(self) -> list[int]: ...

    def take_moved_hosts(self) -> set[int]:
        """Return the hosts that have restarted on another machine since the last call."""

    def describe_processes(self) -> list[dict[str, Any]]: ...

    def close(self) -> None: ...


class ForkSpawner:
    def __init__(
        self, pool: HostPool, world: World, placement: Placement, run_directory: Path
    ) -> None:
        self._pool = pool
        self._socket_directory = SocketDirectory()
        self._assignment = Assignment(world, placement, run_directory, self._socket_directory.path)
        self.poller = Poller()
        self._descriptions: dict[int, dict[str, Any]] = {}

    def start_hosts(self, hosts: list[int], command_log: CommandLog) -> list[socket.socket]:
        streams = self._pool.start_hosts(self._assignment, hosts, command_log)
        world, placement, *_ = self._assignment
        for host in hosts:
            self._descriptions[host] = describe_process(
                world, placement, host, self._pool.children.pids[host]
            )
        return streams

    def kill_hosts(self, hosts: list[int]) -> None:
        self._pool.children.kill_children(hosts)

    def list_stopped_hosts(self) -> list[int]:
        return self._pool.children.list_stopped()

    def take_moved_hosts(self) -> set[int]:
        return set()

    def describe_processes(self) -> list[dict[str, Any]]:
        return [self._descriptions[host] for host in sorted(self._descriptions)]

    def close(self) -> None:
        if not self._pool.idle_streams:
            self._pool.kill_hosts()
        self.poller.close()
        self._socket_directory.close()
