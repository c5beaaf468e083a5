"""Which faults ended each aggregator's term. The measures, the fault table and the timeline use it."""

import bisect
import itertools
from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import Any, NamedTuple

from orbitsplit.records.events import FaultFired, Row, TermStarted
from orbitsplit.units import NEVER_US, to_microseconds, to_seconds
from orbitsplit.verify.faults import is_disconnecting


class Term(NamedTuple):
    start: TermStarted
    successor: TermStarted | None
    ending_faults: list[FaultFired]  # in time order; without those that the aggregator outlasted


def list_terms(event_rows: Sequence[Row], pass_window_s: float) -> list[Term]:
    """Return each term, given the rows of `events.log` in time order."""
    starts = [row for row in event_rows if isinstance(row, TermStarted)]
    faults: list[list[FaultFired]] = [[] for _ in starts]
    for row in event_rows:
        index = bisect.bisect_right(starts, row.time_us, key=attrgetter("time_us")) - 1
        if isinstance(row, FaultFired) and index >= 0:
            faults[index].append(row)
    window_us = to_microseconds(pass_window_s)
    return [
        Term(start, successor, _find_ending_faults(start, successor, term_faults, window_us))
        for start, successor, term_faults in itertools.zip_longest(starts, starts[1:], faults)
    ]


def list_takeovers(
    event_rows: Sequence[Row],
    pass_window_s: float,
    format_name: Callable[[int], str] = "satellite-{}".format,
) -> list[dict[str, Any]]:
    """Return each term that began by takeover, given the rows of `events.log` in time order.

    `latency_s` runs from the fault that ended the previous term to the new term's first quorum
    write. It is None if there was no such fault.
    """
    terms = list_terms(event_rows, pass_window_s)
    return [
        {
            "time_s": to_seconds(start.time_us),
            "satellite": format_name(start.satellite),
            "latency_s": to_seconds(start.time_us - causes[0].time_us) if causes else None,
        }
        for (start, *_), causes in zip(
            terms, [[], *(term.ending_faults for term in terms)], strict=False
        )
        if start.cause == "takeover"
    ]


def _find_ending_faults(
    term: TermStarted, successor: TermStarted | None, faults: list[FaultFired], window_us: int
) -> list[FaultFired]:
    """Return the last run of overlapping faults that kept the aggregator from its replicas."""
    own_faults = [fault for fault in faults if term.satellite in fault.nodes]
    if successor is None or successor.cause != "takeover":
        return [
            fault
            for fault in own_faults
            if is_disconnecting(fault) and _get_effect_end_us(fault) == NEVER_US
        ]
    direct_faults = [
        fault
        for fault in faults
        if (
            (term.satellite in fault.nodes) != (successor.satellite in fault.nodes)
            if fault.kind == "partition"
            else term.satellite in fault.nodes and is_disconnecting(fault)
        )
    ]
    # A slow link, or a partition that only lengthens the routes, counts if no direct fault does.
    other_faults = [fault for fault in faults if fault in own_faults or fault.kind == "partition"]
    for candidates in (direct_faults, other_faults):
        overlapping_faults: list[FaultFired] = []
        end_us = 0
        for fault in candidates:
            if fault.time_us > end_us:
                overlapping_faults = []
            overlapping_faults.append(fault)
            end_us = max(end_us, _get_effect_end_us(fault))
        # An election that a fault began can finish after that fault.
        if overlapping_faults and successor.time_us - window_us < end_us:
            return overlapping_faults
    return []


def _get_effect_end_us(fault: FaultFired) -> int:
    """A restarted aggregator does not resume its term, so a crash has no end here."""
    return NEVER_US if fault.kind == "crash" else fault.end_us
