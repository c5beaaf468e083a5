"""The contacts of ground stations: passes with an antenna, and the terrestrial network."""

import dataclasses
import itertools
from collections.abc import Sequence

import numpy as np

from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    Mask,
    Rows,
    compute_pair_keys,
    concatenate_contacts,
    create_rows,
    find_union_starts,
    order_contacts,
    select_rows,
)
from orbitsplit.fleet.geodesy import IntArray
from orbitsplit.fleet.stations import create_station_motion
from orbitsplit.orbits.constellation import Orbits
from orbitsplit.orbits.visibility import SHORT_PASS_STEP_S, STEP_S, Intervals, find_passes
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario.sections.ground import Station
from orbitsplit.scenario.sections.network import Links
from orbitsplit.units import to_microseconds

# Antennas are allocated from time 0 on, in periods of this length. It is a multiple of `STEP_S`.
ALLOCATION_PERIOD_S = 6 * 3600
PERMANENT_END_US = 10**15  # The terrestrial links outlast a plan file, for the drain.


def create_terrestrial_contacts(
    node_table: NodeTable, links: Links, start_us: int, end_us: int
) -> Rows:
    """Return a contact over the range between each server and each other server or station.

    Without servers, the stations are linked to each other.
    """
    nodes = (*node_table.stations, *node_table.servers)
    pairs = [
        pair
        for pair in itertools.permutations(nodes, 2)
        if any(map(node_table.is_server, pair)) or not node_table.servers
    ]
    sources, destinations = np.array(pairs, np.int64).reshape(-1, 2).T
    delay_us = to_microseconds(links.terrestrial_latency_s)
    return create_rows(
        CONTACT_DTYPE, sources, destinations, start_us, end_us, links.terrestrial_kbit_s, delay_us
    )


@dataclasses.dataclass
class AntennaSchedule:
    """A pass gets an antenna if one is free at its start, and keeps it until its end."""

    antenna_counts: Sequence[int | None]  # by station
    # By station and satellite, the end of the last pass that got an antenna.
    ends: dict[int, dict[int, int]] = dataclasses.field(default_factory=dict)

    def allocate_antennas(
        self, stations: IntArray, satellites: IntArray, starts: IntArray, ends: IntArray
    ) -> Mask:
        """Mark the passes that get an antenna. No pass may start before one of an earlier call."""
        has_antenna = np.ones(len(stations), dtype=bool)
        for index in np.lexsort((satellites, starts)).tolist():
            station, satellite = int(stations[index]), int(satellites[index])
            if (antenna_count := self.antenna_counts[station]) is None:
                continue
            previous = self.ends.get(station, {})
            busy = {other: end for other, end in previous.items() if end >= starts[index]}
            # A pass that continues an earlier one keeps its antenna.
            has_antenna[index] = satellite in busy or (
                sum(end > starts[index] for end in busy.values()) < antenna_count
            )
            if has_antenna[index]:
                busy[satellite] = max(int(ends[index]), busy.get(satellite, 0))
            self.ends[station] = busy
        return has_antenna


def add_station_network(
    contacts: Rows, node_table: NodeTable, links: Links, stations: Sequence[Station]
) -> Rows:
    """Return a plan file's contacts with the terrestrial links, less the passes without an antenna.

    A pass is the union of the overlapping and adjacent rows in both directions.
    """
    stations_start = node_table.stations.start
    ends = np.sort([contacts["source"], contacts["destination"]], axis=0).astype(np.int64)
    rows = np.flatnonzero(node_table.is_station(ends[1]))
    rows = rows[np.lexsort((contacts["start_us"][rows], *ends[:, rows]))]
    is_kept = np.ones(len(contacts), dtype=bool)
    if len(rows) and stations:
        satellites, nodes = ends[:, rows]
        starts_us, ends_us = contacts["start_us"][rows], contacts["end_us"][rows]
        is_first = find_union_starts(compute_pair_keys(nodes, satellites), starts_us, ends_us + 1)
        first = np.flatnonzero(is_first)
        schedule = AntennaSchedule([station.antenna_count for station in stations])
        has_antenna = schedule.allocate_antennas(
            nodes[first] - stations_start,
            satellites[first],
            starts_us[first],
            np.maximum.reduceat(ends_us, first),
        )
        is_kept[rows] = has_antenna[np.cumsum(is_first) - 1]
    terrestrial = create_terrestrial_contacts(node_table, links, 0, PERMANENT_END_US)
    contacts = concatenate_contacts([select_rows(contacts, is_kept), terrestrial])
    return select_rows(contacts, order_contacts(contacts))


class StationPasses:
    """The scheduled passes over the stations. Those of a period depend on all earlier ones."""

    def __init__(self, orbits: Orbits, stations: Sequence[Station], lookaround_s: int) -> None:
        """A pass that outlasts `lookaround_s` is split at the end of each period."""
        self._orbits = orbits
        self._stations = stations
        self._lookaround_s = lookaround_s
        self._schedule = AntennaSchedule([station.antenna_count for station in stations])
        self._periods: list[Intervals] = []

    def list_passes(self, start_s: int, end_s: int) -> Intervals:
        """Return the (station, satellite) intervals that overlap the range."""
        while len(self._periods) * ALLOCATION_PERIOD_S < end_s:
            self._periods.append(self._schedule_period(len(self._periods) * ALLOCATION_PERIOD_S))
        first_index = max(start_s - self._lookaround_s, 0) // ALLOCATION_PERIOD_S
        passes = _concatenate_intervals(self._periods[first_index:])
        return passes.select_entries((passes.start_s < end_s) & (passes.end_s > start_s))

    def _schedule_period(self, start_s: int) -> Intervals:
        end_s, lookaround_s = start_s + ALLOCATION_PERIOD_S, self._lookaround_s
        range_s = (max(start_s - lookaround_s, 0), end_s + lookaround_s)
        passes = _concatenate_intervals(
            [self._find_passes(index, *range_s) for index in range(len(self._stations))]
        )
        # Such a pass began before the range, so the previous period has only its earlier part.
        is_continued = (passes.start_s == range_s[0]) & (start_s > 0)
        is_continued |= (passes.start_s < start_s) & (passes.end_s > start_s + lookaround_s)
        passes = passes._replace(start_s=np.where(is_continued, start_s, passes.start_s))
        passes = passes.select_entries(
            (start_s <= passes.start_s) & (passes.start_s < np.minimum(end_s, passes.end_s))
        )
        return passes.select_entries(self._schedule.allocate_antennas(*passes[:4]))

    def _find_passes(self, index: int, start_s: int, end_s: int) -> Intervals:
        station = self._stations[index]
        motion = create_station_motion([station])
        step_s = STEP_S if station.min_pass_s >= STEP_S else SHORT_PASS_STEP_S
        passes = find_passes(
            self._orbits, motion, station.min_elevation_deg, start_s, end_s, step_s
        )
        passes = passes._replace(first=passes.first + index)
        return passes.select_entries(passes.end_s - passes.start_s >= station.min_pass_s)


def _concatenate_intervals(parts: Sequence[Intervals]) -> Intervals:
    return Intervals._make(map(np.concatenate, zip(*parts, strict=True)))
