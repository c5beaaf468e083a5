"""The relays' usable contacts: the real ones, at the rates that the faults left."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from orbitsplit.records.events import FaultFired
from orbitsplit.records.node_table import NodeTable
from orbitsplit.units import NEVER_US
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.intervals import Interval, intersect_majority, merge_intervals
from orbitsplit.verify.links import Contacts, IntArray, concatenate_contacts
from orbitsplit.verify.run_records import RunRecords


class Window(NamedTuple):
    """A usable part of a contact."""

    start_us: int
    end_us: int
    kbit_s: float
    satellite: int


class RateLimit(NamedTuple):
    """In the half-open period, the links of `nodes` have `rate_factor` of their rate."""

    start_us: int
    end_us: int
    nodes: Sequence[int]
    rate_factor: float
    crosslink_kbit_s: float = math.inf  # a bottleneck in series with those links


class Link:
    """One relay's usable contacts in one direction."""

    def __init__(self, windows: list[Window]) -> None:
        self._windows = sorted(windows)
        self._max_ends_us = list(itertools.accumulate((item.end_us for item in self._windows), max))
        self._edges_us = sorted({edge_us for item in windows for edge_us in item[:2]})

    def find_period_index(self, time_us: int) -> int:
        """Number the periods in which the set of open contacts does not change."""
        return bisect.bisect_right(self._edges_us, time_us)

    def plan_transfer(
        self, time_us: int, byte_count: float, overhead_us: int
    ) -> tuple[int, list[Window]]:
        """Return the end of a transfer that may start at `time_us`, and when its bytes cross.

        It first spends `overhead_us` of contact time, uses the fastest open contact, and resumes
        in the next one.
        """
        windows, index = self._windows, bisect.bisect_right(self._max_ends_us, time_us)
        remaining_millibits = byte_count * 8000  # 1 kbit/s is 1 millibit per microsecond
        open_windows: list[Window] = []
        segments: list[Window] = []
        while time_us < NEVER_US:
            while index < len(windows) and windows[index].start_us <= time_us:
                open_windows.append(windows[index])
                index += 1
            open_windows = [window for window in open_windows if window.end_us > time_us]
            next_us = windows[index].start_us if index < len(windows) else NEVER_US
            if open_windows:
                _, end_us, kbit_s, satellite = max(open_windows, key=attrgetter("kbit_s"))
                next_us = min(next_us, end_us)
                spent_us = min(overhead_us, next_us - time_us)
                overhead_us -= spent_us
                time_us += spent_us
                if remaining_millibits <= (next_us - time_us) * kbit_s:
                    end_us = time_us + math.ceil(remaining_millibits / kbit_s)
                    return end_us, [*segments, Window(time_us, end_us, kbit_s, satellite)]
                remaining_millibits -= (next_us - time_us) * kbit_s
                segments.append(Window(time_us, next_us, kbit_s, satellite))
            time_us = next_us
        return NEVER_US, segments


class _RelayContacts(NamedTuple):
    """Ground contacts, sorted by relay. Those of relay `r` start at `offsets[r]`."""

    contacts: Contacts
    offsets: IntArray

    def select_relay(self, relay: int) -> Contacts:
        first, end = self.offsets.take([relay, relay + 1], mode="clip").tolist()
        return self.contacts.select_rows(slice(first, end))


def _sort_by_relay(contacts: Contacts, node_table: NodeTable) -> _RelayContacts:
    """Omit the crosslinks. Contacts that are already in order are not copied."""
    relays = node_table.get_link_relay_index(contacts.source, contacts.destination)
    is_ground = ~node_table.is_crosslink(contacts.source, contacts.destination)
    if not is_ground.all() or (relays[1:] < relays[:-1]).any():
        order = np.argsort(relays, kind="stable")
        contacts = contacts.select_rows(order[is_ground[order]])
    return _RelayContacts(contacts, np.append(0, np.bincount(relays[is_ground]).cumsum()))


def select_two_way(contacts: Contacts, node_table: NodeTable) -> Contacts:
    """Return `contacts` without the parts of the relays' links whose reverse direction is closed.

    A relay's transfer includes a round trip. The result is unsorted.
    """
    is_ground = node_table.is_relay(contacts.source) | node_table.is_relay(contacts.destination)
    columns = contacts.source, contacts.destination, contacts.start_us, contacts.end_us
    rows = np.stack(columns, axis=1)[is_ground]
    reversed_rows = rows[:, [1, 0, 2, 3]]
    if np.array_equal(rows[np.lexsort(rows.T)], reversed_rows[np.lexsort(reversed_rows.T)]):
        return contacts
    periods = defaultdict(list)  # by link, those of its reverse direction
    for source, destination, start_us, end_us in reversed_rows.tolist():
        periods[source, destination].append((start_us, end_us))
    merged = {link: merge_intervals(items) for link, items in periods.items()}
    parts = [
        (index, max(start_us, first_us), min(end_us, last_us))
        for index, (source, destination, start_us, end_us) in zip(
            np.flatnonzero(is_ground).tolist(), rows.tolist(), strict=True
        )
        for first_us, last_us in merged.get((source, destination), ())
        if first_us < end_us and start_us < last_us
    ]
    indices, starts_us, ends_us = np.array(parts, np.int64).reshape(-1, 3).T
    trimmed = replace(contacts.select_rows(indices), start_us=starts_us, end_us=ends_us)
    return concatenate_contacts([contacts.select_rows(~is_ground), trimmed])


class GroundLinks:
    """`partitions` close the contacts of satellites that cannot reach the replicas' quorum."""

    def __init__(
        self,
        records: RunRecords,
        contacts: Contacts,
        partitions: Sequence[RateLimit],
    ) -> None:
        self._records = records
        self._node_table = records.node_table
        limits = [limit for fault in records.faults.faults for limit in self._list_limits(fault)]
        two_way = select_two_way(contacts, self._node_table)
        self._opened = _sort_by_relay(two_way, self._node_table).contacts
        self._limits = [*limits, *partitions]
        self._usable = _sort_by_relay(_apply_limits(self._opened, self._limits), self._node_table)
        self._links: dict[int, tuple[Link, Link]] = {}
        self._contact_starts: dict[int, list[Interval]] = {}

    @cached_property
    def covered_periods(self) -> list[Interval]:
        """The times at which at least half of the relays can reach a live satellite."""
        return self._intersect_contacts(self._usable.contacts, 0)

    @cached_property
    def covered_starts(self) -> list[Interval]:
        """The starts of the intervals in whose first W at least half of the relays get contact.

        The relays' own faults do not count here: only one that leaves fewer than half of them
        able to use their contacts, for over W, makes an interval ineligible.
        """
        return self._intersect_contacts(self._live.contacts, self._records.pass_window_us - 1)

    @cached_property
    def _live(self) -> _RelayContacts:
        """The contacts with live satellites, whatever the faults of the relays."""
        limits = [
            limit._replace(
                nodes=[node for node in limit.nodes if node in self._node_table.satellites]
            )
            for limit in self._limits
        ]
        return _sort_by_relay(_apply_limits(self._opened, limits), self._node_table)

    def get_usable_contacts(self) -> Contacts:
        return self._usable.contacts

    def list_limit_edges_us(self) -> list[int]:
        return [edge_us for limit in self._limits for edge_us in limit[:2]]

    def list_contact_starts(self, relay: int) -> list[Interval]:
        """Return the starts of the intervals in whose first W `relay` gets contact."""
        if relay not in self._contact_starts:
            own = self._live.select_relay(relay)
            starts_us = own.start_us - self._records.pass_window_us + 1
            self._contact_starts[relay] = merge_intervals(
                zip(starts_us.tolist(), own.end_us.tolist(), strict=True)
            )
        return self._contact_starts[relay]

    def get_links(self, relay: int) -> tuple[Link, Link]:
        """Return the downlink and the uplink of `relay`."""
        if relay not in self._links:
            settings, node = self._records.scenario.links, self._node_table.get_relay_node(relay)
            own = self._usable.select_relay(relay)
            self._links[relay] = (
                self._build_link(
                    own.select_rows(own.destination == node), settings.satellite_downlink_kbit_s
                ),
                self._build_link(
                    own.select_rows(own.source == node), settings.satellite_uplink_kbit_s
                ),
            )
        return self._links[relay]

    def _list_limits(self, fault: FaultFired) -> Iterator[RateLimit]:
        if fault.kind not in ("crash", "pause", "link_outage"):
            return
        factor = 0.0 if is_disconnecting(fault) else fault.rate_factor
        yield RateLimit(fault.time_us, fault.end_us, fault.nodes, factor)
        satellites = self._records.faults.list_satellite_victims(fault)
        if satellites and factor:  # What a slow gateway passes on crosses its slow crosslinks too.
            kbit_s = factor * self._records.crosslink_kbit_s
            yield RateLimit(fault.time_us, fault.end_us, satellites, 1.0, kbit_s)

    def _build_link(self, contacts: Contacts, budget_kbit_s: float) -> Link:
        kbit_s = np.minimum(contacts.kbit_s, budget_kbit_s)
        satellites = np.minimum(contacts.source, contacts.destination)
        columns = (contacts.start_us, contacts.end_us, kbit_s, satellites)
        return Link(list(map(Window, *(column.tolist() for column in columns))))

    def _intersect_contacts(self, contacts: Contacts, lead_us: int) -> list[Interval]:
        return intersect_majority(
            self._node_table.get_link_relay_index(contacts.source, contacts.destination),
            contacts.start_us - lead_us,
            contacts.end_us,
            self._records.node_table.relay_count,
        )


def _apply_limits(contacts: Contacts, limits: Sequence[RateLimit]) -> Contacts:
    """Return the parts of `contacts` that have a rate above 0 under `limits`."""
    limits_by_row: dict[int, list[RateLimit]] = {}
    first_us, last_us = contacts.start_us.min(initial=NEVER_US), contacts.end_us.max(initial=0)
    for limit in limits:
        if limit.end_us <= first_us or last_us <= limit.start_us:
            continue
        rows = np.flatnonzero(
            (contacts.start_us < limit.end_us) & (limit.start_us < contacts.end_us)
        )
        is_hit = np.isin(contacts.source[rows], limit.nodes) | np.isin(
            contacts.destination[rows], limit.nodes
        )
        for row in rows[is_hit].tolist():
            limits_by_row.setdefault(row, []).append(limit)
    parts = [
        (row, *part)
        for row, row_limits in limits_by_row.items()
        for part in _split_contact(
            int(contacts.start_us[row]), int(contacts.end_us[row]), contacts.kbit_s[row], row_limits
        )
    ]
    if parts:
        part_rows, starts_us, ends_us, rates_kbit_s = zip(*parts, strict=True)
        whole_rows = np.delete(np.arange(len(contacts.source)), list(limits_by_row))
        contacts = contacts.select_rows(np.concatenate((part_rows, whole_rows)))
        contacts.start_us[: len(parts)] = starts_us
        contacts.end_us[: len(parts)] = ends_us
        contacts.kbit_s[: len(parts)] = rates_kbit_s
    is_usable = contacts.kbit_s > 0
    return contacts if is_usable.all() else contacts.select_rows(is_usable)


def _split_contact(
    start_us: int, end_us: int, kbit_s: float, limits: list[RateLimit]
) -> Iterator[tuple[int, int, float]]:
    """Yield the start, end and kbit/s of each part of a contact."""
    edges_us = {start_us, end_us}
    for limit in limits:
        edges_us.update((max(start_us, limit.start_us), min(end_us, limit.end_us)))
    for left_us, right_us in itertools.pairwise(sorted(edges_us)):
        active = [item for item in limits if item.start_us <= left_us < item.end_us]
        factor = min((item.rate_factor for item in active), default=1.0)
        crosslink_kbit_s = min((item.crosslink_kbit_s for item in active), default=math.inf)
        yield left_us, right_us, min(factor * kbit_s, crosslink_kbit_s)
