"""A job's faults and aggregators, by name."""

import itertools
from collections.abc import Sequence
from operator import attrgetter

from orbitsplit.experiment.analysis.report.page import (
    MISSING_TEXT,
    Cell,
    Table,
    format_number,
    join_names,
)
from orbitsplit.experiment.job.takeovers import Term, list_terms
from orbitsplit.experiment.job.training_period import list_commit_gaps_us
from orbitsplit.experiment.measures import get_end_time_s
from orbitsplit.records import events
from orbitsplit.records.run import Run
from orbitsplit.units import NEVER_US, to_seconds

MAX_ROW_COUNT = 500
# The open round can commit in spite of a fault. A second commit shows that the job works with it.
FAULT_GAP_COUNT = 2
MAX_NAMED_VICTIM_COUNT = 8
MAX_LISTED_VICTIM_COUNT = 50_000  # in the expanded lists of all rows


def build_event_tables(run: Run, commit_times_s: Sequence[float]) -> list[Table]:
    """Return the tables of faults and of aggregators, unless they would be empty."""
    rows = sorted(run.read_events(), key=attrgetter("time_us"))
    terms = list_terms(rows, run.info["pass_window_s"])
    faults = [row for row in rows if isinstance(row, events.FaultFired)]
    cold_terms = _list_cold_terms(rows)
    gaps_us = list_commit_gaps_us(commit_times_s, run.read_stop_time_s() or get_end_time_s(run))
    fault_caption = (
        "The successor replaced an aggregator that the fault removed, and the stall is the time "
        "until it had. The commit gap is the longest that overlaps the fault, until the "
        "second commit after its start or the end of training."
    )
    term_caption = (
        "A term begins with its first quorum write. Its anchor is the region whose pass limits it. "
        "A successor often begins its term before that pass."
    )
    tables = [
        Table(
            "faults",
            "Faults",
            fault_caption + _describe_limit(len(faults)),
            [
                _format_fault(
                    run,
                    fault,
                    terms,
                    cold_terms,
                    gaps_us,
                    MAX_LISTED_VICTIM_COUNT // min(len(faults), MAX_ROW_COUNT),
                )
                for fault in faults[:MAX_ROW_COUNT]
            ],
        ),
        Table(
            "aggregators",
            "Aggregators",
            term_caption + _describe_limit(len(terms)),
            [
                _format_term(run, term.start, term.start in cold_terms)
                for term in terms[:MAX_ROW_COUNT]
            ],
        ),
    ]
    return [table for table in tables if table.rows]


def _list_cold_terms(rows: Sequence[events.Row]) -> list[events.TermStarted]:
    """Return the first term after each cold start, given the rows of `events.log` in time order."""
    starts = [row for row in rows if isinstance(row, events.ColdStarted | events.TermStarted)]
    return [
        row
        for previous, row in itertools.pairwise(starts)
        if isinstance(previous, events.ColdStarted) and isinstance(row, events.TermStarted)
    ]


def _format_fault(
    run: Run,
    fault: events.FaultFired,
    terms: Sequence[Term],
    cold_terms: Sequence[events.TermStarted],
    gaps_us: Sequence[tuple[int, int]],
    max_victim_count: int,
) -> dict[str, Cell]:
    time_s = to_seconds(fault.time_us)
    successor = next((term.successor for term in terms if fault in term.ending_faults), None)
    gaps_s = [
        to_seconds(end_us - start_us)
        for start_us, end_us in gaps_us
        if start_us <= max(fault.time_us, fault.end_us - 1) and fault.time_us < end_us
    ][:FAULT_GAP_COUNT]
    details = [fault.kind.replace("_", " ")]
    details += [f"{fault.disk} disk"] * (fault.kind == "crash")
    details += [f"rate x {fault.rate_factor:g}"] * (fault.rate_factor > 0)
    if isinstance(fault, events.TrainingFaultFired) and fault.scale != 1:
        details.append(f"change x {fault.scale:g}")
    details += ["unplanned"] * (fault.fault_index < 0)
    names = [run.node_table.format_name(node) for node in fault.nodes[:max_victim_count]]
    rest = join_names(
        names[MAX_NAMED_VICTIM_COUNT:],
        max_victim_count - MAX_NAMED_VICTIM_COUNT,
        len(fault.nodes) - MAX_NAMED_VICTIM_COUNT,
    )
    successor_name = run.node_table.format_name(successor.satellite) if successor else MISSING_TEXT
    has_end = fault.end_us != NEVER_US
    return {
        "Time (s)": _format_seconds(time_s),
        "Fault": Cell(", ".join(details)),
        "Victims": Cell(join_names(names, MAX_NAMED_VICTIM_COUNT, len(fault.nodes)), rest=rest),
        "Duration (s)": _format_seconds(to_seconds(fault.end_us) - time_s)
        if has_end
        else Cell("no end"),
        "Successor": Cell(successor_name + ", by a cold start" * (successor in cold_terms)),
        "Stall (s)": _format_seconds(to_seconds(successor.time_us) - time_s if successor else None),
        "Commit gap (s)": _format_seconds(max(gaps_s, default=None)),
    }


def _format_term(run: Run, term: events.TermStarted, is_cold: bool) -> dict[str, Cell]:
    has_region = term.anchor_region >= 0
    has_pass_end = has_region and term.pass_end_us != NEVER_US
    return {
        "Time (s)": _format_seconds(to_seconds(term.time_us)),
        "Satellite": Cell(run.node_table.format_name(term.satellite)),
        "Cause": Cell("cold start" if is_cold else term.cause),
        "Anchor region": Cell(
            run.info["region_names"][term.anchor_region] if has_region else MISSING_TEXT
        ),
        "Pass ends (s)": _format_seconds(to_seconds(term.pass_end_us) if has_pass_end else None),
    }


def _format_seconds(time_s: float | None) -> Cell:
    return format_number(time_s, "{:,.1f}")


def _describe_limit(row_count: int) -> str:
    if row_count <= MAX_ROW_COUNT:
        return ""
    return f" The first {MAX_ROW_COUNT} of {row_count:,} are listed."
