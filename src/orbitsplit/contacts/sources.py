"""Where contacts come from: orbits, a table, or either of them with its coverage gaps filled."""

import hashlib
import math
from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np
import sgp4

from orbitsplit.contacts.onboard import create_local_contacts
from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    Rows,
    concatenate_contacts,
    create_rows,
    join_adjacent,
    merge_overlapping,
    select_ground_contacts,
    select_overlapping,
    select_rows,
    select_uplinks,
    subtract_contacts,
)
from orbitsplit.contacts.stations import StationPasses, create_terrestrial_contacts
from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.fleet.relays import Relays
from orbitsplit.orbits.constellation import build_orbits, list_grid_pairs
from orbitsplit.orbits.terminals import EPOCH_S, TerminalSchedule
from orbitsplit.orbits.visibility import (
    SHORT_PASS_STEP_S,
    STEP_S,
    Intervals,
    compute_horizon_angle,
    find_crosslinks,
    find_passes,
    intersect_intervals,
)
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.ground import Station
from orbitsplit.scenario.sections.world import Constellation
from orbitsplit.units import DAY_S, SECOND_US

LIGHT_SPEED_KM_US = 0.299792458
DELAY_RESOLUTION_US = 100
# Adjacent rows of one rate and one bin of `delay_us` are joined. Low orbits use only the first bin.
DELAY_BIN_US = 50_000
# How far beyond a requested range a source looks, so that the contacts in the range are whole.
LOOKAROUND_S = 1800
MAX_PASS_LOOKAROUND_S = 4 * 3600
# A job computes the plan several pass windows ahead, and a file's contacts may be permanent.
MAX_PASS_WINDOW_US = 24 * 3600 * SECOND_US
MAX_PAIR_COUNT = 15_000_000  # of nodes whose geometry is searched; minutes of `plan`
FILLER_DELAY_US = 10_000
FILLER_PERIOD_RANGE_US = (60 * SECOND_US, 1200 * SECOND_US)


class ContactSource(Protocol):
    """A pure function from a time range to contacts. `digest` identifies the function."""

    node_table: NodeTable
    plane_index: IntArray
    digest: str

    def compute_contacts(self, start_us: int, end_us: int) -> Rows:
        """Return the contacts that overlap the range, and those nearby that extend its passes."""

    def compute_ground_contacts(self, start_us: int, end_us: int) -> Rows:
        """Return the uplinks and downlinks of `compute_contacts`, without computing crosslinks."""


def compute_cache_key(*values: object) -> str:
    """Return a hash of arrays, and of other values through their `repr`."""
    digest = hashlib.sha256()
    for value in values:
        data = value.tobytes() if isinstance(value, np.ndarray) else repr(value).encode()
        digest.update(len(data).to_bytes(8) + data)
    return digest.hexdigest()


class OrbitSource:
    """Contacts from geometry. They start and end on whole seconds."""

    def __init__(
        self, scenario: Scenario, relays: Relays, stations: Sequence[Station] = ()
    ) -> None:
        settings, links = scenario.get_constellation(), scenario.links
        self._settings, self._links, self._relays = settings, links, relays
        self._is_onboard = scenario.fleet.is_onboard()
        self._pairs = None
        if (topology := links.crosslink_topology) == "none":
            self._pairs = np.empty((2, 0), np.int64)
        elif topology != "range":
            if settings.kind == "tle":
                raise InputError(
                    f'links.crosslink_topology = "{topology}" needs the planes of a Walker '
                    'constellation; with constellation.kind = "tle", use "range" and '
                    "links.max_crosslink_count"
                )
            self._pairs = list_grid_pairs(settings, links_planes=topology == "grid")
        with scenario.runtime.use_reader_rules():
            self.orbits = orbits = build_orbits(settings)
        self.node_table = relays.create_node_table(
            orbits.satellite_count, len(stations), scenario.round.aggregator_site == "ground"
        )
        searched_count = 0 if self._is_onboard else relays.count
        terminal_count = links.max_crosslink_count if topology == "range" else 0
        _check_pair_count(orbits.satellite_count, searched_count, terminal_count)
        self._terminals, shell_sizes = None, [shell.satellite_count for shell in settings.shells]
        if terminal_count:
            self._pairs = np.empty((2, 0), np.int64)
            self._terminals = TerminalSchedule(orbits, terminal_count, links.crosslink_range_km)
        elif topology == "grid" and len(shell_sizes) > 1:
            shell_index = np.repeat(np.arange(len(shell_sizes)), shell_sizes)
            self._terminals = TerminalSchedule(orbits, 1, links.crosslink_range_km, shell_index)
        self.plane_index = orbits.plane_index
        period_s = DAY_S / np.array([element.revolutions_per_day for element in orbits.elements])

        def compute_lookaround_s(site: Constellation | Station) -> int:
            angle = compute_horizon_angle(orbits.apogee_radius_km, site.min_elevation_deg)
            # The factor allows for the Earth's rotation and for the extent of a region.
            longest_pass_s = min(1.5 * (period_s * angle).max() / math.pi, MAX_PASS_LOOKAROUND_S)
            return math.ceil(max(float(longest_pass_s), site.min_pass_s))

        self._pass_lookaround_s = compute_lookaround_s(settings)
        self._station_passes = StationPasses(
            orbits, stations, max(map(compute_lookaround_s, stations), default=0)
        )
        station_settings = (
            stations,
            links.station_uplink_kbit_s,
            links.station_downlink_kbit_s,
            links.terrestrial_kbit_s,
            links.terrestrial_latency_s,
        )
        self.digest = compute_cache_key(
            (sgp4.__version__, np.__version__, orbits.elements, orbits.start_utc),
            (settings.min_elevation_deg, settings.min_pass_s),
            (links.crosslink_kbit_s, links.crosslink_range_km),
            self._pairs,
            relays.uplink_kbit_s,
            relays.downlink_kbit_s,
            *relays.motion.iterate_arrays(),
            *(station_settings if stations else ()),
            *((scenario.fleet.relay_site,) if self._is_onboard else ()),
            *((terminal_count, shell_sizes) if self._terminals else ()),
        )

    def compute_contacts(self, start_us: int, end_us: int) -> Rows:
        ground_contacts = self.compute_ground_contacts(start_us, end_us)
        range_s, links = _widen_range(start_us, end_us, LOOKAROUND_S), self._links
        crosslinks = [find_crosslinks(self.orbits, self._pairs, links.crosslink_range_km, *range_s)]
        if self._terminals:
            crosslinks.append(self._terminals.find_crosslinks(*range_s))
        parts, rate = [ground_contacts], links.crosslink_kbit_s
        for intervals in crosslinks:
            parts += _create_both_directions(intervals, rate, rate)
        if self.node_table.stations:
            parts += self._compute_station_contacts(*range_s)
        return concatenate_contacts(parts)

    def _compute_station_contacts(self, start_s: int, end_s: int) -> list[Rows]:
        links, node_table = self._links, self.node_table
        passes = self._station_passes.list_passes(start_s, end_s)
        directions = _create_both_directions(
            passes._replace(first=passes.first + node_table.stations.start),
            links.station_uplink_kbit_s,
            links.station_downlink_kbit_s,
        )
        return [
            merge_overlapping(concatenate_contacts(directions)),  # the parts of a very long pass
            create_terrestrial_contacts(node_table, links, start_s * SECOND_US, end_s * SECOND_US),
        ]

    def compute_ground_contacts(self, start_us: int, end_us: int) -> Rows:
        if self._is_onboard:
            return create_local_contacts(self.node_table)
        settings, relays = self._settings, self._relays
        range_s = _widen_range(start_us, end_us, self._pass_lookaround_s)
        step_s = STEP_S if settings.min_pass_s >= STEP_S else SHORT_PASS_STEP_S
        passes = find_passes(
            self.orbits, relays.motion, settings.min_elevation_deg, *range_s, step_s
        )
        flights = relays.motion.list_flights(*range_s)
        if flights is not None:
            passes = intersect_intervals(passes, passes.first, *flights)
        passes = passes.select_entries(passes.end_s - passes.start_s >= settings.min_pass_s)
        return concatenate_contacts(
            _create_both_directions(
                passes._replace(first=self.node_table.get_relay_node(passes.first)),
                relays.uplink_kbit_s[passes.first],
                relays.downlink_kbit_s[passes.first],
            )
        )


def _check_pair_count(satellite_count: int, relay_count: int, terminal_count: int | None) -> None:
    """`terminal_count` is None if all satellites in range are linked, and 0 with fixed pairs."""
    crosslink_count = math.comb(satellite_count, 2)
    if terminal_count is not None:  # Each epoch of a block's range can have other pairs.
        epoch_count = 4 * LOOKAROUND_S // EPOCH_S
        crosslink_count = min(crosslink_count, satellite_count * terminal_count * epoch_count // 2)
    pair_count = satellite_count * relay_count + crosslink_count
    if pair_count > MAX_PAIR_COUNT:
        remedy = (
            '. A low links.max_crosslink_count, or links.crosslink_topology = "grid", forms fewer'
        )
        raise InputError(
            f"{satellite_count:,} satellites and {relay_count:,} relays form {pair_count:,} pairs "
            f"that can have contacts; the limit is {MAX_PAIR_COUNT:,}"
            + (remedy if crosslink_count else "")
        )


class TableSource:
    """A finite list of contacts, of which no two of one source and destination overlap."""

    def __init__(self, contacts: Rows, node_table: NodeTable, plane_index: IntArray) -> None:
        self.contacts = contacts
        self.node_table = node_table
        self.plane_index = plane_index
        self.digest = compute_cache_key(contacts, node_table.satellites)
        uplinks = select_uplinks(contacts, self.node_table)
        passes = join_adjacent(uplinks)
        # A range must have all rows of a pass that it overlaps.
        longest_us = int((passes["end_us"] - passes["start_us"]).max(initial=0))
        longest_us = min(longest_us, MAX_PASS_WINDOW_US) if len(passes) < len(uplinks) else 0
        self._lookaround_us = max(LOOKAROUND_S * SECOND_US, longest_us)

    def compute_contacts(self, start_us: int, end_us: int) -> Rows:
        lookaround_us = self._lookaround_us
        return select_overlapping(self.contacts, start_us - lookaround_us, end_us + lookaround_us)

    def compute_ground_contacts(self, start_us: int, end_us: int) -> Rows:
        return select_ground_contacts(self.compute_contacts(start_us, end_us), self.node_table)


class AlwaysConnectedSource:
    """Another source's contacts, and a filler contact wherever a relay would have no gateway.

    Time is divided into periods of one pass window. A relay that has a gap in a period gets a
    contact for all of it, with a satellite assigned in rotation, regardless of geometry. Fillers
    overlap by a quarter period, so that a transmission fits at any time. A plan file's row on
    the same link keeps its rate, and the filler has the rest of the period.
    """

    def __init__(
        self, source: ContactSource, relays: Relays, pass_window_us: int, joins_rows: bool
    ) -> None:
        """With `joins_rows`, the boundary between adjacent rows of one link is not a gap."""
        self.source, self._relays, self._joins_rows = source, relays, joins_rows
        self._period_us = int(np.clip(pass_window_us, *FILLER_PERIOD_RANGE_US))
        self.node_table = source.node_table
        self.plane_index = source.plane_index
        self.digest = compute_cache_key(
            source.digest, self._period_us, joins_rows, relays.uplink_kbit_s, relays.downlink_kbit_s
        )

    def compute_contacts(self, start_us: int, end_us: int) -> Rows:
        return self._fill_gaps(self.source.compute_contacts, start_us, end_us)

    def compute_ground_contacts(self, start_us: int, end_us: int) -> Rows:
        return self._fill_gaps(self.source.compute_ground_contacts, start_us, end_us)

    def _fill_gaps(
        self, compute_contacts: Callable[[int, int], Rows], start_us: int, end_us: int
    ) -> Rows:
        period_us, relays, node_table = self._period_us, self._relays, self.node_table
        periods = range(max(0, start_us // period_us - 3), end_us // period_us + 3)
        contacts = compute_contacts(periods.start * period_us, periods.stop * period_us)
        # With one destination, the union of a relay's uplinks is its coverage.
        coverage = select_uplinks(contacts, node_table)
        if self._joins_rows:
            coverage = join_adjacent(coverage)
        coverage["destination"] = 0
        coverage = merge_overlapping(coverage)
        satellite_count = node_table.satellite_count
        stride = max(1, satellite_count // len(relays.region_names))
        parts = []
        for period in periods:
            first_us, last_us = period * period_us, (period + 1) * period_us
            is_covering = (coverage["start_us"] <= first_us) & (coverage["end_us"] > last_us)
            has_gap = np.ones(relays.count, dtype=bool)
            has_gap[node_table.get_relay_index(coverage["source"][is_covering])] = False
            nodes = node_table.get_relay_node(np.flatnonzero(has_gap))
            satellites = (relays.region_index[has_gap] * stride + period) % satellite_count
            times_us = (first_us, last_us + period_us // 4)
            for pair, kbit_s in (
                ((nodes, satellites), relays.uplink_kbit_s),
                ((satellites, nodes), relays.downlink_kbit_s),
            ):
                parts.append(
                    create_rows(CONTACT_DTYPE, *pair, *times_us, kbit_s[has_gap], FILLER_DELAY_US)
                )
        fillers = concatenate_contacts(parts)
        if self._joins_rows:
            fillers = subtract_contacts(fillers, self._select_unlike_fillers(contacts))
        return merge_overlapping(concatenate_contacts([contacts, fillers]))

    def _select_unlike_fillers(self, contacts: Rows) -> Rows:
        """Return the ground contacts whose rate or light time differs from their link's filler."""
        rows = select_ground_contacts(contacts, self.node_table)
        relays = self.node_table.get_link_relay_index(rows["source"], rows["destination"])
        kbit_s = np.where(
            self.node_table.is_relay(rows["source"]),
            self._relays.uplink_kbit_s[relays],
            self._relays.downlink_kbit_s[relays],
        )
        return select_rows(rows, (rows["kbit_s"] != kbit_s) | (rows["delay_us"] >= DELAY_BIN_US))


def _widen_range(start_us: int, end_us: int, lookaround_s: int) -> tuple[int, int]:
    return max(0, start_us // SECOND_US - lookaround_s), -(-end_us // SECOND_US) + lookaround_s


def _create_both_directions(
    intervals: Intervals, forward_kbit_s: FloatArray | float, reverse_kbit_s: FloatArray | float
) -> list[Rows]:
    first, second, start_s, end_s, distance_km = intervals
    delay_us = np.ceil(distance_km / LIGHT_SPEED_KM_US / DELAY_RESOLUTION_US) * DELAY_RESOLUTION_US
    times_us = (start_s * SECOND_US, end_s * SECOND_US)
    return [
        create_rows(CONTACT_DTYPE, first, second, *times_us, forward_kbit_s, delay_us),
        create_rows(CONTACT_DTYPE, second, first, *times_us, reverse_kbit_s, delay_us),
    ]
