"""Which host runs which node. No result depends on it."""

import functools
from dataclasses import dataclass

import numpy as np

from orbitsplit.protocol.consensus.record import DOMAIN_COUNT, get_domain
from orbitsplit.records.node_table import NodeTable
from orbitsplit.simulation.control import NodeRanges, pack_nodes
from orbitsplit.simulation.world import World

MAX_HOST_COUNT = 900  # every host may connect to one process, which must fit 1,024 descriptors
MIN_SENSOR_GROUP_COUNT = 32
RELAYS_PER_SENSOR_GROUP = 16
MIN_HOSTS_FOR_SEPARATE_TIERS = 8
MAX_HOSTS_PER_ROUTER_HOST = 3


def count_sensor_groups(relay_count: int) -> int:
    return min(
        relay_count, max(MIN_SENSOR_GROUP_COUNT, min(relay_count // RELAYS_PER_SENSOR_GROUP, 128))
    )


def count_default_processes(node_table: NodeTable) -> int:
    group_count = count_sensor_groups(node_table.relay_count)
    return min(len(node_table.disk_nodes) + group_count, MAX_HOST_COUNT)


@dataclass(frozen=True)
class Placement:
    host_count: int
    node_hosts: dict[int, int]  # by node, for `NodeTable.disk_nodes`
    group_hosts: list[int]
    sensor_groups: np.ndarray
    node_table: NodeTable

    @functools.cached_property
    def _nodes_by_host(self) -> list[list[int]]:
        nodes: list[list[int]] = [[] for _ in range(self.host_count)]
        for node, host in self.node_hosts.items():
            nodes[host].append(node)
        return nodes

    @functools.cached_property
    def sensor_hosts(self) -> np.ndarray:
        return np.take(np.array(self.group_hosts, np.uint16), self.sensor_groups)

    def list_nodes(self, host: int) -> list[int]:
        return self._nodes_by_host[host]

    def list_ranges(self, host: int) -> NodeRanges:
        """Return all nodes of `host`, sensors included."""
        nodes = list(self.list_nodes(host))
        for group in self.list_groups(host):
            nodes += self.node_table.get_sensor_node(self.list_members(group)).tolist()
        return pack_nodes(nodes)

    def list_routers(self, host: int) -> list[int]:
        return list(filter(self.node_table.is_router, self.list_nodes(host)))

    def list_groups(self, host: int) -> list[int]:
        return [group for group, index in enumerate(self.group_hosts) if index == host]

    def list_members(self, group: int) -> np.ndarray:
        return np.flatnonzero(self.sensor_groups == group)


def assign_routers(node_table: NodeTable, host_count: int) -> list[int]:
    """Return a host for each router. With three or more hosts, each has at most two domains."""
    hosts = []
    for node in node_table.routers:
        domain = get_domain(node)
        domain_hosts = range(domain, host_count, DOMAIN_COUNT) or range(
            domain % host_count, host_count, host_count
        )
        hosts.append(domain_hosts[node // DOMAIN_COUNT % len(domain_hosts)])
    return hosts


def place_nodes(world: World, process_limit: int) -> Placement:
    router_count, relay_count = len(world.node_table.routers), world.node_table.relay_count
    group_count = count_sensor_groups(relay_count)
    host_count = min(process_limit, count_default_processes(world.node_table))
    if host_count < MIN_HOSTS_FOR_SEPARATE_TIERS:
        router_host_count, first_ground_host = min(host_count, router_count), 0
    else:
        # The clock waits for satellites, so they do not share a process with training.
        share = host_count * router_count // (router_count + relay_count + group_count)
        # They carry every relay's traffic, so even a few need a part of the processes.
        share = max(share, min(router_count, host_count // MAX_HOSTS_PER_ROUTER_HOST), 3)
        router_host_count = first_ground_host = min(share, host_count - 1)
    ground_count = min(host_count - first_ground_host, relay_count + group_count)
    if ground_count <= group_count:  # a relay shares the process of its home sensors
        group_hosts = [group % ground_count for group in range(group_count)]
        relay_hosts = [group_hosts[relay % group_count] for relay in range(relay_count)]
    else:
        relay_host_count = min(relay_count, ground_count - min(group_count, ground_count // 3 or 1))
        relay_hosts = list(range(relay_count))
        if relay_host_count < relay_count:  # relays that share a process share sensor hosts too
            by_group = sorted(range(relay_count), key=lambda relay: relay % group_count)
            for rank, relay in enumerate(by_group):
                relay_hosts[relay] = rank * relay_host_count // relay_count
        group_hosts = [
            relay_host_count + group % (ground_count - relay_host_count)
            for group in range(group_count)
        ]
    node_hosts = assign_routers(world.node_table, router_host_count)
    node_hosts += [first_ground_host + host for host in relay_hosts]
    group_hosts = [first_ground_host + host for host in group_hosts]
    return create_placement(world, node_hosts, group_hosts)


def create_placement(world: World, node_hosts: list[int], group_hosts: list[int]) -> Placement:
    """`node_hosts` is in the order of `NodeTable.disk_nodes`."""
    hosts_by_node = dict(zip(world.node_table.disk_nodes, node_hosts, strict=True))
    host_count = max(node_hosts + group_hosts) + 1
    sensor_groups = world.sensors.home_relay % len(group_hosts)
    return Placement(host_count, hosts_by_node, group_hosts, sensor_groups, world.node_table)
