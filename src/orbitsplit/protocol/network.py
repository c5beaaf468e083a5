"""Store-and-forward delivery between satellites.

The sender computes a tree of earliest-arrival routes, so a message with several destinations
crosses each link once. A hop follows the tree unless its link is closed, silent or slow; then
it routes the rest of that branch afresh. Delivery is best effort: the protocol above retries.
Each hop drops the duplicates of its incoming link, or their count would be exponential in the
route's length.

If planned contacts can fail, a timeout does not show that the neighbor is down. A packet then
records the links that failed it and tries the others, and each hop learns them for its own routes.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from orbitsplit.contacts.route import Route
from orbitsplit.protocol.backoff import Backoff
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.failed_links import FailedLinks, Link
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.messages import (
    BULK_KINDS,
    Branch,
    Packet,
    SatelliteMessage,
    TrafficKind,
    measure_message,
)
from orbitsplit.units import compute_transmission_us, to_microseconds

MAX_FAULTY_COUNT = 2  # of the satellites, at one time
MAX_DETOUR_COUNT = 8
MAX_ATTEMPTS_PER_DESTINATION = 2
MAX_FAILED_LINK_COUNT = 16  # in one packet
MAX_SIZE_STEP_BYTES = 1 << 15
ADDRESS_BYTES = 2
SLOW_LINK_FACTOR = 4  # between the time that a queue needs and the time that the plan gives it
HOP_ID_BITS = 16  # below the incarnation, so that no id repeats after a restart

Departures = list[tuple[Branch, int]]  # each first hop, with the time at which its link opens
RouteKey = tuple[
    tuple[int, ...], int, tuple[int, ...], tuple[int, ...], tuple[Link, ...], frozenset[Link]
]


class Network:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._plan = context.environment.plan
        self._here = Branch(context.node, is_destination=False, children=())
        self.loopback: deque[SatelliteMessage] = deque()
        self._backoff: Backoff[int] = Backoff(context, context.timing.tick_us)  # of the neighbors
        # By satellite that has been found slow, until when bulk is routed around it.
        self.slow_until_us: dict[int, int] = {}
        self._planned_drain_us: dict[int, int] = {}  # of all packets sent to each neighbor
        # A route is cached for a range of sizes, whose transmissions differ by at most one slot.
        slot_byte_count = int(context.timing.crosslink_kbit_s * context.timing.slot_us / 8000)
        self._size_step_bytes = min(slot_byte_count + 1, MAX_SIZE_STEP_BYTES)
        self._routes: dict[RouteKey, tuple[Departures, int]] = {}
        self._held: list[tuple[int, Packet]] = []
        # By source of a packet that was delivered at `_detours_us`, the satellites that it avoided.
        self._detours: dict[int, tuple[int, ...]] = {}
        self._detours_us = 0
        self._hop_id = context.incarnation << HOP_ID_BITS
        # The senders and hop ids of the current and the previous period, which is at least as
        # long as a link can delay a duplicate.
        self._received: set[tuple[int, int]] = set()
        self._previously_received: set[tuple[int, int]] = set()
        links = context.environment.scenario.links
        self._can_links_fail = links.has_contact_faults()
        self._failed_links = FailedLinks(context)
        impairments = links.impairments
        delay_us = to_microseconds(max((entry.late_delay_s for entry in impairments), default=0))
        self._period_us, self._period_end_us = delay_us + context.timing.tick_us, 0

    def send(self, destination: int, body: SatelliteMessage, kind: TrafficKind = "control") -> None:
        self.multicast((destination,), body, kind)

    def multicast(
        self, destinations: Iterable[int], body: SatelliteMessage, kind: TrafficKind = "control"
    ) -> None:
        remote = set(destinations)
        if self._context.node in remote:
            remote.remove(self._context.node)
            self.loopback.append(body)
        if remote:
            byte_count = measure_message(body) + ADDRESS_BYTES * len(remote)
            packet = Packet(self._context.node, body, kind, byte_count, self._here, (), 0)
            if len(remote) == 1 and self._detours_us == self._context.now_us:
                packet = self._inherit_detour(packet, *remote)
            self._route_packet(packet, remote)

    def _inherit_detour(self, packet: Packet, destination: int) -> Packet:
        """Let a reply avoid the slow or silent satellites that only its request's hops know of."""
        if avoided := self._detours.get(destination):
            detour = replace(packet, avoided=avoided)
            if self._find_departures(detour, (destination,)):
                return detour
        return packet

    def _record_detour(self, packet: Packet) -> None:
        context = self._context
        if self._detours_us != context.now_us:
            self._detours, self._detours_us = {}, context.now_us
        self._detours[packet.source] = tuple(sorted(set(packet.avoided) - {context.node}))

    def receive_packet(self, neighbor: int, packet: Packet) -> bool:
        """Forward `packet` unless it is a duplicate. Return whether to deliver its body here."""
        context, branch = self._context, packet.branch
        if branch.satellite != context.node:
            raise InvariantError(
                "a packet arrived at another satellite than the root of its branch"
            )
        self._backoff.record_reply(neighbor)
        if packet.failed_links or self._failed_links.expiries_us:
            self._failed_links.record_failures(packet.failed_links)
            self._failed_links.record_reply(neighbor)
        if context.now_us >= self._period_end_us:
            self._period_end_us = context.now_us + self._period_us
            self._previously_received, self._received = self._received, set()
        key = (neighbor, packet.hop_id)
        if key in self._received or key in self._previously_received:
            context.count_branch("duplicate_packet_dropped")
            return False
        self._received.add(key)
        if branch.children:
            self._forward_packet(packet)
        if packet.avoided and branch.is_destination:
            self._record_detour(packet)
        return branch.is_destination

    def _forward_packet(self, packet: Packet) -> None:
        context = self._context
        for child in packet.branch.list_next_hops():
            is_silent = self._backoff.is_delayed(child.satellite)
            if is_silent and self._can_links_fail:
                # The link is tried too, because its neighbor may have restarted since the timeout.
                is_redundant = packet.is_redundant or self._bypass_link(packet, child)
                self._transmit_packet(replace(packet, is_redundant=is_redundant), child)
            # A route's last hop is tried anyway: every detour could end at a silent link too.
            elif is_silent and child.children:
                self._start_detour(packet, child)
            elif self._plan.get_contact(context.node, child.satellite, context.now_us) is None:
                self._route_packet(packet, _list_destinations(child))
            elif child.children and self._is_slow(child.satellite):
                self._avoid_slow_link(packet, child)
            else:
                self._transmit_packet(packet, child)

    def handle_undelivered(self, packet: Packet) -> None:
        """Handle a hop that the link layer did not acknowledge: retry it, then go around it."""
        context, neighbor = self._context, packet.branch.satellite
        if self._plan.get_contact(context.node, neighbor, context.now_us) is None:
            self._route_packet(packet, _list_destinations(packet.branch))
        elif packet.retry_count < context.timing.hop_retry_count:
            context.send(neighbor, replace(packet, retry_count=packet.retry_count + 1), packet.kind)
        else:
            self._backoff.record_timeout(neighbor)
            if not self._can_links_fail:
                self._start_detour(packet, packet.branch)
                return
            self._failed_links.record_failures([(context.node, neighbor)])
            if not packet.is_redundant:
                self._bypass_link(packet, packet.branch)

    def handle_delayed(self, packet: Packet) -> None:
        """Send a copy of a packet that is queued for a slow neighbor to the destinations behind it."""
        branch = packet.branch
        if branch.children and self._is_slow(branch.satellite) and not self.are_all_links_slow():
            self._bypass_satellite(replace(packet, is_delayed=False), branch)

    def list_by_distance(self, preferred: Collection[int] = ()) -> list[int]:
        """Return the other satellites that the plan can reach, nearest and then `preferred` first."""
        context = self._context
        others = [other for other in self._plan.node_table.core_nodes if other != context.node]
        # With `byte_count` 0, a hop without a light time would take no slot.
        router = context.environment.router
        arrivals_us = router.find_arrivals_us(context.node, others, context.now_us, 1)
        return sorted(
            arrivals_us, key=lambda node: (arrivals_us[node], node not in preferred, node)
        )

    def find_unreachable(self, destinations: set[int]) -> set[int]:
        """Return the destinations whose messages are dropped, because the plan has no route in W."""
        context, remote = self._context, destinations - {self._context.node}
        arrivals_us = context.environment.router.find_arrivals_us(
            context.node, remote, context.now_us, 0, horizon_us=context.timing.pass_window_us
        )
        return remote.difference(arrivals_us)

    def list_slow_satellites(self) -> tuple[int, ...]:
        now_us = self._context.now_us
        return tuple(node for node, end_us in self.slow_until_us.items() if now_us < end_us)

    def record_slow_satellite(self, satellite: int) -> None:
        context = self._context
        self.slow_until_us[satellite] = context.now_us + 3 * context.timing.pass_window_us

    def has_slow_link(self) -> bool:
        """Return whether the queue to some neighbor drains far more slowly than planned."""
        return self._count_slow_links() > 0

    def are_all_links_slow(self, margin_us: int | None = None) -> bool:
        """Return whether more queues are slow than the neighbors' faults can explain, or all are."""
        context = self._context
        neighbor_count = len(self._plan.list_neighbors(context.node, context.now_us))
        return self._count_slow_links(margin_us) >= min(
            max(neighbor_count, 1), MAX_FAULTY_COUNT + 1
        )

    def _count_slow_links(self, margin_us: int | None = None) -> int:
        backlog = self._context.device.get_link_backlog()
        routers = self._plan.node_table.packet_routers
        return sum(self._is_slow(node, margin_us) for node in backlog if node in routers)

    def _is_slow(self, neighbor: int, margin_us: int | None = None) -> bool:
        """A delay of up to `margin_us` does not count. The default is a control round trip."""
        context = self._context
        if margin_us is None:
            margin_us = context.timing.control_round_trip_us
        if neighbor not in (backlog := context.device.get_link_backlog()):
            return False
        backlog_us = backlog[neighbor] - context.now_us
        planned_us = max(self._planned_drain_us.get(neighbor, 0) - context.now_us, 0)
        return backlog_us > SLOW_LINK_FACTOR * planned_us + margin_us

    def _avoid_slow_link(self, packet: Packet, branch: Branch) -> None:
        if not self._bypass_satellite(packet, branch):
            self._transmit_packet(packet, branch)
        elif branch.is_destination:
            self._transmit_packet(packet, replace(branch, children=(), forwarders=()))

    def _bypass_satellite(self, packet: Packet, branch: Branch) -> bool:
        """Route around the root of `branch`. Return False if a destination has no other route."""
        detour = replace(packet, avoided=(*packet.avoided, branch.satellite))
        behind = tuple(sorted(set(_list_destinations(branch)) - {branch.satellite}))
        if not self._has_routes(detour, behind) or len(detour.avoided) > MAX_DETOUR_COUNT:
            return False
        self._context.count_branch("slow_link_bypassed")
        self._route_packet(detour, behind)
        return True

    def _bypass_link(self, packet: Packet, branch: Branch) -> bool:
        """Route around the link to the root of `branch`. Return whether all destinations have a route."""
        if len(packet.failed_links) == MAX_FAILED_LINK_COUNT:
            return False
        detour = replace(
            packet,
            avoided=(*packet.avoided, branch.satellite),
            failed_links=(*packet.failed_links, (self._context.node, branch.satellite)),
        )
        destinations = tuple(sorted(_list_destinations(branch)))
        has_routes = self._has_routes(detour, destinations)
        self._route_packet(detour, destinations)
        return has_routes

    def _has_routes(self, packet: Packet, destinations: tuple[int, ...]) -> bool:
        departures = self._find_departures(packet, destinations)
        routed_count = sum(len(list(_list_destinations(first))) for first, _ in departures)
        return routed_count == len(destinations)

    def record_transmission(self, neighbor: int, byte_count: int) -> None:
        """Add to the planned queue of a link, with which its real one is compared."""
        context = self._context
        if contact := self._plan.get_contact(context.node, neighbor, context.now_us):
            start_us = max(self._planned_drain_us.get(neighbor, 0), context.now_us)
            transmission_us = compute_transmission_us(byte_count, contact.kbit_s)
            self._planned_drain_us[neighbor] = start_us + transmission_us

    def _transmit_packet(self, packet: Packet, branch: Branch) -> None:
        context, neighbor = self._context, branch.satellite
        self.record_transmission(neighbor, packet.byte_count)
        self._hop_id += 1
        hop = replace(packet, branch=branch, retry_count=0, hop_id=self._hop_id)
        context.send(neighbor, hop, packet.kind)

    def _start_detour(self, packet: Packet, branch: Branch) -> None:
        avoided = (*packet.avoided, branch.satellite)
        if len(avoided) > MAX_DETOUR_COUNT:
            return
        destinations = [
            destination
            for destination in _list_destinations(branch)
            if avoided.count(destination) < MAX_ATTEMPTS_PER_DESTINATION
        ]
        self._route_packet(replace(packet, avoided=avoided), destinations)

    def _route_packet(self, packet: Packet, destinations: Iterable[int]) -> None:
        context = self._context
        for branch, departure_us in self._find_departures(packet, tuple(sorted(destinations))):
            if departure_us > context.now_us:
                self._held.append((departure_us, replace(packet, branch=branch)))
                context.advance_timer(self._release_packets, departure_us)
            elif branch.children and self._is_slow(branch.satellite):
                self._avoid_slow_link(packet, branch)
            else:
                self._transmit_packet(packet, branch)

    def _release_packets(self) -> None:
        held, self._held = self._held, []
        for departure_us, packet in held:
            if departure_us <= self._context.now_us:
                self._transmit_packet(packet, packet.branch)
            else:
                self._held.append((departure_us, packet))
                self._context.advance_timer(self._release_packets, departure_us)

    def _find_departures(self, packet: Packet, destinations: tuple[int, ...]) -> Departures:
        if not destinations:
            return []
        context = self._context
        now_us = context.now_us
        size_class = packet.byte_count // self._size_step_bytes + 1
        is_bulk = packet.kind in BULK_KINDS
        slow = self.list_slow_satellites() if self.slow_until_us and is_bulk else ()
        known_links = self._failed_links.list_links()
        key = (destinations, size_class, packet.avoided, slow, packet.failed_links, known_links)
        busy_until_us = {}
        if is_bulk:
            for neighbor, time_us in context.device.get_link_backlog().items():
                # A queue matters once it is long enough for another route to be faster.
                is_long = time_us > now_us + 2 * context.timing.link_timeout_us
                # If it is slow, all the neighbor's links may be, so it is bypassed whole.
                if is_long and not self._is_slow(neighbor):
                    busy_until_us[neighbor] = time_us
        for neighbor in self._backoff.list_delayed():  # It is tried only for lack of another route.
            busy_until_us[neighbor] = now_us + context.timing.pass_window_us // 2
        departures, valid_until_us = self._routes.get(key, ([], -1))
        if now_us <= valid_until_us and not (
            busy_until_us and any(branch.satellite in busy_until_us for branch, _ in departures)
        ):
            return departures

        find_routes = partial(
            context.environment.router.find_routes,
            context.node,
            destinations,
            now_us,
            size_class * self._size_step_bytes,
            busy_until_us=busy_until_us,
            horizon_us=context.timing.pass_window_us,
            failed_links=packet.failed_links,
        )
        avoided = set(packet.avoided).difference(destinations)
        if packet.failed_links or known_links:
            avoided, failed_links, routes = self._choose_exclusions(find_routes, packet, avoided)
            find_routes = partial(find_routes, failed_links=failed_links)
        else:
            routes = find_routes(avoided=avoided)
        if any(hop in slow for route in routes.values() for hop in route.hops[:-1]):
            detours = find_routes(avoided=avoided.union(slow))
            if _are_detours_short(detours, routes, now_us):
                context.count_branch("slow_satellite_avoided")
                routes = detours
        departures = []
        for branch in _build_tree([routes[destination].hops for destination in sorted(routes)]):
            is_open = self._plan.get_contact(context.node, branch.satellite, now_us) is not None
            departure_us = routes[next(_list_destinations(branch))].departure_us
            departures.append((branch, now_us if is_open else departure_us))
        valid_until_us = min(
            now_us + 2 * context.timing.tick_us if len(routes) == len(destinations) else now_us,
            min((route.valid_until_us for route in routes.values()), default=now_us),
        )
        self._routes = {key: entry for key, entry in self._routes.items() if entry[1] >= now_us}
        self._routes[key] = (departures, valid_until_us)
        return departures

    def _choose_exclusions(
        self, find_routes: Callable[..., dict[int, Route]], packet: Packet, avoided: set[int]
    ) -> tuple[set[int], frozenset[Link], dict[int, Route]]:
        """Return the satellites and links that the routes of `packet` leave out, and those routes.

        Its own failed links are always left out. Those of earlier packets may work again, and a
        satellite behind a failed link may be up, so they are used if the detour is far longer.
        """
        now_us, margin_us = self._context.now_us, self._context.timing.control_round_trip_us
        required = set() if packet.failed_links else avoided
        routes = find_routes(avoided=required)
        links = self._failed_links.list_links().union(packet.failed_links)
        if not any(self._has_hop_in(route, avoided, links) for route in routes.values()):
            return avoided, links, routes  # A search without them would find the same.
        for satellites in (avoided, required):
            detours = find_routes(avoided=satellites, failed_links=links)
            if _are_detours_short(detours, routes, now_us, margin_us):
                return satellites, links, detours
        return required, frozenset(packet.failed_links), routes

    def _has_hop_in(self, route: Route, satellites: set[int], links: frozenset[Link]) -> bool:
        """Return whether one of `satellites` forwards on `route`, or it crosses one of `links`."""
        return not satellites.isdisjoint(route.hops[:-1]) or any(
            hop in links or hop[::-1] in links
            for hop in pairwise((self._context.node, *route.hops))
        )


def _are_detours_short(
    detours: dict[int, Route], routes: dict[int, Route], now_us: int, margin_us: int = 0
) -> bool:
    """Return whether each of `routes` has a detour within SLOW_LINK_FACTOR and `margin_us`."""
    return detours.keys() == routes.keys() and all(
        detours[node].arrival_us - now_us
        <= SLOW_LINK_FACTOR * (route.arrival_us - now_us) + margin_us
        for node, route in routes.items()
    )


def _build_tree(routes: list[tuple[int, ...]], depth: int = 0) -> tuple[Branch, ...]:
    """Return the branches at `depth` of `routes`, which share their first `depth` hops."""
    routes_by_hop: dict[int, list[tuple[int, ...]]] = {}
    for hops in routes:
        routes_by_hop.setdefault(hops[depth], []).append(hops)
    branches = []
    for satellite, group in routes_by_hop.items():
        longer = [hops for hops in group if len(hops) > depth + 1]
        if not longer:
            branches.append(Branch(satellite, True, ()))
            continue
        # All routes share the hops that the first and the last in sorted order share.
        first, last, end = min(longer), max(longer), depth + 1
        while end + 1 < len(first) and first[end] == last[end]:
            end += 1
        children, forwarders = _build_tree(longer, end), first[depth + 1 : end]
        branches.append(Branch(satellite, len(longer) < len(group), children, forwarders))
    return tuple(branches)


def _list_destinations(branch: Branch) -> Iterator[int]:
    pending = [branch]
    while pending:
        current = pending.pop()
        if current.is_destination:
            yield current.satellite
        pending += current.children
