"""Finds the intervals in which P4 requires a commit.

An interval of 3W is eligible if at least half of the relays get contact with a live satellite
during its first W, and one of those could fetch, train, upload and fetch again within it. "Could"
assumes idle links, and transfers that resume in the next contact. A relay cannot train on a version
on which its training diverged.
"""

import bisect
import itertools
import math
from collections.abc import Iterator
from operator import itemgetter

from orbitsplit.records.events import DEFECTS, ContributionRefused, FaultFired, RelayAdopted
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.intervals import (
    Interval,
    find_time_inside,
    find_time_outside,
    intersect_majority,
    merge_intervals,
)
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.measures import list_commit_times
from orbitsplit.verify.run_records import RunRecords

Window = tuple[int, int, float]  # start_us, end_us and kbit_s of a usable part of a contact

# Where a relay's cycle misses 3W by very little, the search advances by at least W / this.
_MAX_STEPS_PER_PASS_WINDOW = 256


class _Link:
    """One relay's usable contacts in one direction."""

    def __init__(self, windows: list[Window]) -> None:
        self.windows = sorted(windows)
        self._max_ends_us = list(itertools.accumulate((item[1] for item in self.windows), max))

    def find_transfer_end_us(self, time_us: int, byte_count: float) -> int:
        """Return when a transfer that may start at `time_us` ends, on the fastest open contact."""
        index = bisect.bisect_right(self._max_ends_us, time_us)
        remaining_millibits = byte_count * 8000  # 1 kbit/s is 1 millibit per microsecond
        open_windows: list[Window] = []
        while time_us < NEVER_US:
            while index < len(self.windows) and self.windows[index][0] <= time_us:
                open_windows.append(self.windows[index])
                index += 1
            open_windows = [window for window in open_windows if window[1] > time_us]
            next_us = self.windows[index][0] if index < len(self.windows) else NEVER_US
            if open_windows:
                _, end_us, kbit_s = max(open_windows, key=itemgetter(2))
                next_us = min(next_us, end_us)
                if remaining_millibits <= (next_us - time_us) * kbit_s:
                    return time_us + math.ceil(remaining_millibits / kbit_s)
                remaining_millibits -= (next_us - time_us) * kbit_s
            time_us = next_us
        return NEVER_US


class Eligibility:
    def __init__(self, records: RunRecords, contacts: Contacts) -> None:
        self._records = records
        self._window_us = records.pass_window_us
        self._training_us = to_microseconds(records.facts.training_duration_s)
        names, links = records.names, records.scenario.links
        first_relay = names.satellite_count
        self._uplinks = self._build_links(
            contacts.select_rows(contacts.source >= first_relay), links.satellite_uplink_kbit_s
        )
        self._downlinks = self._build_links(
            contacts.select_rows(contacts.destination >= first_relay),
            links.satellite_downlink_kbit_s,
        )
        # For each relay, the starts of the intervals in whose first W it gets contact.
        self._contact_starts = [
            merge_intervals(
                (start_us - self._window_us + 1, end_us)
                for start_us, end_us, _ in uplink.windows + downlink.windows
            )
            for uplink, downlink in zip(self._uplinks, self._downlinks, strict=True)
        ]
        self._covered_starts = intersect_majority(self._contact_starts)
        self._diverged_periods = _list_diverged_periods(records)
        first_sensor = first_relay + names.relay_count
        self._sensor_outages = [
            fault
            for fault in records.faults.faults
            if is_disconnecting(fault)
            and sum(node >= first_sensor for node in fault.nodes) == names.sensor_count
        ]

    def find_first_start_us(
        self, start_us: int, end_us: int, excused_starts: list[Interval]
    ) -> int | None:
        """Return the first start in [start_us, end_us) of an eligible, unexcused interval."""
        time_us = start_us
        while time_us < end_us:
            next_us = find_time_outside(
                excused_starts, find_time_inside(self._covered_starts, time_us)
            )
            if next_us == time_us:
                next_us = self._bound_feasible_start_us(time_us)
                if next_us == time_us:
                    return time_us
            time_us = next_us
        return None

    def _bound_feasible_start_us(self, time_us: int) -> int:
        """Return `time_us` if a relay can complete its cycle from then, else the next candidate."""
        min_step_us = max(1, self._window_us // _MAX_STEPS_PER_PASS_WINDOW)
        bound_us = NEVER_US
        for relay, starts in enumerate(self._contact_starts):
            relay_bound_us = find_time_outside(
                self._diverged_periods[relay], find_time_inside(starts, time_us)
            )
            if relay_bound_us == time_us:
                # The cycle's end never falls as its start rises, so earlier starts cannot fit.
                excess_us = self._find_cycle_end_us(relay, time_us) - time_us - 3 * self._window_us
                if excess_us <= 0:
                    return time_us
                relay_bound_us = time_us + max(excess_us, min_step_us)
            bound_us = min(bound_us, relay_bound_us)
        return bound_us

    def _find_cycle_end_us(self, relay: int, time_us: int) -> int:
        records, downlink = self._records, self._downlinks[relay]
        facts = records.facts
        time_us = downlink.find_transfer_end_us(time_us, facts.version_byte_count)
        relay_faults = records.faults.list_node_faults(facts.satellite_count + relay)
        interruptions = [fault for fault in relay_faults if fault.kind in ("crash", "pause")]
        for fault in sorted(interruptions + self._sensor_outages, key=lambda item: item.time_us):
            if fault.time_us < time_us + self._training_us and time_us < fault.end_us:
                time_us = fault.end_us
        time_us += self._training_us
        time_us = self._uplinks[relay].find_transfer_end_us(time_us, facts.update_byte_count)
        return downlink.find_transfer_end_us(time_us, facts.version_byte_count)

    def _build_links(self, contacts: Contacts, budget_kbit_s: float) -> list[_Link]:
        names, faults = self._records.names, self._records.faults
        windows: list[list[Window]] = [[] for _ in range(names.relay_count)]
        columns = (column.tolist() for column in vars(contacts).values())
        for source, destination, start_us, end_us, kbit_s in zip(*columns, strict=True):
            relay_windows = windows[max(source, destination) - names.satellite_count]
            link_faults = faults.list_node_faults(source) + faults.list_node_faults(destination)
            for part_start_us, part_end_us, factor in _split_contact(start_us, end_us, link_faults):
                if (usable_kbit_s := min(kbit_s * factor, budget_kbit_s)) > 0:
                    relay_windows.append((part_start_us, part_end_us, usable_kbit_s))
        return [_Link(relay_windows) for relay_windows in windows]


def _list_diverged_periods(records: RunRecords) -> list[list[Interval]]:
    """Return, for each relay, when the latest version was the base of its defective contribution."""
    commits = [(0, 0), *list_commit_times(records.get_rows(RelayAdopted))]
    ends_us = [*(time_us for time_us, _ in commits[1:]), NEVER_US]
    latest_periods = {
        version: (start_us, end_us)
        for (start_us, version), end_us in zip(commits, ends_us, strict=True)
    }
    periods: list[list[Interval]] = [[] for _ in range(records.names.relay_count)]
    for row in records.get_rows(ContributionRefused):
        if row.reason in DEFECTS and row.base_version in latest_periods:
            periods[row.relay].append(latest_periods[row.base_version])
    return [merge_intervals(relay_periods) for relay_periods in periods]


def _split_contact(
    start_us: int, end_us: int, faults: list[FaultFired]
) -> Iterator[tuple[int, int, float]]:
    """Yield the start, end and rate factor of each part of a ground contact under `faults`."""
    overlapping = [
        fault
        for fault in faults
        if fault.time_us < end_us
        and start_us < fault.end_us
        and fault.kind in ("crash", "pause", "link_outage")
    ]
    if not overlapping:
        yield start_us, end_us, 1.0
        return
    edges_us = {start_us, end_us}
    for fault in overlapping:
        edges_us.update((max(start_us, fault.time_us), min(end_us, fault.end_us)))
    for left_us, right_us in itertools.pairwise(sorted(edges_us)):
        factors = [
            0.0 if is_disconnecting(fault) else fault.rate_factor
            for fault in overlapping
            if fault.time_us <= left_us < fault.end_us
        ]
        yield left_us, right_us, min(factors, default=1.0)
