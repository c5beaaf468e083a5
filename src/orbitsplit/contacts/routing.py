"""Contact graph routing over crosslinks: earliest arrival with store-and-forward."""

from collections.abc import Collection, Iterator, Mapping
from types import MappingProxyType

from orbitsplit.contacts import array_search
from orbitsplit.contacts.array_search import ArraySearch, NeighborTable
from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.route import Route
from orbitsplit.contacts.search import Query, Search
from orbitsplit.units import NEVER_US, SECOND_US

DEFAULT_HORIZON_US = 3600 * SECOND_US


class Router:
    """Finds routes in one plan. With `slot_us` 0 or 1, arrivals are not rounded to slots."""

    def __init__(self, plan: ContactPlan, slot_us: int) -> None:
        self._slot_us = max(1, slot_us)
        self._plan = plan
        # An aggregator sends to many gateways in one slot, and one search serves them all.
        self._search: Search | None = None
        self._steps: Iterator[bool] = iter(())  # Held here, so that a search is in no cycle.
        self._table: NeighborTable | None = None

    def find_routes(
        self,
        source: int,
        destinations: Collection[int],
        time_us: int,
        byte_count: int,
        busy_until_us: Mapping[int, int] = MappingProxyType({}),
        avoided: Collection[int] = (),
        horizon_us: int = DEFAULT_HORIZON_US,
        failed_links: Collection[tuple[int, int]] = (),
    ) -> dict[int, Route]:
        """Return the earliest-arrival route to each reachable destination. They form a tree.

        `busy_until_us` is the booked volume on the source's own links, by neighbor. A satellite
        in `avoided` forwards nothing, but can be a destination. Contacts that open more than
        `horizon_us` after `time_us` are not used, nor are `failed_links` in either direction. Of
        equal arrivals, the one offered by the satellite that was reached first wins, and then the
        one with the lower number.
        """
        others = set(avoided) - {source}
        links = frozenset(failed_links).union((second, first) for first, second in failed_links)
        query = Query(source, time_us, byte_count, dict(busy_until_us), others, horizon_us, links)
        return self._collect_routes(self._settle_destinations(query, destinations), destinations)

    def find_arrivals_us(
        self,
        source: int,
        destinations: Collection[int],
        time_us: int,
        byte_count: int,
        horizon_us: int = DEFAULT_HORIZON_US,
    ) -> dict[int, int]:
        """Return only the arrivals of `find_routes`, which costs far less for many destinations."""
        query = Query(source, time_us, byte_count, {}, set(), horizon_us, frozenset())
        arrivals_us = self._settle_destinations(query, destinations).arrivals_us
        return {node: arrivals_us[node] for node in destinations if arrivals_us[node] != NEVER_US}

    def _settle_destinations(self, query: Query, destinations: Collection[int]) -> Search:
        search = self._search
        if search is None or search.query != query:
            search = self._search = self._create_search(query)
            self._steps = search.settle_buckets()
        arrivals_us = search.arrivals_us
        for destination in destinations:
            while arrivals_us[destination] > search.settled_us:
                if not next(self._steps, False):
                    return search
        return search

    def _create_search(self, query: Query) -> Search:
        plan, time_us, slot_us = self._plan, query.time_us, self._slot_us
        if len(plan.node_table.packet_routers) < array_search.MIN_ROUTER_COUNT:
            return Search(plan, slot_us, query)
        block, table = plan.blocks.get_block(time_us // BLOCK_US), self._table
        *_, is_uniform = block.adjacency.bounds.compute_hop_range(query.byte_count, slot_us)
        if not is_uniform:
            return Search(plan, slot_us, query)
        if not (table and table.block is block and table.time_us <= time_us < table.expiry_us):
            table = self._table = NeighborTable(block, plan.node_table.routers.stop, time_us)
        if table.receivers is None:
            return Search(plan, slot_us, query)
        return ArraySearch(plan, slot_us, query, table)

    def _collect_routes(self, search: Search, destinations: Collection[int]) -> dict[int, Route]:
        slot_us, time_us, arrivals_us = self._slot_us, search.query.time_us, search.arrivals_us
        tree = {search.query.source: Route((), time_us, time_us, NEVER_US)}
        # By first hop: the latest start for an arrival there in the same slot.
        slot_deadlines_us: dict[int, int] = {}
        routes = {}
        for destination in destinations:
            if arrivals_us[destination] == NEVER_US:
                continue
            path, node = [], destination
            while node not in tree:
                path.append(hop := search.find_hop(node))
                node = hop[0].source
            route = tree[node]
            while path:
                link, departure_us, transmission_us = path.pop()
                node, latest_us = link.destination, link.end_us - (transmission_us or 1)
                if route.hops:
                    slack_us = (latest_us - departure_us) // slot_us * slot_us
                    latest_us = slot_deadlines_us[route.hops[0]] + slack_us
                    departure_us = route.departure_us
                else:
                    slot_deadlines_us[node] = arrivals_us[node] - transmission_us - link.delay_us
                if link.start_us > route.arrival_us:
                    latest_us = time_us
                elif latest_us > route.valid_until_us:
                    latest_us = route.valid_until_us
                route = Route((*route.hops, node), departure_us, arrivals_us[node], latest_us)
                tree[node] = route
            routes[destination] = route
        return routes
