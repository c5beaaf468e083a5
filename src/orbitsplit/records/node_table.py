"""The nodes of a job: their numbers, roles and names.

No other module computes a node number. Each asks the table for the role that it means.
"""

from __future__ import annotations

import itertools
import re
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, Protocol, TypeVar, overload

from orbitsplit.errors import InputError

if TYPE_CHECKING:  # Opening a run does not import NumPy.
    import numpy as np
    from numpy.typing import NDArray

_NAME_PATTERN = re.compile(r"(satellite|relay|sensor)-(0|[1-9][0-9]{0,11})")
IntOrArray = TypeVar("IntOrArray", int, "NDArray[np.int64]")


class NodePredicate(Protocol):
    @overload
    def __call__(self, node: int, /) -> bool: ...
    @overload
    def __call__(self, node: NDArray[Any], /) -> NDArray[np.bool_]: ...


class NodeTable:
    """A *node* is a number that is unique in the job. An *index* is the N of `relay-N` or `sensor-N`.

    Callers may rely on two properties of the numbering: a satellite's node is its index, and the
    routers are consecutive from 0 and precede all other nodes.
    """

    def __init__(self, satellite_count: int, relay_count: int, sensor_count: int) -> None:
        self.satellite_count = satellite_count
        self.relay_count = relay_count
        self.sensor_count = sensor_count
        satellites, relays, sensors = allocate_ranges([satellite_count, relay_count, sensor_count])
        self._tiers = {"satellite": satellites, "relay": relays, "sensor": sensors}
        self._first_relay, self._first_sensor = relays.start, sensors.start

        self.satellites = satellites  # have orbits, and are the relays' gateways
        self.relays = relays
        self.sensors = sensors
        self.routers = satellites  # forward packets to each other, over crosslinks
        self.core_nodes = satellites  # can be the aggregator, a replica or an archive holder
        self.disk_nodes = (*satellites, *relays)  # have a driver, a disk and contacts, ascending
        # The lengths of arrays that are indexed by any disk node, and by any node.
        self.disk_node_limit, self.node_limit = relays.stop, sensors.stop

        # Unlike `in` on a range, these take constant time for a NumPy integer too.
        self.is_satellite = _create_predicate(self.satellites)
        self.is_relay = _create_predicate(self.relays)
        self.is_sensor = _create_predicate(self.sensors)
        self.is_router = _create_predicate(self.routers)
        self.is_core_node = _create_predicate(self.core_nodes)
        self.is_cell_node = _create_predicate(range(relays.start, sensors.stop))

    def __reduce__(self) -> tuple[type[NodeTable], tuple[int, int, int]]:
        return NodeTable, (self.satellite_count, self.relay_count, self.sensor_count)

    def __repr__(self) -> str:
        return ", ".join(f"{len(nodes)} {tier}s" for tier, nodes in self._tiers.items())

    def list_nodes(self) -> list[int]:
        return [*self.disk_nodes, *self.sensors]

    def list_cell_nodes(self) -> list[int]:
        """Return the nodes that train: the relays, and then the sensors."""
        return [*self.relays, *self.sensors]

    def get_relay_node(self, relay: IntOrArray) -> IntOrArray:
        return relay + self._first_relay

    def get_relay_index(self, node: IntOrArray) -> IntOrArray:
        return node - self._first_relay

    def get_sensor_node(self, sensor: IntOrArray) -> IntOrArray:
        return sensor + self._first_sensor

    def get_sensor_index(self, node: IntOrArray) -> IntOrArray:
        return node - self._first_sensor

    @overload
    def is_crosslink(self, source: int, destination: int) -> bool: ...
    @overload
    def is_crosslink(
        self, source: NDArray[Any], destination: NDArray[Any]
    ) -> NDArray[np.bool_]: ...
    def is_crosslink(self, source: Any, destination: Any) -> Any:
        """Return whether both ends of the link are routers."""
        limit = self.routers.stop
        return (source < limit) & (destination < limit)

    def get_link_relay_index(self, source: IntOrArray, destination: IntOrArray) -> IntOrArray:
        """Return the index of the relay at one end of an uplink or a downlink."""
        node: IntOrArray = (
            max(source, destination) if isinstance(source, int) else source.clip(min=destination)
        )
        return node - self._first_relay

    def format_name(self, node: int) -> str:
        for tier, nodes in self._tiers.items():
            if nodes.start <= node < nodes.stop:
                return f"{tier}-{node - nodes.start}"
        return f"node {node}"  # `verify` reports the rows of a damaged log.

    def parse_name(self, name: str) -> int:
        match = _NAME_PATTERN.fullmatch(name)
        if match is None:
            raise InputError(f"{name!r} is not a node name: use satellite-N, relay-N or sensor-N")
        nodes, index = self._tiers[match[1]], int(match[2])
        if index >= len(nodes):
            raise InputError(f"{name!r} does not exist: the {match[1]} count is {len(nodes)}")
        return nodes[index]


def allocate_ranges(counts: Sequence[int]) -> list[range]:
    """Return consecutive ranges of node numbers from 0, with the lengths `counts`."""
    bounds = itertools.accumulate(counts, initial=0)
    return list(itertools.starmap(range, itertools.pairwise(bounds)))


def _create_predicate(nodes: range) -> NodePredicate:
    start, stop = nodes.start, nodes.stop

    def is_member(node: Any) -> Any:
        return (node >= start) & (node < stop)

    return is_member
