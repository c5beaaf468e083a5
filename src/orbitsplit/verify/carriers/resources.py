"""F2 with carriers: buffers and antennas, and each relay's merges a day."""

import statistics

import numpy as np

from orbitsplit.contacts.rows import compute_pair_keys, find_union_starts
from orbitsplit.records.events import BufferChanged
from orbitsplit.units import SECOND_US, format_bytes
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

DAY_US = 24 * 3600 * SECOND_US


def check_buffers(records: RunRecords, check: Check) -> None:
    limit, node_table = records.scenario.constellation.buffer_bytes, records.node_table
    peaks = [0] * node_table.satellite_count
    for row in records.get_rows(BufferChanged):
        if node_table.is_satellite(row.satellite):
            if peaks[row.satellite] <= limit < row.byte_count:
                check.add_violation(
                    f"satellite-{row.satellite} stored {row.byte_count:,} bytes of payloads at "
                    f"{format_time(row.time_us)}, above constellation.buffer_bytes = {limit}"
                )
            peaks[row.satellite] = max(peaks[row.satellite], row.byte_count)
    first_version = records.format_history.get_first_version(5)  # Formats 1 to 4 had no carriers.
    if not any(peaks) and records.is_finished and records.latest_version > first_version:
        check.add_violation("links/ records no stored payload, although versions were committed")
    check.notes.append(f"peak buffer {format_bytes(max(peaks))} of {format_bytes(limit)}")
    check.measures["peak_buffer_bytes_by_satellite"] = peaks


def check_antennas(records: RunRecords, check: Check, contacts: Contacts) -> None:
    """Count the satellites that a station has contact with at once. Transmissions need a contact."""
    node_table, peaks = records.node_table, []
    satellites, others = np.sort([contacts.source, contacts.destination], axis=0)
    for node, limit in zip(node_table.stations, records.facts.station_antenna_counts, strict=True):
        rows = np.flatnonzero((others == node) & node_table.is_satellite(satellites))
        rows = rows[np.lexsort((contacts.start_us[rows], satellites[rows]))]
        starts_us, ends_us = contacts.start_us[rows], contacts.end_us[rows]
        first = np.flatnonzero(
            find_union_starts(compute_pair_keys(0, satellites[rows]), starts_us, ends_us)
        )
        starts_us = np.sort(starts_us[first])
        ends_us = np.sort(np.maximum.reduceat(ends_us, first))
        counts = np.arange(1, len(first) + 1) - np.searchsorted(ends_us, starts_us, side="right")
        peaks.append(int(counts.max(initial=0)))
        if limit is not None and peaks[-1] > limit:
            check.add_violation(
                f"{node_table.format_name(node)} had contact with {peaks[-1]} satellites at "
                f"{format_time(int(starts_us[counts.argmax()]))}, but has antenna_count = {limit}"
            )
    check.measures["peak_antenna_counts_by_station"] = peaks


def report_merge_rates(records: RunRecords, check: Check) -> None:
    """Count the versions until training stopped."""
    counts = records.count_inclusions(records.final_version).tolist()
    rates = [count * DAY_US / max(records.stop_us, 1) for count in counts]
    check.notes.append(
        f"merges per relay and day: mean {statistics.mean(rates):.1f}, minimum {min(rates):.1f} "
        f"(relay-{rates.index(min(rates))})"
    )
    check.measures["merges_per_day_by_relay"] = [round(rate, 2) for rate in rates]
