"""Dijkstra's algorithm over satellites, for the earliest arrivals from one source.

A hop's arrival never decreases when its departure is later, so one label per satellite is exact.
The search starts from the crosslinks that are open at the start of its time window. Those that
open or end later are read in order of time, and only as far as the search has advanced.

In most plans, every open link takes the same number of slots. A satellite is then *regular*, unless
one of its links has failed or ends during the hop. The regular satellites of one arrival time are
expanded together, as sets, and a link is looked up only if a route passes through it.
"""

import heapq
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.rows import Contact
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

# The link that reaches a satellite, and the departure and transmission time on it.
Hop = tuple[Contact, int, int]


class Query(NamedTuple):
    source: int
    time_us: int
    byte_count: int
    busy_until_us: Mapping[int, int]
    avoided: set[int]  # without `source`
    horizon_us: int
    failed_links: frozenset[tuple[int, int]]  # each as sender and receiver


class Search:
    """It advances only as far as it is asked."""

    def __init__(self, plan: ContactPlan, slot_us: int, query: Query) -> None:
        self.query = query
        self.arrivals_us = {query.source: query.time_us}
        self._plan = plan
        self._block = plan.blocks.get_block(query.time_us // BLOCK_US)
        self._slot_us = slot_us
        self._window, elapsed_us = divmod(query.time_us % BLOCK_US, self._block.adjacency.window_us)
        self._window_start_us = query.time_us - elapsed_us
        self.settled: set[int] = set()  # Their arrivals are final.
        self._buckets = {query.time_us: {query.source}}  # by arrival; they may be settled since
        self._bucket_times_us = [query.time_us]
        self._hops: dict[int, tuple[int, Hop]] = {}  # with its arrival, unless a sender is regular
        # By arrival: the departure, and the regular senders in ascending order with their receivers.
        self._regular: dict[int, tuple[int, dict[int, list[int]]]] = {}

    def find_hop(self, receiver: int) -> Hop:
        """Return the first of the links that offered the settled `receiver` its arrival."""
        arrival_us = self.arrivals_us[receiver]
        offered_us, hop = self._hops.get(receiver, (NEVER_US, None))
        departure_us, adjacency = self._regular.get(arrival_us, (0, {}))
        for sender, receivers in adjacency.items():
            if receiver in receivers:
                if hop and offered_us == arrival_us:
                    rival = hop[0].source
                    if (self.arrivals_us[rival], rival) < (departure_us, sender):
                        return hop
                link = self._get_open_link(sender, receiver)
                transmission_us = compute_transmission_us(self.query.byte_count, link.kbit_s)
                return link, departure_us, transmission_us
        return self._hops[receiver][1]

    def settle_buckets(self) -> Iterator[bool]:
        """Yield whenever the satellites of one more arrival time are settled. Call it once."""
        source, time_us, byte_count, busy_until_us, avoided, _, failed_links = self.query
        slot_us, settled, times_us = self._slot_us, self.settled, self._bucket_times_us
        adjacency, arrivals_us = self._block.adjacency, self.arrivals_us
        bounds, all_receivers = adjacency.bounds, adjacency.receivers
        offsets = adjacency.get_offsets(self._window)
        min_hop_us = compute_transmission_us(byte_count, bounds.max_kbit_s) + bounds.min_delay_us
        max_hop_us = compute_transmission_us(byte_count, bounds.min_kbit_s) + bounds.max_delay_us
        is_uniform = 0 < round_up(min_hop_us, slot_us) == round_up(max_hop_us, slot_us)
        # A source that departs at a slot's start, with no queue, is like any other satellite.
        irregular = {source} if busy_until_us or time_us % slot_us else set()
        irregular.update(sender for sender, _ in failed_links)
        opened: dict[int, list[Contact]] = {}  # by sender
        ended: dict[int, list[int]] = {}  # by sender, the receivers
        openings, endings = (
            self._iterate_openings(),
            adjacency.iterate_endings(self._window_start_us),
        )
        (opening_us, link), ending = next(openings), next(endings, None)
        while True:
            now_us = times_us[0] if times_us else NEVER_US - 1
            if opening_us <= now_us:
                if link is None or link.source in avoided or link.destination in settled:
                    pass
                elif link.source in settled:
                    self._relax_link(link, opening_us)
                else:
                    opened.setdefault(link.source, []).append(link)
                opening_us, link = next(openings)
                continue
            if not times_us:
                return
            reached = self._buckets.pop(heapq.heappop(times_us)) - settled
            settled |= reached
            yield True
            while is_uniform and ending and ending[0] <= now_us + max_hop_us:
                if ending[0] <= now_us:
                    ended.setdefault(ending[1], []).append(ending[2])
                else:
                    irregular.add(ending[1])
                ending = next(endings, None)
            # No open link delivers sooner than this, so most links are rejected by one comparison.
            bound_us, regular = round_up(now_us + min_hop_us, slot_us), {}
            for sender in sorted(reached - avoided):
                receivers = all_receivers[offsets[sender] : offsets[sender + 1]].tolist()
                if not is_uniform or sender in irregular:
                    for receiver in receivers:
                        if arrivals_us.get(receiver, NEVER_US) > bound_us:
                            self._relax_link(self._get_open_link(sender, receiver), now_us)
                elif sender in ended:
                    regular[sender] = list(set(receivers).difference(ended[sender]))
                else:
                    regular[sender] = receivers
                if sender in opened:
                    for opened_link in opened[sender]:
                        self._relax_link(opened_link, now_us)
            if regular:
                self._expand_regular(regular, now_us, bound_us)

    def _iterate_openings(self) -> Iterator[tuple[int, Contact | None]]:
        """Yield, in time order, the links that are not open at the start of the window.

        An entry without a link precedes each later block, so that it is read only if it is needed.
        """
        block, after_us = self._block, self._window_start_us
        until_us, block_us = (
            self.query.time_us + self.query.horizon_us,
            after_us // BLOCK_US * BLOCK_US,
        )
        while True:
            for link in block.iterate_crosslinks(after_us):
                if link.start_us > until_us:
                    break
                yield max(link.start_us, block_us), link
            if (block_us := block_us + BLOCK_US) > until_us:
                break
            yield block_us, None
            # A block may know a later end than its predecessor, so it lists all its links.
            block, after_us = self._plan.blocks.get_block(block_us // BLOCK_US), -1
        yield NEVER_US, None

    def _get_open_link(self, sender: int, receiver: int) -> Contact:
        for link in self._block.list_link_contacts(sender, receiver):
            if self._window_start_us < link.end_us:
                break
        return link

    def _expand_regular(
        self, adjacency: dict[int, list[int]], departure_us: int, arrival_us: int
    ) -> None:
        receivers = set().union(*adjacency.values()) - self.settled
        for time_us, bucket in self._buckets.items():
            if time_us < arrival_us:
                receivers -= bucket
        self._regular[arrival_us] = (departure_us, adjacency)
        self.arrivals_us.update(dict.fromkeys(receivers, arrival_us))
        self._get_bucket(arrival_us).update(receivers)

    def _relax_link(self, link: Contact, departure_us: int) -> None:
        query, receiver = self.query, link.destination
        if (link.source, receiver) in query.failed_links:
            return
        if link.source == query.source:
            departure_us = max(departure_us, query.busy_until_us.get(receiver, 0))
        transmission_us = compute_transmission_us(query.byte_count, link.kbit_s)
        sent_us = departure_us + transmission_us
        if departure_us >= link.end_us:
            return
        if sent_us > link.end_us:
            if (extended := self._extend_link(link, departure_us)) is None:
                return
            link, sent_us = extended, extended.end_us
            transmission_us = sent_us - departure_us
        arrival_us = round_up(sent_us + link.delay_us, self._slot_us)
        if arrival_us < self.arrivals_us.get(receiver, NEVER_US):
            self.arrivals_us[receiver] = arrival_us
            self._hops[receiver] = (arrival_us, (link, departure_us, transmission_us))
            self._get_bucket(arrival_us).add(receiver)

    def _extend_link(self, link: Contact, departure_us: int) -> Contact | None:
        """Return `link` extended through its adjacent rows until the last byte is transmitted.

        The result has the `delay_us` of the last row. It is None if the link closes before that.
        """
        row, time_us, remaining_bytes = link, departure_us, float(self.query.byte_count)
        while following := self._plan.find_adjacent_contact(
            row.source, row.destination, row.end_us
        ):
            remaining_bytes -= row.kbit_s * (row.end_us - time_us) / 8000
            row, time_us = following, following.start_us
            sent_us = time_us + max(compute_transmission_us(remaining_bytes, row.kbit_s), 1)
            if sent_us <= row.end_us:
                return replace(link, end_us=sent_us, delay_us=row.delay_us)
        return None

    def _get_bucket(self, arrival_us: int) -> set[int]:
        if arrival_us not in self._buckets:
            self._buckets[arrival_us] = set()
            heapq.heappush(self._bucket_times_us, arrival_us)
        return self._buckets[arrival_us]
