"""The route search of a large constellation, which expands a bucket with array operations.

It gives the routes of `Search`, ties included. Its cost is mostly that of the NumPy calls of each
bucket, so it is faster from a few hundred satellites on (journal/routing.md).
"""

from collections.abc import MutableSequence
from typing import cast

import numpy as np

from orbitsplit.contacts.blocks import Block
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.search import Query, Search
from orbitsplit.fleet.geodesy import IntArray
from orbitsplit.units import NEVER_US

MIN_ROUTER_COUNT = 400
# A search handles each change since a table's time in Python, at about this many rows' cost in a
# new table. Up to `MIN_CHANGE_COUNT` changes are always accepted.
ROWS_PER_CHANGE = 400
MIN_CHANGE_COUNT = 32
MAX_PADDING_FACTOR = 16  # A plan file's hub would otherwise widen every row.


class NeighborTable:
    """The receivers of the links that are open at `time_us`, in one row for each sender.

    Rows are padded with `router_count`. `receivers` is None if the padding would dominate.
    """

    def __init__(self, block: Block, router_count: int, time_us: int) -> None:
        self.block, self.time_us = block, time_us
        rows = block.crosslinks
        starts_us, ends_us = rows["start_us"], rows["end_us"]
        indices = np.flatnonzero((starts_us <= time_us) & (time_us < ends_us))
        senders = rows["source"][indices].astype(np.uint16)
        order, counts = np.argsort(senders, kind="stable"), np.bincount(senders, None, router_count)
        width = max(int(counts.max()), 1)
        self.receivers: IntArray | None = None
        if width * router_count <= MAX_PADDING_FACTOR * max(len(indices), router_count):
            self.receivers = np.full((router_count, width), router_count)
            is_link = np.arange(width) < counts[:, None]
            self.receivers[is_link] = rows["destination"][indices[order]]
        changes_us = np.append(starts_us[starts_us > time_us], ends_us[ends_us > time_us])
        count = max(MIN_CHANGE_COUNT, len(rows) // ROWS_PER_CHANGE)
        has_more = count < len(changes_us)
        self.expiry_us = int(np.partition(changes_us, count)[count]) if has_more else NEVER_US


class ArraySearch(Search):
    """All links of the block must take the same number of slots, and `table` must have receivers."""

    def __init__(self, plan: ContactPlan, slot_us: int, query: Query, table: NeighborTable) -> None:
        self._receivers = cast(IntArray, table.receivers)
        self._padding = len(self._receivers)
        self._arrivals_us = np.full(self._padding + 1, NEVER_US)
        self._arrivals_us[self._padding] = -1  # No link improves it, and it is in no bucket.
        super().__init__(plan, slot_us, query)
        self._window_start_us = table.time_us
        self._expanded_us = -1
        # By arrival: the departure, the regular senders in ascending order, and their table rows.
        self._offers: dict[int, tuple[int, IntArray, IntArray]] = {}

    def _create_arrivals(self) -> MutableSequence[int]:
        return cast(MutableSequence[int], self._arrivals_us.data)

    def _expand_bucket(self, bucket: set[int], now_us: int, bound_us: int) -> None:
        """`bucket` has only the satellites that a single link has reached."""
        arrivals_us, avoided, padding = self._arrivals_us, self.query.avoided, self._padding
        is_repeat, self._expanded_us = now_us == self._expanded_us, now_us  # after a hop of no time
        senders = np.array(sorted(bucket)) if is_repeat else (arrivals_us == now_us).nonzero()[0]
        if not len(senders):
            return
        rows = self._receivers.take(senders, axis=0)
        irregular, opened, ended = self._irregular, self._opened, self._ended
        exceptions = (avoided, irregular, opened, ended)
        if any(exceptions):
            members = set(senders.tolist())
            for sender in sorted(set().union(*(members.intersection(x) for x in exceptions if x))):
                row = rows[senders.searchsorted(sender)]
                if sender in avoided:
                    row[:] = padding
                    continue
                if sender in irregular:
                    self._relax_open_links(sender, row.tolist(), now_us, bound_us)
                    row[:] = padding
                for receiver in ended.get(sender, ()):
                    row[row == receiver] = padding
                for link in opened.get(sender, ()):
                    self._relax_link(link, now_us)
        arrivals_us[rows] = np.minimum(arrivals_us.take(rows), bound_us)
        self._offers[bound_us] = (now_us, senders, rows)
        self._get_bucket(bound_us)

    def _find_regular_offer(self, receiver: int, arrival_us: int) -> tuple[int, int] | None:
        if arrival_us not in self._offers:
            return None
        departure_us, senders, rows = self._offers[arrival_us]
        index = int((rows == receiver).argmax())
        if rows.item(index) != receiver:
            return None
        return departure_us, senders.item(index // rows.shape[1])
