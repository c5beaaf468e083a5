"""Which machine runs which host. No result depends on it."""

from collections.abc import Sequence

from orbitsplit.protocol.consensus.record import DOMAIN_COUNT, get_domain
from orbitsplit.simulation.placement import (
    Placement,
    assign_routers,
    count_sensor_groups,
    create_placement,
    place_nodes,
)
from orbitsplit.simulation.world import World

MAX_HOST_COUNT = 450  # the root has two connections to each, within 1,024 descriptors
CORES_PER_SATELLITE_HOST = 4


def place_on_machines(world: World, process_limit: int, core_counts: Sequence[int]) -> Placement:
    """Place the nodes as on one machine or, if that needs too many hosts, by the machines' cores.

    Every slot costs the root a message to each host that is due, so few hosts are faster.
    """
    placement = place_nodes(world, process_limit)
    if placement.host_count <= MAX_HOST_COUNT:
        return placement
    node_table, core_count = world.node_table, sum(core_counts)
    group_count = count_sensor_groups(node_table.relay_count)
    ground_count = -(-group_count // -(-group_count // core_count))  # the fewest groups in each
    hosts_per_domain = max(round(core_count / CORES_PER_SATELLITE_HOST / DOMAIN_COUNT), 1)
    router_host_count = min(
        DOMAIN_COUNT * hosts_per_domain, len(node_table.routers), MAX_HOST_COUNT - ground_count
    )
    node_hosts = assign_routers(node_table, router_host_count)
    group_hosts = [max(node_hosts) + 1 + group % ground_count for group in range(group_count)]
    node_hosts += [group_hosts[relay % group_count] for relay in range(node_table.relay_count)]
    return create_placement(world, node_hosts, group_hosts)


class MachinePlacement:
    """Keeps failure domains apart, and a relay with its home sensors."""

    def __init__(self, world: World, placement: Placement, core_counts: dict[int, int]) -> None:
        """`core_counts` is keyed by machine."""
        get_relay_index = world.node_table.get_relay_index
        self._core_counts = core_counts
        self._group_count = len(placement.group_hosts)
        self._domains: list[set[int]] = []
        self._groups: list[int] = []  # of each host without satellites
        for host in range(placement.host_count):
            nodes = placement.list_nodes(host)
            self._domains.append({get_domain(node) for node in placement.list_routers(host)})
            first = get_relay_index(nodes[0]) if nodes else placement.list_groups(host)[0]
            self._groups.append(first % self._group_count)
        self._group_ranks = {
            group: rank
            for rank, group in enumerate(
                sorted({self._groups[host] for host in self._list_hosts(has_satellites=False)})
            )
        }
        self.machines: dict[int, int] = {}  # by host
        live = sorted(core_counts)
        for host in self._list_hosts(has_satellites=True):
            domain = min(self._domains[host])
            own = live[domain::DOMAIN_COUNT] if len(live) >= DOMAIN_COUNT else live
            self.machines[host] = self._choose_for_satellites(host, own, is_first=True)
        for host in self._list_hosts(has_satellites=False):
            self.machines[host] = self._choose_for_ground(host, live)

    def can_lose_machine(self) -> bool:
        """Return whether no machine has three failure domains, and so all holders of a version."""
        domains: dict[int, set[int]] = {}
        for host, machine in self.machines.items():
            domains.setdefault(machine, set()).update(self._domains[host])
        return max(map(len, domains.values())) < 3

    def move_host(self, host: int, live: list[int]) -> None:
        """Give `host`, whose machine is lost, one of the `live` machines."""
        if self._domains[host]:
            self.machines[host] = self._choose_for_satellites(host, live, is_first=False)
        else:
            self.machines[host] = live[self._groups[host] % len(live)]

    def _list_hosts(self, has_satellites: bool) -> list[int]:
        return [
            host for host, domains in enumerate(self._domains) if bool(domains) == has_satellites
        ]

    def _choose_for_satellites(self, host: int, candidates: list[int], is_first: bool) -> int:
        hosts: dict[int, list[int]] = {machine: [] for machine in candidates}
        for other, machine in self.machines.items():
            if machine in hosts and self._domains[other]:
                hosts[machine].append(other)

        def get_rank(machine: int) -> tuple[bool, int, int]:
            domains = {domain for other in hosts[machine] for domain in self._domains[other]}
            has_own_machines = is_first and len(self._core_counts) >= DOMAIN_COUNT
            adds_domain = not has_own_machines and not self._domains[host] <= domains
            return adds_domain, len(domains | self._domains[host]), len(hosts[machine])

        return min(candidates, key=get_rank)

    def _choose_for_ground(self, host: int, live: list[int]) -> int:
        cores = [machine for machine in live for _ in range(self._core_counts[machine])]
        return cores[self._group_ranks[self._groups[host]] * len(cores) // len(self._group_ranks)]
