"""Contacts and region passes: as objects for nodes, and as array rows for bulk work."""

from collections.abc import Sequence
from typing import TypeAlias

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from orbitsplit.fleet.geodesy import IntArray
from orbitsplit.records.node_table import NodeTable
from orbitsplit.units import NEVER_US

Rows: TypeAlias = NDArray[np.void]
Mask: TypeAlias = NDArray[np.bool_]

NODE_BIT_COUNT = 18
RANK_BIT_COUNT = 64 - 2 * NODE_BIT_COUNT


class Contact(msgspec.Struct, frozen=True, gc=False):
    """A one-way link between two node numbers, open from `start_us` until before `end_us`."""

    source: int
    destination: int
    start_us: int
    end_us: int
    kbit_s: float
    delay_us: int

    def get_pass_key(self) -> tuple[int, int, int, int]:
        """Return the fields of `ContactPlan.get_pass` that are constant throughout a pass."""
        return self.source, self.destination, self.start_us, self.end_us


class RegionPass(msgspec.Struct, frozen=True, gc=False):
    """The union of one satellite's overlapping or adjacent contacts with a region's relays."""

    satellite: int
    region: int
    start_us: int
    end_us: int
    relay_count: int


CONTACT_DTYPE = np.dtype(
    list(zip(Contact.__struct_fields__, ("<i4", "<i4", "<i8", "<i8", "<f8", "<i8"), strict=True))
)
REGION_PASS_DTYPE = np.dtype(
    list(zip(RegionPass.__struct_fields__, ("<i4", "<i4", "<i8", "<i8", "<i8"), strict=True))
)


def create_rows(dtype: np.dtype[np.void], *columns: ArrayLike) -> Rows:
    """Return rows from columns in field order. All but the first column may be scalars."""
    rows = np.empty(np.size(columns[0]), dtype)
    for name, column in zip(dtype.names or (), columns, strict=True):
        rows[name] = column
    return rows


def select_rows(rows: Rows, selection: Mask | IntArray) -> Rows:
    """Return `rows[selection]`; `take` copies whole rows, and indexing copies field by field."""
    return rows.take(np.flatnonzero(selection) if selection.dtype == bool else selection)


def concatenate_contacts(parts: Sequence[Rows]) -> Rows:
    return np.concatenate([part.view(np.uint8) for part in parts]).view(CONTACT_DTYPE)


def select_overlapping(rows: Rows, start_us: int, end_us: int) -> Rows:
    return select_rows(rows, (rows["start_us"] < end_us) & (rows["end_us"] > start_us))


def compute_pair_keys(first: ArrayLike, second: ArrayLike) -> IntArray:
    """Return integers that sort like the pairs (first, second) of 32-bit values."""
    keys: IntArray = np.asarray(first, dtype=np.int64) << 32 | np.asarray(second, dtype=np.int64)
    return keys


def order_contacts(contacts: Rows) -> IntArray:
    """Return the indices that sort by source, destination and start."""
    return _order_intervals(contacts["source"], contacts["destination"], contacts["start_us"])


def _order_intervals(first: IntArray, second: IntArray, start_us: IntArray) -> IntArray:
    """Return the order of `np.lexsort((start_us, second, first))`, from two vectorised sorts.

    Two node numbers and the rank of the start time fit in one 64-bit key.
    """
    by_start = np.argsort(start_us)
    pairs = first.astype(np.uint64) << NODE_BIT_COUNT | second.astype(np.uint64)
    keys = pairs[by_start] << RANK_BIT_COUNT | np.arange(len(pairs), dtype=np.uint64)
    keys.sort()
    order: IntArray = by_start[(keys & (2**RANK_BIT_COUNT - 1)).astype(np.int64)]
    return order


def find_union_starts(keys: IntArray, start_us: IntArray, end_us: IntArray) -> Mask:
    """Mark the intervals that overlap no earlier one of their key. They are sorted by both."""
    is_first = np.ones(len(keys), dtype=bool)
    is_first[1:] = keys[1:] != keys[:-1]
    # Ranks replace the end times, so that adding a per-key offset cannot overflow.
    ends_us, ranks = np.unique(end_us, return_inverse=True)
    offsets = np.cumsum(is_first) * len(ends_us)
    latest_end_us = ends_us[np.maximum.accumulate(ranks + offsets) - offsets]
    is_first[1:] |= start_us[1:] >= latest_end_us[:-1]
    return is_first


def merge_overlapping(contacts: Rows) -> Rows:
    """Return sorted contacts in which each pair's overlapping contacts have become one."""
    contacts = select_rows(contacts, order_contacts(contacts))
    keys = compute_pair_keys(contacts["source"], contacts["destination"])
    first = np.flatnonzero(find_union_starts(keys, contacts["start_us"], contacts["end_us"]))
    merged = select_rows(contacts, first)
    for name in ("end_us", "delay_us"):
        merged[name] = np.maximum.reduceat(contacts[name], first)
    return merged


def subtract_contacts(contacts: Rows, removed: Rows) -> Rows:
    """Return the parts of `contacts` outside their link's rows in `removed`, which are disjoint."""
    if len(removed) == 0:
        return contacts
    removed = select_rows(removed, order_contacts(removed))

    def compute_keys(rows: Rows, column: str) -> NDArray[np.complex128]:
        # NumPy orders complex numbers by real part, then imaginary part: here by link, then time.
        return np.asarray(
            compute_pair_keys(rows["source"], rows["destination"]) + 1j * rows[column]
        )

    first = compute_keys(removed, "end_us").searchsorted(
        compute_keys(contacts, "start_us"), "right"
    )
    stop = compute_keys(removed, "start_us").searchsorted(compute_keys(contacts, "end_us"))
    # A contact has one part before each removed row that it overlaps, and one after the last.
    counts = stop - first + 1
    rows = np.repeat(np.arange(len(contacts)), counts)
    following = first[rows] + np.arange(len(rows)) - (np.cumsum(counts) - counts)[rows]
    parts = select_rows(contacts, rows)
    has_previous, has_following = following > first[rows], following < stop[rows]
    parts["start_us"][has_previous] = removed["end_us"][following[has_previous] - 1]
    parts["end_us"][has_following] = removed["start_us"][following[has_following]]
    return select_rows(parts, parts["start_us"] < parts["end_us"])


def mark_adjacent(contacts: Rows, equal_columns: Sequence[NDArray[np.generic]] = ()) -> Mask:
    """Mark each row of `contacts[1:]` that continues its predecessor, if `equal_columns` agree."""
    is_joined: Mask = contacts["start_us"][1:] == contacts["end_us"][:-1]
    for column in (contacts["source"], contacts["destination"], *equal_columns):
        is_joined &= column[1:] == column[:-1]
    return is_joined


def join_adjacent(contacts: Rows, equal_columns: Sequence[NDArray[np.generic]] = ()) -> Rows:
    """Return `contacts` with each run of a link's adjacent rows as one, if `equal_columns` agree.

    Each link's rows must be consecutive, in order of start. A run has its largest `delay_us`.
    """
    is_joined = mark_adjacent(contacts, equal_columns)
    if not is_joined.any():
        return contacts
    first = np.flatnonzero(np.append(True, ~is_joined))
    joined = select_rows(contacts, first)
    joined["delay_us"] = np.maximum.reduceat(contacts["delay_us"], first)
    joined["end_us"] = contacts["end_us"][np.append(~is_joined, True)]
    return joined


def select_passes(contacts: Rows, node_table: NodeTable, is_onboard: bool) -> Rows:
    """Return the links of the passes that set W: the relays' or, if they are on board, the stations'."""
    if not is_onboard:
        return select_uplinks(contacts, node_table)
    is_downlink = node_table.is_satellite(contacts["source"])
    return select_rows(contacts, is_downlink & node_table.is_station(contacts["destination"]))


def select_ground_contacts(contacts: Rows, node_table: NodeTable) -> Rows:
    """Return the uplinks and downlinks."""
    return select_rows(
        contacts, ~node_table.is_crosslink(contacts["source"], contacts["destination"])
    )


def select_relay_links(contacts: Rows, node_table: NodeTable, node: int) -> Rows:
    """Return the uplinks and downlinks of relay `node`, by binary searches of ordered `contacts`."""
    routers, relays = np.broadcast_arrays(node_table.routers, node)
    ends = np.append(routers, relays), np.append(relays, routers)
    first, stop = (
        contacts.searchsorted(create_rows(CONTACT_DTYPE, *ends, start_us, 0, 0, 0))
        for start_us in (-NEVER_US, NEVER_US)
    )
    counts = stop - first
    return contacts.take(np.repeat(stop - np.cumsum(counts), counts) + np.arange(counts.sum()))


def select_crosslinks(contacts: Rows, node_table: NodeTable) -> Rows:
    return select_rows(
        contacts, node_table.is_crosslink(contacts["source"], contacts["destination"])
    )


def select_packet_links(contacts: Rows, node_table: NodeTable) -> Rows:
    """Return the crosslinks that carry routed packets: with a ground core, the terrestrial ones."""
    is_router = node_table.is_packet_router
    return select_rows(contacts, is_router(contacts["source"]) & is_router(contacts["destination"]))


def select_uplinks(contacts: Rows, node_table: NodeTable) -> Rows:
    return select_rows(contacts, node_table.is_relay(contacts["source"]))


def compute_region_passes(contacts: Rows, node_table: NodeTable, region_index: IntArray) -> Rows:
    """Return the region passes that the uplinks among `contacts` form, in order of start."""
    uplinks = select_uplinks(contacts, node_table)
    regions = region_index[node_table.get_relay_index(uplinks["source"])]
    order = _order_intervals(uplinks["destination"], regions, uplinks["start_us"])
    uplinks = select_rows(uplinks, order)
    keys = compute_pair_keys(uplinks["destination"], regions[order])
    # With one microsecond more, a contact overlaps an adjacent one.
    is_first = find_union_starts(keys, uplinks["start_us"], uplinks["end_us"] + 1)
    first = np.flatnonzero(is_first)
    members = np.sort(compute_pair_keys(np.cumsum(is_first) - 1, uplinks["source"]))
    members = members[np.diff(members, prepend=-1) != 0]
    passes = create_rows(
        REGION_PASS_DTYPE,
        keys[first] >> 32,
        keys[first] & 0xFFFFFFFF,
        uplinks["start_us"][first],
        np.maximum.reduceat(uplinks["end_us"], first),
        np.bincount(members >> 32, minlength=len(first)),
    )
    return select_rows(passes, np.argsort(passes["start_us"], kind="stable"))
