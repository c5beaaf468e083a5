"""The nodes of a job: their numbers, roles and names.

No other module computes a node number. Each asks the table for the role that it means.
"""

from __future__ import annotations

import itertools
import re
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, Literal, Protocol, TypeVar, overload

from orbitsplit.errors import InputError

if TYPE_CHECKING:  # Opening a run does not import NumPy.
    import numpy as np
    from numpy.typing import NDArray

_NAME_PATTERN = re.compile(r"(satellite|station|server|relay|sensor)-(0|[1-9][0-9]{0,11})")
SERVER_COUNT = 5  # of a ground core
# The aggregator is a satellite that all gateways reach, one that needs carriers, or a server.
CoreMode = Literal["connected", "split", "ground"]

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

    def __init__(
        self,
        satellite_count: int,
        relay_count: int,
        sensor_count: int,
        station_count: int = 0,
        core_mode: CoreMode = "connected",
    ) -> None:
        self.satellite_count = satellite_count
        self.relay_count = relay_count
        self.sensor_count = sensor_count
        self.station_count = station_count
        self.core_mode = core_mode
        self.has_ground_core = core_mode == "ground"
        self.has_carriers = core_mode != "connected"
        server_count = SERVER_COUNT if self.has_ground_core else 0
        satellites, stations, servers, relays, sensors = allocate_ranges(
            [satellite_count, station_count, server_count, relay_count, sensor_count]
        )
        self._tiers = {
            "satellite": satellites,
            "station": stations,
            "server": servers,
            "relay": relays,
            "sensor": sensors,
        }
        self._first_relay, self._first_sensor = relays.start, sensors.start

        self.satellites = satellites  # have orbits, and are the relays' gateways
        self.stations = stations
        self.servers = servers
        self.relays = relays
        self.sensors = sensors
        # A link between two routers is a crosslink, also if it has a station or server at one end.
        self.routers = range(servers.stop)
        self.core_nodes = servers or satellites  # can be the aggregator, a replica or a holder
        # They send routed packets to each other. The other routers are linked only hop by hop.
        self.packet_routers = range(stations.start, servers.stop) if servers else satellites
        self.carriers = range(stations.stop if self.has_carriers else 0)  # store and forward
        # They pass bundles to other carriers. The stations of a ground core only submit them.
        self.forwarders = satellites if servers else self.carriers
        self.disk_nodes = (*self.routers, *relays)  # have a driver, a disk and contacts, ascending
        # The lengths of arrays that are indexed by any disk node, and by any node.
        self.disk_node_limit, self.node_limit = relays.stop, sensors.stop

        # Unlike `in` on a range, these take constant time for a NumPy integer too.
        self.is_satellite = _create_predicate(self.satellites)
        self.is_station = _create_predicate(self.stations)
        self.is_server = _create_predicate(self.servers)
        self.is_packet_router = _create_predicate(self.packet_routers)
        self.is_forwarder = _create_predicate(self.forwarders)
        self.is_relay = _create_predicate(self.relays)
        self.is_sensor = _create_predicate(self.sensors)
        self.is_router = _create_predicate(self.routers)
        self.is_core_node = _create_predicate(self.core_nodes)
        self.is_cell_node = _create_predicate(range(relays.start, sensors.stop))

    def __reduce__(self) -> tuple[type[NodeTable], tuple[int, int, int, int, CoreMode]]:
        counts = (self.satellite_count, self.relay_count, self.sensor_count, self.station_count)
        return NodeTable, (*counts, self.core_mode)

    def split_core(self) -> NodeTable:
        """Return the same nodes for a satellite aggregator that needs carriers."""
        counts = (self.satellite_count, self.relay_count, self.sensor_count, self.station_count)
        return NodeTable(*counts, "split")

    def __repr__(self) -> str:
        return ", ".join(f"{len(nodes)} {tier}s" for tier, nodes in self._tiers.items() if nodes)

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

    def is_terrestrial(self, source: Any, destination: Any) -> Any:
        """Return whether both ends of the link are stations or servers."""
        start = self.stations.start
        return (source >= start) & (destination >= start) & self.is_crosslink(source, destination)

    def mark_link_tiers(self, source: Any, destination: Any) -> dict[str, Any]:
        """Return, for each tier that the job has, whether the link of each pair of nodes is in it."""
        is_uplink = self.is_relay(source)
        tiers = {
            "relay_uplink": is_uplink,
            "relay_downlink": self.is_relay(destination) & ~is_uplink,
            "crosslink": self.is_satellite(source) & self.is_satellite(destination),
        }
        if self.stations:
            has_satellite = self.is_satellite(source) | self.is_satellite(destination)
            has_station = self.is_station(source) | self.is_station(destination)
            tiers["station"] = has_satellite & has_station
            tiers["terrestrial"] = self.is_terrestrial(source, destination)
        return tiers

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
            patterns = [f"{tier}-N" for tier, nodes in self._tiers.items() if nodes]
            raise InputError(
                f"{name!r} is not a node name: use {', '.join(patterns[:-1])} or {patterns[-1]}"
            )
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
