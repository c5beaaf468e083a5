"""Contacts from orbits, divided into adjacent rows with the rates of `links.rate_factory`.

A contact is cut at the multiples of `links.rate_interval_s`, and each row has the rate of its
middle. So all blocks agree on the rows, which the job then treats like those of a plan file.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from orbitsplit.contacts.rate_model import RateModel
from orbitsplit.contacts.rows import Rows, concatenate_contacts, join_adjacent, select_rows
from orbitsplit.contacts.sources import OrbitSource, compute_cache_key
from orbitsplit.errors import InputError
from orbitsplit.fleet.motion import Motion
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.stations import create_station_motion
from orbitsplit.orbits.geometry import LinkGeometry
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.ground import Station
from orbitsplit.units import SECOND_US, to_microseconds

BATCH_ROW_COUNT = 1 << 15  # of one call, whose arrays then stay in the CPU cache
MAX_ROW_COUNT = 8_000_000  # of one tier, in a block and the margins around it


class RatedSource:
    def __init__(
        self, source: OrbitSource, scenario: Scenario, relays: Relays, stations: Sequence[Station]
    ) -> None:
        self.source, self._model = source, RateModel(scenario.links)
        self.node_table, self.plane_index = source.node_table, source.plane_index
        self._interval_us = to_microseconds(scenario.links.rate_interval_s)
        self.digest = compute_cache_key(source.digest, self._model.digest, self._interval_us)
        satellites = self.node_table.satellites
        # By tier: the sources, the destinations, and the motion of those that are no satellites.
        self._tiers: dict[str, tuple[range, range, Motion | None]] = {
            "crosslink": (satellites, satellites, None)
        }
        sites = [("station", self.node_table.stations, create_station_motion(stations))]
        if not scenario.fleet.is_onboard():
            sites.append(("relay", self.node_table.relays, relays.motion))
        for name, nodes, motion in sites:
            self._tiers[f"{name}_uplink"] = (nodes, satellites, motion)
            self._tiers[f"{name}_downlink"] = (satellites, nodes, motion)

    def compute_contacts(self, start_us: int, end_us: int) -> Rows:
        return self._apply_rates(self.source.compute_contacts(start_us, end_us))

    def compute_ground_contacts(self, start_us: int, end_us: int) -> Rows:
        return self._apply_rates(self.source.compute_ground_contacts(start_us, end_us))

    def _apply_rates(self, contacts: Rows) -> Rows:
        parts: list[Rows] = []
        is_kept = np.ones(len(contacts), bool)
        for tier, (sources, destinations, _) in self._tiers.items():
            is_member = np.ones(len(contacts), bool)
            for column, nodes in (("source", sources), ("destination", destinations)):
                is_member &= (nodes.start <= contacts[column]) & (contacts[column] < nodes.stop)
            if is_member.any():
                parts += self._iterate_tier(tier, select_rows(contacts, is_member))
                is_kept &= ~is_member
        return concatenate_contacts([select_rows(contacts, is_kept), *parts])

    def _iterate_tier(self, tier: str, contacts: Rows) -> Iterator[Rows]:
        sources, destinations, motion = self._tiers[tier]
        interval_us, first_other = self._interval_us, max(sources.start, destinations.start)
        start_us, end_us = int(contacts["start_us"].min()), int(contacts["end_us"].max())
        geometry = LinkGeometry(
            self.source.orbits, motion, start_us // SECOND_US, end_us // SECOND_US
        )
        first_intervals = contacts["start_us"] // interval_us
        counts = -(-contacts["end_us"] // interval_us) - first_intervals
        offsets = np.cumsum(counts) - counts
        splits = np.flatnonzero(np.diff(offsets // BATCH_ROW_COUNT)) + 1
        for batch in np.split(np.arange(len(contacts)), splits):
            owners = np.repeat(batch, counts[batch])
            intervals = np.arange(len(owners)) + offsets[batch[0]] - offsets[owners]
            intervals += first_intervals[owners]
            rows = select_rows(contacts, owners)
            rows["start_us"] = np.maximum(rows["start_us"], intervals * interval_us)
            rows["end_us"] = np.minimum(rows["end_us"], (intervals + 1) * interval_us)
            times_s = (rows["start_us"] + rows["end_us"]) / (2 * SECOND_US)
            satellites = np.minimum(rows["source"], rows["destination"])
            others = np.maximum(rows["source"], rows["destination"]) - first_other
            rates = self._model.compute_rates_kbit_s(
                tier, *geometry.measure_links(satellites, others, times_s), times_s
            )
            if rates is None:  # It holds for the tier, whose other rows then cost nothing.
                yield contacts[batch[0] :]
                return
            self._check_row_count(tier, int(counts.sum()))
            rows["kbit_s"] = rates
            is_open = rates > 0
            yield join_adjacent(select_rows(rows, is_open), (rates[is_open], owners[is_open]))

    def _check_row_count(self, tier: str, row_count: int) -> None:
        if row_count > MAX_ROW_COUNT:
            raise InputError(
                f"links.rate_interval_s = {self._interval_us / SECOND_US:g} divides an hour of the "
                f"tier {tier!r}, with its margins, into {row_count:,} rows; the limit is "
                f"{MAX_ROW_COUNT:,}. Raise it, or return None for that tier"
            )
