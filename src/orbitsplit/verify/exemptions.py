"""The faults beyond the promises: a partition between satellites, or a third loss before repair.

Nothing else excuses a late commit. A job that is killed and resumed has lost every satellite.
"""

import bisect
from collections.abc import Iterator

from orbitsplit.records import events
from orbitsplit.units import NEVER_US
from orbitsplit.verify.intervals import Interval
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.run_records import RunRecords

_CONNECTIVITY_SAMPLES_PER_PASS_WINDOW = 8


def list_excused_periods(records: RunRecords) -> list[Interval]:
    """Return the closed periods of the recorded faults that are beyond the promises."""
    faults, repair_us = records.faults, 3 * records.pass_window_us
    commit_times_us = records.commit_times_us
    periods = [
        (fault.time_us, fault.end_us)
        for fault in faults.faults
        if fault.kind == "partition"
        and 0 < len(faults.list_satellite_victims(fault)) < records.names.satellite_count
    ]
    for loss_us, return_us in faults.list_third_losses(repair_us):
        # A commit at least W after the loss was not already in flight, so it shows recovery.
        index = bisect.bisect_left(commit_times_us, loss_us + records.pass_window_us)
        recovery_us = commit_times_us[index] - 1 if index < len(commit_times_us) else NEVER_US
        periods.append((loss_us, min(return_us, recovery_us)))
    # Within the promises no quorum is lost, so that cold start is an excuse only if its cause is.
    return periods + [
        (row.time_us, row.time_us)
        for row in records.get_rows(events.ColdStarted)
        if row.reason == "resume" or has_overlap(periods, row.time_us - repair_us, row.time_us)
    ]


def has_overlap(periods: list[Interval], start_us: int, end_us: int) -> bool:
    """Return whether one of the closed `periods` overlaps the closed range."""
    return any(first_us <= end_us and start_us <= last_us for first_us, last_us in periods)


def sample_partitions(
    records: RunRecords, contacts: Contacts, start_us: int, end_us: int
) -> Iterator[Interval]:
    """Yield sampled instants at which the crosslinks do not connect the live satellites."""
    satellite_count = records.names.satellite_count
    crosslinks = contacts.select_overlapping(start_us, end_us).select_crosslinks(satellite_count)
    step_us = max(1, records.pass_window_us // _CONNECTIVITY_SAMPLES_PER_PASS_WINDOW)
    for time_us in range(start_us, end_us, step_us):
        live = {
            satellite
            for satellite in range(satellite_count)
            if not records.faults.is_silent(satellite, time_us, time_us)
        }
        if live and len(crosslinks.count_hops(min(live), time_us, live)) < len(live):
            yield time_us, time_us
