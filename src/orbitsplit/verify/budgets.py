"""F2: transmissions stay inside open contacts, link rates and satellites' shared budgets.

Each transmission has a constant rate, so a sweep over starts and ends finds the peak total rate
of a link or a satellite. The only tolerance is one microsecond at each end of a transmission.
"""

import dataclasses
import statistics
from collections import Counter
from collections.abc import Hashable
from functools import partial

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.records.events import FaultFired
from orbitsplit.records.layout import LINK_LOG_PATTERN
from orbitsplit.units import NEVER_US
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.intervals import Interval, measure_overlap_us, merge_intervals, split_groups
from orbitsplit.verify.links import BoolArray, Contacts, FloatArray, IntArray, Transmissions
from orbitsplit.verify.messages import describe_earlier_contacts, format_time
from orbitsplit.verify.progress import report_missing_contacts
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.work import find_cost_end_us

ROUNDING_US = 1
# Loads are summed as integers in these units of the capacity, so no error accumulates.
_LOAD_UNIT = 10**9
_MAX_LOAD = 1000


class LinkTotals:
    """The findings and the sums of one window's transmissions, or of several windows'."""

    def __init__(self, records: RunRecords, window: int) -> None:
        node_table, settings = records.node_table, records.scenario.links
        links = records.read_transmissions(window)
        is_own = records.plan.locate_times(links.start_us) == window
        is_valid = (links.start_us <= links.end_us) & (links.byte_count >= 0)
        self.check = Check("F2", "")
        self.excesses: dict[Hashable, str] = {}  # the first of each contact and of each budget
        self.counts = Counter(transmission=int(is_own.sum()))
        for index in np.flatnonzero(~is_valid & is_own).tolist():
            self.check.add_violation(
                f"{_describe_transmission(records, links, index)} is malformed"
            )
        durations_us = np.maximum(links.end_us - links.start_us, 0) + 2 * ROUNDING_US
        kbit_s = np.where(is_valid, links.byte_count, 0) * 8000 / durations_us
        if records.contacts is not None:
            self._check_links(records, records.contacts, links, is_own, kbit_s)
        self.peak_loads: dict[str, float] = {}  # by direction
        for direction, satellites, relays, budget_kbit_s in (
            ("uplink", links.destination, links.source, settings.satellite_uplink_kbit_s),
            ("downlink", links.source, links.destination, settings.satellite_downlink_kbit_s),
        ):
            budget = f"links.satellite_{direction}_kbit_s = {budget_kbit_s:g}"
            indices = np.flatnonzero(node_table.is_relay(relays))
            self.peak_loads[direction], excesses = _sweep_loads(
                satellites[indices],
                links.start_us[indices],
                links.end_us[indices],
                kbit_s[indices] / budget_kbit_s,
            )
            for satellite, excess in excesses.items():
                message = f"satellite-{satellite} exceeded {budget}: {excess}"
                self.excesses[direction, satellite] = message
        self._sum_bytes(records, links.select_rows(is_own))

    def add_totals(self, later: "LinkTotals") -> None:
        self.check.add_findings(later.check)
        for key, message in later.excesses.items():
            self.excesses.setdefault(key, message)
        self.counts.update(later.counts)
        for direction, load in later.peak_loads.items():
            self.peak_loads[direction] = max(self.peak_loads[direction], load)
        self.node_byte_counts += later.node_byte_counts
        for tier, byte_count in later.tier_byte_counts.items():
            self.tier_byte_counts[tier] += byte_count

    def _sum_bytes(self, records: RunRecords, links: Transmissions) -> None:
        node_count = records.node_table.disk_node_limit
        self.node_byte_counts: FloatArray = np.array(  # sent, and received
            [
                np.bincount(nodes.clip(0, node_count), links.byte_count, node_count + 1)
                for nodes in (links.source, links.destination)
            ],
            np.float64,
        )
        byte_counts = np.where(links.end_us <= find_cost_end_us(records), links.byte_count, 0)
        tiers = records.node_table.mark_link_tiers(links.source, links.destination)
        self.tier_byte_counts = {  # until training stopped
            tier: float(byte_counts[is_member].sum()) for tier, is_member in tiers.items()
        }

    def _check_links(
        self,
        records: RunRecords,
        table: ContactTable,
        links: Transmissions,
        is_own: BoolArray,
        kbit_s: FloatArray,
    ) -> None:
        check, node_table = self.check, records.node_table
        # A job that has not finished writes the contacts only up to its last start of one.
        is_judged = links.start_us <= (
            NEVER_US if records.is_finished else table.last_starts_us.max()
        )
        first_us = int(links.start_us.min(initial=NEVER_US)) - 2 * ROUNDING_US
        last_us = int(np.maximum(links.start_us, links.end_us).max(initial=0)) + ROUNDING_US
        contacts, contact_indices = _find_contacts(records, table, links, first_us, last_us)
        is_open, is_current = (
            contact_indices >= 0,
            links.start_us >= records.facts.contacts_start_us,
        )
        for index in np.flatnonzero(~is_open & is_judged & is_current & is_own).tolist():
            subject = _describe_transmission(records, links, index)
            check.add_violation(f"{subject} is outside every contact")
        self.counts["unjudged"] = int((~is_open & ~is_judged & is_own).sum())
        is_open &= is_current

        def sweep_links(indices: IntArray, fault_index: int, fault: FaultFired | None) -> None:
            factor = fault.rate_factor if fault else 1.0
            groups = contact_indices[indices]
            start_us, end_us = links.start_us[indices], links.end_us[indices]
            if fault:
                start_us, end_us = (
                    np.maximum(start_us, fault.time_us),
                    np.minimum(end_us, fault.end_us),
                )
            loads = kbit_s[indices] / (contacts.kbit_s[groups] * factor)
            for contact, excess in _sweep_loads(groups, start_us, end_us, loads)[1].items():
                source, destination = (
                    node_table.format_name(int(nodes[contact]))
                    for nodes in (contacts.source, contacts.destination)
                )
                self.excesses[fault_index, source, destination, contacts.start_us[contact]] = (
                    f"the link from {source} to {destination} "
                    f"exceeded {contacts.kbit_s[contact] * factor:g} kbit/s: {excess}"
                )

        sweep_links(np.flatnonzero(is_open), -1, None)
        for fault_index, fault in enumerate(records.faults.faults):
            if (
                fault.kind not in ("link_outage", "partition")
                or fault.end_us < first_us
                or last_us < fault.time_us
            ):
                continue
            is_affected = is_open & _select_affected(records, links, fault)
            if fault.kind == "link_outage" and fault.rate_factor > 0:
                sweep_links(np.flatnonzero(is_affected), fault_index, fault)
                continue
            for index in np.flatnonzero(is_affected & is_own).tolist():
                check.add_violation(
                    f"{_describe_transmission(records, links, index)} crossed a link that the "
                    f"{fault.kind} at {format_time(fault.time_us)} had cut"
                )


def check_budgets(records: RunRecords, check: Check) -> dict[str, float]:
    """Return the bytes of each tier until training stopped."""
    contacts, windows = records.contacts, records.list_windows(LINK_LOG_PATTERN) or [0]
    results = records.map_items(partial(LinkTotals, records), windows)
    totals = next(results)
    for result in results:
        totals.add_totals(result)
    count = totals.counts["transmission"]
    if count == 0 and records.latest_version > 0:
        check.add_finding(
            "links/ records no transmission, although versions were committed",
            records.interruptions.has_gap(0, 0, LINK_LOG_PATTERN),
        )
    logged_count = (records.run.summary or {}).get("transmission_count")  # None before format 4
    if records.is_finished and isinstance(logged_count, int) and count < logged_count:
        check.add_violation(
            f"links/ holds {count:,} transmissions, but summary.json has "
            f"transmission_count = {logged_count:,}: a log is truncated or missing"
        )
    check.notes.append(f"{count:,} transmissions")
    check.measures["transmission_count"] = count
    if contacts is None:
        report_missing_contacts(records, check, "link rates")
    if unjudged_count := totals.counts["unjudged"]:
        check.omissions.append(f"{unjudged_count:,} transmissions after the end of contacts.csv")
    if contacts and (start_us := records.facts.contacts_start_us):
        check.omissions.append(f"link rates {describe_earlier_contacts(start_us)}")
    check.add_findings(totals.check)
    for message in totals.excesses.values():
        check.add_violation(message)
    for direction, peak_load in totals.peak_loads.items():
        check.notes.append(f"peak {direction} {peak_load:.0%} of a satellite's budget")
        check.measures[f"peak_{direction}_fraction"] = peak_load
    if records.is_finished:
        records.work.paid_bytes.check_totals(records, check, *totals.node_byte_counts)
    _report_inclusion_waits(records, check)
    return totals.tier_byte_counts


def _find_contacts(
    records: RunRecords, table: ContactTable, links: Transmissions, first_us: int, last_us: int
) -> tuple[Contacts, IntArray]:
    """Return the contacts from `first_us` to `last_us`, and each transmission's index in them, or -1.

    Before format 5, a crosslink still sent the messages that it had accepted before a full hour at
    which its fault was drawn again. A migration rewrites `contacts.csv` without that remainder.
    """
    migration_us = records.format_history.get_start_us(5)
    if not (migration_us and records.scenario.links.has_contact_faults()):
        contacts = table.select_overlapping(first_us, last_us)
        return contacts, _match_contacts(records, contacts, links)
    contacts = table.select_overlapping(first_us - BLOCK_US, last_us)
    indices = _match_contacts(records, contacts, links)
    hours_us = np.minimum(links.end_us, links.start_us + BLOCK_US) // BLOCK_US * BLOCK_US
    at_hours = dataclasses.replace(links, start_us=hours_us - 2 * ROUNDING_US, end_us=hours_us)
    is_earlier = records.node_table.is_crosslink(links.source, links.destination) & (
        links.start_us < migration_us
    )
    hour_indices = _match_contacts(records, contacts, at_hours)
    for index in np.flatnonzero((indices < 0) & is_earlier & (hour_indices >= 0)).tolist():
        link = links.source[index], links.destination[index]
        if _was_busy(records, link, int(hours_us[index]), int(links.start_us[index])):
            indices[index] = hour_indices[index]
    return contacts, indices


def _was_busy(records: RunRecords, link: tuple[int, int], start_us: int, end_us: int) -> bool:
    """Return whether `link` was idle for at most a slot in the range, as while it has a queue."""
    periods: list[Interval] = []
    for window in records.plan.list_windows(start_us, max(start_us, end_us)):
        rows = records.read_transmissions(window)
        rows = rows.select_rows((rows.source == link[0]) & (rows.destination == link[1]))
        periods += zip(rows.start_us.tolist(), rows.end_us.tolist(), strict=True)
    busy_us = measure_overlap_us(merge_intervals(periods), start_us, end_us)
    return end_us - start_us - busy_us <= records.slot_us


def _match_contacts(records: RunRecords, contacts: Contacts, links: Transmissions) -> IntArray:
    """Return the index of the contact that contains each transmission, or -1."""
    if len(contacts.source) == 0:
        return np.full(len(links.source), -1)
    node_count = records.node_table.disk_node_limit
    # NumPy orders complex numbers by real part, then imaginary part: here by link, then time.
    contact_keys = contacts.source * node_count + contacts.destination + 1j * contacts.start_us
    keys = links.source * node_count + links.destination + 1j * (links.start_us + ROUNDING_US)
    indices = np.searchsorted(contact_keys, keys, side="right") - 1
    is_inside = (
        (contacts.source[indices] == links.source)
        & (contacts.destination[indices] == links.destination)
        & (links.end_us <= contacts.end_us[indices] + ROUNDING_US)
        & (contacts.kbit_s[indices] > 0)
    )
    return np.where(is_inside, indices, -1)


def _select_affected(records: RunRecords, links: Transmissions, fault: FaultFired) -> BoolArray:
    """Return which transmissions use a link of `fault` while it lasts."""
    is_affected = (links.end_us - ROUNDING_US > fault.time_us) & (
        links.start_us + ROUNDING_US < fault.end_us
    )
    sources, destinations = links.source[is_affected], links.destination[is_affected]
    is_source, is_destination = np.isin(sources, fault.nodes), np.isin(destinations, fault.nodes)
    if fault.kind == "partition":
        is_crosslink = records.node_table.is_crosslink(sources, destinations)
        is_affected[is_affected] = is_crosslink & (is_source != is_destination)
    else:
        is_affected[is_affected] = is_source | is_destination
    return is_affected


def _sweep_loads(
    groups: IntArray, start_us: IntArray, end_us: IntArray, loads: FloatArray
) -> tuple[float, dict[int, str]]:
    """Return the peak sum of a group's concurrent `loads`, and each group's first sum above 1."""
    peak_total, excesses = 0, {}
    for rows in split_groups(groups):
        total_groups, times_us, totals = _sum_loads(
            groups[rows], start_us[rows], end_us[rows], loads[rows]
        )
        excess_indices = np.flatnonzero(totals > _LOAD_UNIT)
        _, first_indices = np.unique(total_groups[excess_indices], return_index=True)
        for index in excess_indices[first_indices].tolist():
            excesses[int(total_groups[index])] = (
                f"{totals[index] / _LOAD_UNIT:.4%} of it at {format_time(int(times_us[index]))}"
            )
        peak_total = max(peak_total, int(totals.max(initial=0)))
    return peak_total / _LOAD_UNIT, excesses


def _sum_loads(
    groups: IntArray, start_us: IntArray, end_us: IntArray, loads: FloatArray
) -> tuple[IntArray, IntArray, IntArray]:
    """Return the group, the time and the group's total in `_LOAD_UNIT`, at each change of a load."""
    units = np.floor(np.minimum(loads, _MAX_LOAD) * _LOAD_UNIT).astype(np.int64)
    start_us, end_us = start_us + ROUNDING_US, end_us - ROUNDING_US
    # Rounding can explain any overlap of a very short transmission, so it is judged alone.
    is_long = start_us < end_us
    edge_groups = np.tile(groups[is_long], 2)
    edges_us = np.concatenate((start_us[is_long], end_us[is_long]))
    changes = np.concatenate((units[is_long], -units[is_long]))
    order = np.lexsort((changes, edges_us, edge_groups))  # At equal times, ends come first.
    totals = np.concatenate((np.cumsum(changes[order]), units[~is_long]))
    total_groups = np.concatenate((edge_groups[order], groups[~is_long]))
    times_us = np.concatenate((edges_us[order], start_us[~is_long])) - ROUNDING_US
    return total_groups, times_us, totals


def _report_inclusion_waits(records: RunRecords, check: Check) -> None:
    waits = records.longest_waits
    if records.final_version > 0:
        check.notes.append(
            f"relays' longest waits for inclusion: median {statistics.median(waits):g} versions, "
            f"worst {max(waits)} (relay-{waits.index(max(waits))})"
        )
        if excluded_count := records.starved_relay_count:
            check.notes.append(f"{excluded_count:,} relays were never included before the drain")
    check.measures["max_wait_versions_by_relay"] = waits


def _describe_transmission(records: RunRecords, links: Transmissions, index: int) -> str:
    node_table = records.node_table
    return (
        f"the transmission of {links.byte_count[index]:g} bytes from "
        f"{node_table.format_name(int(links.source[index]))} to "
        f"{node_table.format_name(int(links.destination[index]))} between "
        f"{format_time(int(links.start_us[index]))} and {format_time(int(links.end_us[index]))}"
    )
