"""The hosts as the simulation sees them, and the fleet that runs in the caller's own process."""

import functools
import os
import socket
from collections.abc import Collection, Sequence
from typing import Any, Protocol

from orbitsplit.backends.host_files import HostFiles
from orbitsplit.protocol.observations import Observation
from orbitsplit.protocol.training.steps import Buffer
from orbitsplit.simulation.control import Command, NodeRanges, PeerFrame
from orbitsplit.simulation.host import Host
from orbitsplit.simulation.placement import Placement, place_nodes
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US


class Fleet(Protocol):
    def get_wake_us(self) -> int:
        """Return the earliest slot in which a node has an event."""

    def run_slot(self, time_us: int, horizon_us: int) -> list[tuple[int, Observation]]: ...

    def apply_commands(self, time_us: int, commands: list[Command]) -> None: ...

    def kill_processes(self, time_us: int, nodes: Collection[int]) -> None:
        """SIGKILL and replace each process that hosts nothing but one of `nodes`."""

    def replace_dead_hosts(self, time_us: int) -> list[tuple[NodeRanges, str]]:
        """Replace the hosts that died unplanned. Return each fault's nodes, and their disks' state."""

    def describe_processes(self) -> list[dict[str, Any]]: ...

    def close(self) -> None: ...


class LocalFleet:
    def __init__(self, world: World, files: HostFiles) -> None:
        self._world = world
        self._files = files
        self._placement = place_nodes(world, 1)
        self.host = Host(world, self._placement, 0, files, _reject_frame, [])
        self._wake_us = NEVER_US

    def get_wake_us(self) -> int:
        return self._wake_us

    def run_slot(self, time_us: int, horizon_us: int) -> list[tuple[int, Observation]]:
        host = self.host
        host.begin_slot(time_us, horizon_us)
        while not host.is_ready():
            host.run_work()
        report = host.run_slot()
        host.flush_slot()
        while host.exchanges.has_work():
            host.run_work()
        self._wake_us = report.wake_us
        return report.observations

    def apply_commands(self, time_us: int, commands: list[Command]) -> None:
        self._wake_us = self.host.apply_commands(time_us, commands).wake_us

    def kill_processes(self, time_us: int, nodes: Collection[int]) -> None:
        """No node has a process of its own."""

    def replace_dead_hosts(self, time_us: int) -> list[tuple[NodeRanges, str]]:
        return []

    def describe_processes(self) -> list[dict[str, Any]]:
        return [self._description]

    def close(self) -> None:
        self._files.close()

    @functools.cached_property
    def _description(self) -> dict[str, Any]:
        return describe_process(self._world, self._placement, 0, os.getpid())


def format_ranges(world: World, ranges: NodeRanges) -> list[str]:
    """Return the names of the nodes. A range of sensors is written `sensor-0..sensor-99`."""
    names, nodes = world.names, []
    for start, stop in ranges:
        sensor_start = max(start, names.satellite_count + names.relay_count)
        if sensor_start >= stop - 1:
            sensor_start = stop
        nodes += [names.format(node) for node in range(start, sensor_start)]
        if sensor_start < stop:
            nodes.append(f"{names.format(sensor_start)}..{names.format(stop - 1)}")
    return nodes


def describe_process(world: World, placement: Placement, host: int, pid: int) -> dict[str, Any]:
    nodes = format_ranges(world, placement.list_ranges(host))
    return {"pid": pid, "host": socket.gethostname(), "nodes": nodes}


def _reject_frame(host: int, frame: PeerFrame, buffers: Sequence[Buffer]) -> None:
    raise RuntimeError(f"a fleet of one host cannot send to host {host}")
