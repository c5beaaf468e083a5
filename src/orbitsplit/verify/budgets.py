"""F2: transmissions stay inside open contacts, link rates and satellites' shared budgets.

Each transmission has a constant rate, so a sweep over starts and ends finds the peak total rate
of a link or a satellite. The only tolerance is one microsecond at each end of a transmission.
"""

import statistics
from collections import Counter
from collections.abc import Callable

import numpy as np

from orbitsplit.records.events import FaultFired, RelayAdopted
from orbitsplit.units import to_microseconds
from orbitsplit.verify.intervals import Interval, merge_intervals, split_groups
from orbitsplit.verify.links import BoolArray, Contacts, FloatArray, IntArray
from orbitsplit.verify.measures import compute_inclusion_waits
from orbitsplit.verify.progress import report_missing_contacts
from orbitsplit.verify.run_records import RunRecords, describe_earlier_contacts, format_time
from orbitsplit.verify.verdict import Check

ROUNDING_US = 1
# Loads are summed as integers in these units of the capacity, so no error accumulates.
_LOAD_UNIT = 10**9
_MAX_LOAD = 1000


def check_budgets(records: RunRecords, check: Check) -> None:
    links, node_table, settings = records.transmissions, records.node_table, records.scenario.links
    is_valid = (links.start_us <= links.end_us) & (links.byte_count >= 0)
    for index in np.flatnonzero(~is_valid).tolist():
        check.add_violation(f"{_describe_transmission(records, index)} is malformed")
    if len(is_valid) == 0 and records.latest_version > 0:
        check.add_finding(
            "links/ records no transmission, although versions were committed",
            records.interruptions.has_gap(0, 0),
        )
    logged_count = (records.run.summary or {}).get("transmission_count")  # None before format 4
    if records.is_finished and isinstance(logged_count, int) and len(is_valid) < logged_count:
        check.add_violation(
            f"links/ holds {len(is_valid):,} transmissions, but summary.json has "
            f"transmission_count = {logged_count:,}: a log is truncated or missing"
        )
    check.notes.append(f"{len(is_valid):,} transmissions")
    check.measures["transmission_count"] = len(is_valid)
    durations_us = np.maximum(links.end_us - links.start_us, 0) + 2 * ROUNDING_US
    kbit_s = np.where(is_valid, links.byte_count, 0) * 8000 / durations_us

    if records.contacts is None:
        report_missing_contacts(records, check, "link rates")
    else:
        _check_links(records, check, records.contacts, kbit_s)
    for direction, satellites, relays, budget_kbit_s in (
        ("uplink", links.destination, links.source, settings.satellite_uplink_kbit_s),
        ("downlink", links.source, links.destination, settings.satellite_downlink_kbit_s),
    ):
        budget = f"links.satellite_{direction}_kbit_s = {budget_kbit_s:g}"
        indices = np.flatnonzero(node_table.is_relay(relays))
        peak_load = _sweep_loads(
            check,
            satellites[indices],
            links.start_us[indices],
            links.end_us[indices],
            kbit_s[indices] / budget_kbit_s,
            f"satellite-{{}} exceeded {budget}".format,
        )
        check.notes.append(f"peak {direction} {peak_load:.0%} of a satellite's budget")
        check.measures[f"peak_{direction}_fraction"] = peak_load
    if records.is_finished:
        _check_paid_bytes(records, check)
    _report_inclusion_waits(records, check)


def _check_links(records: RunRecords, check: Check, contacts: Contacts, kbit_s: FloatArray) -> None:
    links, node_table = records.transmissions, records.node_table
    contact_indices = _match_contacts(records, contacts)
    is_open = contact_indices >= 0
    # A job that has not finished writes the contacts only up to its last start of one.
    is_judged = links.start_us < contacts.start_us.max(initial=0) + 1
    if records.is_finished:
        is_judged[:] = True
    is_current = links.start_us >= records.facts.contacts_start_us
    for index in np.flatnonzero(~is_open & is_judged & is_current).tolist():
        check.add_violation(f"{_describe_transmission(records, index)} is outside every contact")
    if unjudged_count := int((~is_open & ~is_judged).sum()):
        check.omissions.append(f"{unjudged_count:,} transmissions after the end of contacts.csv")
    if start_us := records.facts.contacts_start_us:
        is_open &= is_current
        check.omissions.append(f"link rates {describe_earlier_contacts(start_us)}")

    def sweep_links(indices: IntArray, fault: FaultFired | None) -> None:
        def describe_link(contact: int) -> str:
            source, destination = int(contacts.source[contact]), int(contacts.destination[contact])
            return (
                f"the link from {node_table.format_name(source)} to {node_table.format_name(destination)} "
                f"exceeded {contacts.kbit_s[contact] * factor:g} kbit/s"
            )

        factor = fault.rate_factor if fault else 1.0
        groups = contact_indices[indices]
        start_us, end_us = links.start_us[indices], links.end_us[indices]
        if fault:
            start_us, end_us = np.maximum(start_us, fault.time_us), np.minimum(end_us, fault.end_us)
        loads = kbit_s[indices] / (contacts.kbit_s[groups] * factor)
        _sweep_loads(check, groups, start_us, end_us, loads, describe_link)

    sweep_links(np.flatnonzero(is_open), None)
    for fault in records.faults.faults:
        if fault.kind not in ("link_outage", "partition"):
            continue
        indices = np.flatnonzero(is_open & _select_affected(records, fault))
        if fault.kind == "link_outage" and fault.rate_factor > 0:
            sweep_links(indices, fault)
            continue
        for index in indices.tolist():
            check.add_violation(
                f"{_describe_transmission(records, index)} crossed a link that the "
                f"{fault.kind} at {format_time(fault.time_us)} had cut"
            )


def _match_contacts(records: RunRecords, contacts: Contacts) -> IntArray:
    """Return the index of the contact that contains each transmission, or -1."""
    links = records.transmissions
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


def _select_affected(records: RunRecords, fault: FaultFired) -> BoolArray:
    """Return which transmissions use a link of `fault` while it lasts."""
    links = records.transmissions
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
    check: Check,
    groups: IntArray,
    start_us: IntArray,
    end_us: IntArray,
    loads: FloatArray,
    describe_group: Callable[[int], str],
) -> float:
    """Report each group whose concurrent `loads` sum to more than 1. Return the peak sum."""
    peak_total = 0
    for rows in split_groups(groups):
        total_groups, times_us, totals = _sum_loads(
            groups[rows], start_us[rows], end_us[rows], loads[rows]
        )
        excess_indices = np.flatnonzero(totals > _LOAD_UNIT)
        _, first_indices = np.unique(total_groups[excess_indices], return_index=True)
        for index in excess_indices[first_indices].tolist():
            check.add_violation(
                f"{describe_group(int(total_groups[index]))}: {totals[index] / _LOAD_UNIT:.4%} "
                f"of it at {format_time(int(times_us[index]))}"
            )
        peak_total = max(peak_total, int(totals.max(initial=0)))
    return peak_total / _LOAD_UNIT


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


def _list_link_log_gaps(records: RunRecords) -> list[Interval]:
    """A process or machine that dies unplanned can take up to W of its link log with it."""
    window_us, faults = records.pass_window_us, records.faults
    periods = [(fault.time_us, fault.time_us) for fault in faults.faults if fault.fault_index < 0]
    periods += [(records.find_halt_us(time_us), time_us) for time_us in faults.cold_starts_us]
    periods += records.interruptions.periods
    return merge_intervals((first - window_us, last + window_us) for first, last in periods)


def _check_paid_bytes(records: RunRecords, check: Check) -> None:
    """Require that each relay's links carried the versions that it adopted and its merged work."""
    links, facts, sent = records.transmissions, records.facts, records.sent_contributions
    closes_us = {number: to_microseconds(item.time_s) for number, item in records.manifests.items()}
    gaps = _list_link_log_gaps(records)

    def is_logged(version: int, end_us: int) -> bool:
        """Return whether the logs are whole from the close of `version` until `end_us`."""
        start_us = closes_us.get(version, 0)
        return not any(first_us <= end_us and start_us <= last_us for first_us, last_us in gaps)

    adoptions = {
        (row.relay, row.version)
        for row in records.get_rows(RelayAdopted)
        if is_logged(row.version, row.time_us)
    }
    download_counts = Counter(relay for relay, _ in adoptions)
    download_sizes = {relay: facts.version_byte_count * n for relay, n in download_counts.items()}
    upload_counts, upload_sizes = Counter[int](), Counter[int]()
    for key, version in records.merged_versions.items():
        if key in sent and is_logged(sent[key].base_version, closes_us[version]):
            upload_counts[sent[key].relay] += 1
            upload_sizes[sent[key].relay] += records.count_payload_bytes(key)
    for subject, counts, nodes, sizes in (
        ("adopted versions", download_counts, links.destination, download_sizes),
        ("merged contributions", upload_counts, links.source, upload_sizes),
    ):
        totals = np.bincount(nodes, links.byte_count, records.node_table.disk_node_limit)
        for relay, count in sorted(counts.items()):
            if (total := round(totals[records.node_table.get_relay_node(relay)])) < sizes[relay]:
                check.add_violation(
                    f"relay-{relay} has {count} {subject} of {sizes[relay] // count} bytes, "
                    f"but its links carried only {total} bytes in that direction"
                )


def _report_inclusion_waits(records: RunRecords, check: Check) -> None:
    """Report the waits up to the final version: no relay starts new work in the drain."""
    relay_count, last_version = records.node_table.relay_count, records.final_version
    inclusions = [
        (relay, version)
        for version, manifest in records.manifests.items()
        if version <= last_version
        for entry in manifest.contributions
        if (relay := entry.parse_relay()) is not None and relay < relay_count
    ]
    waits = compute_inclusion_waits(inclusions, relay_count, last_version)
    if last_version > 0:
        check.notes.append(
            f"relays' longest waits for inclusion: median {statistics.median(waits):g} versions, "
            f"worst {max(waits)} (relay-{waits.index(max(waits))})"
        )
        if excluded_count := relay_count - len({relay for relay, _ in inclusions}):
            check.notes.append(f"{excluded_count:,} relays were never included before the drain")
    check.measures["max_wait_versions_by_relay"] = waits


def _describe_transmission(records: RunRecords, index: int) -> str:
    links, node_table = records.transmissions, records.node_table
    return (
        f"the transmission of {links.byte_count[index]:g} bytes from "
        f"{node_table.format_name(int(links.source[index]))} to "
        f"{node_table.format_name(int(links.destination[index]))} between "
        f"{format_time(int(links.start_us[index]))} and {format_time(int(links.end_us[index]))}"
    )
