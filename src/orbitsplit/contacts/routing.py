"""Contact graph routing over crosslinks: earliest arrival with store-and-forward.

The search is Dijkstra's algorithm over satellites. A hop's arrival never decreases when its
departure is later, so one label per satellite gives the exact earliest arrival.

It starts from the crosslinks that are open at the start of the current time window, which the
router keeps up to date incrementally. Crosslinks that open later are read in order of start, and
only as far as the search has advanced in time. So a search that ends after two seconds never
looks at the rest of the hour.
"""

import bisect
import functools
import heapq
from collections.abc import Collection, Iterator, Mapping
from types import MappingProxyType

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.route import Route
from orbitsplit.contacts.rows import select_rows
from orbitsplit.units import NEVER_US, SECOND_US, compute_transmission_us

DEFAULT_HORIZON_US = 3600 * SECOND_US
WINDOW_US = 15 * SECOND_US
WINDOWS_PER_BLOCK = BLOCK_US // WINDOW_US
MAX_ADVANCE_WINDOW_COUNT = 40

# The fields of a Contact; a tuple is cheaper to create and to unpack.
_Link = tuple[int, int, int, int, float, int]
# The link that reaches a satellite, and the departure and transmission time on it.
_Hop = tuple[_Link, int, int]


class Router:
    """Finds routes in one plan. With `slot_us` 0 or 1, arrivals are not rounded to slots."""

    def __init__(self, plan: ContactPlan, slot_us: int) -> None:
        self._slot_us = max(1, slot_us)
        self._satellite_count = plan.satellite_count
        self._links = _LinkIndex(plan)

    def find_routes(
        self,
        source: int,
        destinations: Collection[int],
        time_us: int,
        byte_count: int,
        busy_until_us: Mapping[int, int] = MappingProxyType({}),
        avoided: Collection[int] = (),
        horizon_us: int = DEFAULT_HORIZON_US,
    ) -> dict[int, Route]:
        """Return the earliest-arrival route to each reachable destination. They form a tree.

        `busy_until_us` is the booked volume on the source's own links, by neighbor. A satellite
        in `avoided` forwards nothing, but can be a destination. Contacts that open more than
        `horizon_us` after `time_us` are not used. Of equal arrivals, the one offered by the
        satellite that was reached first wins, and then the one with the lower number.
        """
        arrivals_us, hops = self._search_arrivals(
            source, set(destinations), time_us, byte_count, busy_until_us, avoided, horizon_us
        )
        return self._collect_routes(source, destinations, time_us, arrivals_us, hops)

    def _search_arrivals(
        self,
        source: int,
        remaining: set[int],
        time_us: int,
        byte_count: int,
        busy_until_us: Mapping[int, int],
        avoided: Collection[int],
        horizon_us: int,
    ) -> tuple[list[int], dict[int, _Hop]]:
        slot_us, index = self._slot_us, self._links
        open_links = index.get_open_links(time_us)
        opening = index.iterate_opening_links(time_us, time_us + horizon_us)
        # No open link delivers sooner than this, so most links are rejected by one comparison.
        min_hop_us = compute_transmission_us(byte_count, index.max_kbit_s) + index.min_delay_us
        arrivals_us = [NEVER_US] * self._satellite_count
        arrivals_us[source] = time_us
        hops: dict[int, _Hop] = {}
        buckets, bucket_times_us = {time_us: [source]}, [time_us]
        forwarders: set[int] = set()
        opened: dict[int, list[_Link]] = {}
        transmissions_us: dict[float, int] = {}

        def relax_link(link: _Link, departure_us: int) -> None:
            sender, receiver, _, end_us, kbit_s, delay_us = link
            if sender == source:
                departure_us = max(departure_us, busy_until_us.get(receiver, 0))
            transmission_us = transmissions_us.get(kbit_s)
            if transmission_us is None:
                transmission_us = compute_transmission_us(byte_count, kbit_s)
                transmissions_us[kbit_s] = transmission_us
            sent_us = departure_us + transmission_us
            if sent_us > end_us or departure_us >= end_us:
                return
            arrival_us = -(-(sent_us + delay_us) // slot_us) * slot_us
            if arrival_us < arrivals_us[receiver]:
                arrivals_us[receiver] = arrival_us
                hops[receiver] = (link, departure_us, transmission_us)
                if arrival_us in buckets:
                    buckets[arrival_us].append(receiver)
                else:
                    buckets[arrival_us] = [receiver]
                    heapq.heappush(bucket_times_us, arrival_us)

        opening_us, link = next(opening)
        while remaining:
            now_us = bucket_times_us[0] if bucket_times_us else NEVER_US - 1
            if opening_us <= now_us:
                if link is None:
                    pass
                elif link[0] not in forwarders:
                    opened.setdefault(link[0], []).append(link)
                elif arrivals_us[link[1]] > opening_us:
                    relax_link(link, opening_us)
                opening_us, link = next(opening)
                continue
            if not bucket_times_us:
                break
            heapq.heappop(bucket_times_us)
            reached = sorted(node for node in buckets.pop(now_us) if arrivals_us[node] == now_us)
            remaining.difference_update(reached)
            if not remaining:
                break
            bound_us = -(-(now_us + min_hop_us) // slot_us) * slot_us
            for node in reached:
                if node in avoided and node != source:
                    continue
                forwarders.add(node)
                links = open_links[node]
                for receiver in links:
                    if arrivals_us[receiver] > bound_us:
                        relax_link(links[receiver], now_us)
                if node in opened:
                    for opened_link in opened[node]:
                        relax_link(opened_link, now_us)
        return arrivals_us, hops

    def _collect_routes(
        self,
        source: int,
        destinations: Collection[int],
        time_us: int,
        arrivals_us: list[int],
        hops: dict[int, _Hop],
    ) -> dict[int, Route]:
        slot_us = self._slot_us
        tree = {source: Route((), time_us, time_us, NEVER_US)}
        # By first hop: the latest start for an arrival there in the same slot.
        slot_deadlines_us: dict[int, int] = {}
        routes = {}
        for destination in destinations:
            if arrivals_us[destination] == NEVER_US:
                continue
            path, node = [], destination
            while node not in tree:
                path.append(node)
                node = hops[node][0][0]
            route = tree[node]
            while path:
                node = path.pop()
                (_, _, start_us, end_us, _, delay_us), departure_us, transmission_us = hops[node]
                latest_us = end_us - (transmission_us or 1)
                if route.hops:
                    slack_us = (latest_us - departure_us) // slot_us * slot_us
                    latest_us = slot_deadlines_us[route.hops[0]] + slack_us
                    departure_us = route.departure_us
                else:
                    slot_deadlines_us[node] = arrivals_us[node] - transmission_us - delay_us
                if start_us > route.arrival_us:
                    latest_us = time_us
                elif latest_us > route.valid_until_us:
                    latest_us = route.valid_until_us
                route = Route((*route.hops, node), departure_us, arrivals_us[node], latest_us)
                tree[node] = route
            routes[destination] = route
        return routes


class _LinkIndex:
    """The plan's crosslinks as Python objects, by time window."""

    def __init__(self, plan: ContactPlan) -> None:
        self._blocks = plan.blocks
        self._satellite_count = plan.satellite_count
        self._window = -1
        self._open_links: list[dict[int, _Link]] = []
        self._by_end_window: dict[int, list[_Link]] = {}
        self._list_opening_links = functools.lru_cache(WINDOWS_PER_BLOCK + 2)(self._read_window)
        # Bounds over the crosslinks of the current block.
        self.max_kbit_s = 1.0
        self.min_delay_us = 0

    def get_open_links(self, time_us: int) -> list[dict[int, _Link]]:
        """Return, by sender and receiver, the links open at the start of the time's window."""
        window = time_us // WINDOW_US
        is_same_block = window // WINDOWS_PER_BLOCK == self._window // WINDOWS_PER_BLOCK
        if not is_same_block or not 0 <= window - self._window <= MAX_ADVANCE_WINDOW_COUNT:
            self._rebuild_links(window)
        elif window != self._window:
            for ended_window in range(self._window, window):
                for link in self._by_end_window.pop(ended_window, ()):
                    del self._open_links[link[0]][link[1]]
            self._add_links(self._window * WINDOW_US, window)
        return self._open_links

    def iterate_opening_links(
        self, time_us: int, until_us: int
    ) -> Iterator[tuple[int, _Link | None]]:
        """Yield, in time order, the links that `get_open_links(time_us)` does not hold.

        An entry without a link precedes each window, so that it is read only when it is needed.
        """
        first_window = time_us // WINDOW_US
        for window in range(first_window, until_us // WINDOW_US + 1):
            window_us = window * WINDOW_US
            yield window_us, None
            if window != first_window:
                # A block may know a later end than its predecessor, so it lists all its links.
                after_us = window_us - 1 if window % WINDOWS_PER_BLOCK else -1
                for link in self._list_opening_links(window, after_us, window_us):
                    yield window_us, link
            for link in self._list_opening_links(window, window_us, window_us + WINDOW_US - 1):
                if link[2] <= until_us:
                    yield link[2], link
        yield NEVER_US, None

    def _read_window(self, window: int, after_us: int, until_us: int) -> list[_Link]:
        """Return the links with a start in (after_us, until_us] that are open in the window."""
        rows = self._blocks.get_block(window // WINDOWS_PER_BLOCK).crosslinks
        starts_us = rows["start_us"]
        rows = rows[bisect.bisect(starts_us, after_us) : bisect.bisect(starts_us, until_us)]
        links: list[_Link] = select_rows(rows, rows["end_us"] > window * WINDOW_US).tolist()
        return links

    def _rebuild_links(self, window: int) -> None:
        rows = self._blocks.get_block(window // WINDOWS_PER_BLOCK).crosslinks
        if len(rows):
            self.max_kbit_s = float(rows["kbit_s"].max())
            self.min_delay_us = int(rows["delay_us"].min())
        self._open_links = [{} for _ in range(self._satellite_count)]
        self._by_end_window = {}
        self._add_links(-1, window)

    def _add_links(self, after_us: int, window: int) -> None:
        open_links, by_end_window = self._open_links, self._by_end_window
        for link in self._read_window(window, after_us, window * WINDOW_US):
            open_links[link[0]][link[1]] = link
            by_end_window.setdefault((link[3] - 1) // WINDOW_US, []).append(link)
        self._window = window
