"""A change of the voters must complete within 3W, counted while all its sets have a quorum.

While it is open, a fault of either set exempts a stall. Without this limit, a protocol could
therefore excuse its own stalls by never completing a change.
"""

import itertools
from collections.abc import Iterator

from orbitsplit.records import events
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.exemptions import find_exemptions, iterate_quorum_sides
from orbitsplit.verify.intervals import Interval, add_running_time, merge_intervals
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


def check_voter_changes(records: RunRecords, check: Check, contacts: ContactTable) -> None:
    limit_us = 3 * records.pass_window_us
    for start_us, end_us in _iterate_open_changes(records):
        if end_us - start_us <= limit_us:
            continue
        stopped = _list_stopped_periods(records, contacts, start_us, end_us)
        if (deadline_us := add_running_time(stopped, start_us, limit_us)) < end_us:
            check.add_finding(
                f"the change of the voters from {format_time(start_us)} was open until "
                f"{format_time(end_us)}, although each set had a quorum for 3W by "
                f"{format_time(deadline_us)}",
                records.interruptions.has_gap(start_us, end_us),
            )


def _iterate_open_changes(records: RunRecords) -> Iterator[Interval]:
    """A change lasts while its oldest set is listed beside another, also if that other is replaced."""
    start_us, oldest = 0, None
    for row in records.get_rows(events.VotersChanged):
        voter_sets = [set(map(tuple, voters)) for voters in row.voter_sets]
        if oldest is not None and (len(voter_sets) < 2 or oldest not in voter_sets):
            yield start_us, row.time_us
            oldest = None
        if oldest is None and len(voter_sets) > 1:
            start_us, oldest = row.time_us, voter_sets[0]
    if oldest is not None:
        yield start_us, records.end_us


def _list_stopped_periods(
    records: RunRecords, contacts: ContactTable, start_us: int, end_us: int
) -> list[Interval]:
    """Return the exemptions, and the planned splits of the quorums with W/2 after each."""
    step_us, recovery_us = max(records.pass_window_us // 16, 1), records.pass_window_us // 2
    periods = find_exemptions(records, contacts, start_us, end_us).periods
    for first_us, last_us in itertools.pairwise([*range(start_us, end_us, step_us), end_us]):
        if not all(side for _, side in iterate_quorum_sides(records, contacts, first_us, last_us)):
            periods.append((first_us, last_us + recovery_us))
    return merge_intervals(periods)
