"""A block's crosslinks as adjacency lists, one for each satellite and time window.

They are computed once, with the block. A route search reads them from the shared file, so no
process builds or updates a graph of its own (journal/routing.md).
"""

import bisect
import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.rows import Rows
from orbitsplit.units import SECOND_US, compute_transmission_us, round_up

MIN_WINDOW_US = 15 * SECOND_US
# Beyond both counts of entries, the windows are longer, so the lists at most double a large block.
MAX_SMALL_ENTRY_COUNT = 1 << 22
MAX_ENTRIES_PER_LINK = 32
MAX_MASK_SIZE = 1 << 22
_HEADER = struct.Struct("<ddqqqqq")  # `LinkBounds`, the window, and counts of links and offsets
_ENDING = struct.Struct("<qii")  # a link's end, sender and receiver


class LinkBounds(NamedTuple):
    min_kbit_s: float
    max_kbit_s: float
    min_delay_us: int
    max_delay_us: int

    def compute_hop_range(self, byte_count: int, slot_us: int) -> tuple[int, int, bool]:
        """Return the least and most microseconds of a hop, and whether both take the same slots."""
        min_hop_us = compute_transmission_us(byte_count, self.max_kbit_s) + self.min_delay_us
        max_hop_us = compute_transmission_us(byte_count, self.min_kbit_s) + self.max_delay_us
        is_uniform = 0 < round_up(min_hop_us, slot_us) == round_up(max_hop_us, slot_us)
        return min_hop_us, max_hop_us, is_uniform


def encode_adjacency(crosslinks: Rows, router_count: int, start_us: int, end_us: int) -> bytes:
    """`crosslinks` overlap the range of time, and are sorted by source."""
    link_count, rates, delays_us = len(crosslinks), crosslinks["kbit_s"], crosslinks["delay_us"]
    bounds = LinkBounds(1.0, 1.0, 0, 0)
    if link_count:
        bounds = LinkBounds(rates.min(), rates.max(), delays_us.min(), delays_us.max())
    starts_us, ends_us = crosslinks["start_us"].copy(), crosslinks["end_us"].copy()
    destinations = crosslinks["destination"].astype("<u2")
    first_rows = np.searchsorted(crosslinks["source"], np.arange(router_count))
    open_us = (np.minimum(ends_us, end_us) - np.maximum(starts_us, start_us)).sum().item()
    max_entry_count = max(MAX_SMALL_ENTRY_COUNT, MAX_ENTRIES_PER_LINK * link_count)
    window_us = max(MIN_WINDOW_US, open_us // max_entry_count)
    windows_us, step = np.arange(start_us, end_us, window_us), MAX_MASK_SIZE // (link_count + 1) + 1
    offsets, receivers, count = [], [], 0
    for times_us in np.split(windows_us[:, None], range(step, len(windows_us), step)):
        indices = np.flatnonzero((starts_us <= times_us) & (times_us < ends_us))
        first_indices = link_count * np.arange(len(times_us))[:, None] + first_rows
        offsets.append(count + np.searchsorted(indices, first_indices.ravel()))
        receivers.append(destinations[indices % max(link_count, 1)])
        count += len(indices)
    all_offsets = np.concatenate([*offsets, [count]]).astype("<u4")
    order, endings = np.argsort(ends_us, kind="stable"), np.empty(link_count, "<i8,<i4,<i4")
    endings["f0"], endings["f1"] = ends_us[order], crosslinks["source"][order]
    endings["f2"] = destinations[order]
    header = _HEADER.pack(*bounds, window_us, link_count, len(all_offsets))
    return b"".join([header, *(array.data for array in (endings, all_offsets, *receivers))])


class Adjacency:
    def __init__(self, data: memoryview, router_count: int) -> None:
        *bounds, self.window_us, link_count, offset_count = _HEADER.unpack_from(data)
        self.bounds = LinkBounds(*bounds)
        self._router_count = router_count
        offsets_start = _HEADER.size + link_count * _ENDING.size
        receivers_start = offsets_start + 4 * offset_count
        self._endings = data[_HEADER.size : offsets_start]
        self._offsets = data[offsets_start:receivers_start].cast("I")
        self.receivers = data[receivers_start:].cast("H")

    def get_offsets(self, window: int) -> memoryview:
        """Return, for each sender and one more, its first index in `receivers`.

        Those are its links that are open at the start of the block's `window`.
        """
        return self._offsets[window * self._router_count :][: self._router_count + 1]

    def iterate_endings(self, after_us: int) -> Iterator[tuple[int, int, int]]:
        """Yield the end, sender and receiver of each link that ends after `after_us`, in order."""
        first = bisect.bisect(self._endings.cast("q")[:: _ENDING.size // 8], after_us)
        return _ENDING.iter_unpack(self._endings[first * _ENDING.size :])
