"""Dijkstra's algorithm over satellites, for the earliest arrivals from one source.

A hop's arrival never decreases when its departure is later, so one label per satellite is exact.
The search starts from the crosslinks that are open at the start of its time window. Those that
open or end later are read in order of time, and only as far as the search has advanced.

In most plans, every open link takes the same number of slots. A satellite is then *regular*, unless
one of its links has failed or ends during the hop. The regular satellites of one arrival time are
expanded together, as sets, and a link is looked up only if a route passes through it.
"""

import heapq
from collections.abc import Iterator, Mapping, MutableSequence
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
        self._plan = plan
        self._block = plan.blocks.get_block(query.time_us // BLOCK_US)
        self._slot_us = slot_us
        self._window, elapsed_us = divmod(query.time_us % BLOCK_US, self._block.adjacency.window_us)
        self._window_start_us = query.time_us - elapsed_us
        self._min_hop_us, self._max_hop_us, self._is_uniform = (
            self._block.adjacency.bounds.compute_hop_range(query.byte_count, slot_us)
        )
        self.arrivals_us = self._create_arrivals()  # NEVER_US until a satellite is reached
        self.arrivals_us[query.source] = query.time_us
        self.settled_us = -1  # Arrivals up to this time are final.
        self._buckets = {query.time_us: {query.source}}  # by arrival; they may be settled since
        self._bucket_times_us = [query.time_us]
        self._hops: dict[int, tuple[int, Hop]] = {}  # with its arrival, unless a sender is regular
        # By arrival: the departure, and the regular senders in ascending order with their receivers.
        self._regular: dict[int, tuple[int, dict[int, list[int]]]] = {}
        # A source that departs at a slot's start, with no queue, is like any other satellite.
        is_delayed = query.busy_until_us or query.time_us % slot_us
        self._irregular = {query.source} if is_delayed else set()
        self._irregular.update(sender for sender, _ in query.failed_links)
        self._opened: dict[int, list[Contact]] = {}  # by sender
        self._ended: dict[int, list[int]] = {}  # by sender, the receivers

    def find_hop(self, receiver: int) -> Hop:
        """Return the first of the links that offered the settled `receiver` its arrival."""
        arrival_us = self.arrivals_us[receiver]
        offered_us, hop = self._hops.get(receiver, (NEVER_US, None))
        if (offer := self._find_regular_offer(receiver, arrival_us)) is None:
            return self._hops[receiver][1]
        if hop and offered_us == arrival_us:
            rival = hop[0].source
            if (self.arrivals_us[rival], rival) < offer:
                return hop
        link = self._get_open_link(offer[1], receiver)
        return link, offer[0], compute_transmission_us(self.query.byte_count, link.kbit_s)

    def settle_buckets(self) -> Iterator[bool]:
        """Yield whenever the satellites of one more arrival time are settled. Call it once."""
        avoided, times_us, arrivals_us = self.query.avoided, self._bucket_times_us, self.arrivals_us
        openings = self._iterate_openings()
        endings = self._block.adjacency.iterate_endings(self._window_start_us)
        (opening_us, link), ending = next(openings), next(endings, None)
        while True:
            now_us = times_us[0] if times_us else NEVER_US - 1
            if opening_us <= now_us:
                if (
                    link is None
                    or link.source in avoided
                    or arrivals_us[link.destination] <= self.settled_us
                ):
                    pass
                elif arrivals_us[link.source] <= self.settled_us:
                    self._relax_link(link, opening_us)
                else:
                    self._opened.setdefault(link.source, []).append(link)
                opening_us, link = next(openings)
                continue
            if not times_us:
                return
            bucket = self._buckets.pop(heapq.heappop(times_us))
            self.settled_us = now_us
            yield True
            while self._is_uniform and ending and ending[0] <= now_us + self._max_hop_us:
                if ending[0] <= now_us:
                    self._ended.setdefault(ending[1], []).append(ending[2])
                else:
                    self._irregular.add(ending[1])
                ending = next(endings, None)
            # No open link delivers sooner than this, so most links are rejected by one comparison.
            self._expand_bucket(bucket, now_us, round_up(now_us + self._min_hop_us, self._slot_us))

    def _create_arrivals(self) -> MutableSequence[int]:
        return [NEVER_US] * self._plan.node_table.routers.stop

    def _expand_bucket(self, bucket: set[int], now_us: int, bound_us: int) -> None:
        adjacency, arrivals_us = self._block.adjacency, self.arrivals_us
        offsets, all_receivers = adjacency.get_offsets(self._window), adjacency.receivers
        irregular, opened, ended, regular = self._irregular, self._opened, self._ended, {}
        for sender in sorted(bucket - self.query.avoided):
            if arrivals_us[sender] != now_us:
                continue
            receivers = all_receivers[offsets[sender] : offsets[sender + 1]].tolist()
            if not self._is_uniform or sender in irregular:
                self._relax_open_links(sender, receivers, now_us, bound_us)
            elif sender in ended:
                regular[sender] = list(set(receivers).difference(ended[sender]))
            else:
                regular[sender] = receivers
            if sender in opened:
                for link in opened[sender]:
                    self._relax_link(link, now_us)
        if regular:
            self._regular[bound_us] = (now_us, regular)
            reached = self._get_bucket(bound_us)
            for receiver in set().union(*regular.values()):
                if arrivals_us[receiver] > bound_us:
                    arrivals_us[receiver] = bound_us
                    reached.add(receiver)

    def _find_regular_offer(self, receiver: int, arrival_us: int) -> tuple[int, int] | None:
        """Return the departure and the lowest regular sender that reach `receiver` at that time."""
        departure_us, adjacency = self._regular.get(arrival_us, (0, {}))
        for sender, receivers in adjacency.items():
            if receiver in receivers:
                return departure_us, sender
        return None

    def _relax_open_links(
        self, sender: int, receivers: list[int], now_us: int, bound_us: int
    ) -> None:
        arrivals_us = self.arrivals_us
        for receiver in receivers:
            if arrivals_us[receiver] > bound_us:
                self._relax_link(self._get_open_link(sender, receiver), now_us)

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
        if arrival_us < self.arrivals_us[receiver]:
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
