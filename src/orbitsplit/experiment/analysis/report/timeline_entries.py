"""What a job's timeline shows, read from `contacts.csv`, `events.log` and the manifests."""

import itertools
from collections.abc import Iterator
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.rows import CONTACT_DTYPE, compute_region_passes, create_rows
from orbitsplit.experiment.analysis.report.event_tables import MAX_NAMED_VICTIM_COUNT
from orbitsplit.experiment.job.takeovers import list_terms
from orbitsplit.records import events
from orbitsplit.records.layout import CONTACTS_FILE
from orbitsplit.records.readers import count_readers, map_in_readers
from orbitsplit.records.record_reader import check_records
from orbitsplit.records.run import Run
from orbitsplit.units import to_seconds
from orbitsplit.verify.contact_table import ContactTable


class TimelineEntry(NamedTuple):
    """`kind` is pass, term, a term's cause, cold_start, round, fork, or `fault_` and a fault's kind."""

    kind: str
    start_s: float
    end_s: float
    nodes: str = ""
    region: str = ""
    version: int | None = None


def list_timeline_entries(run: Run, end_s: float) -> list[TimelineEntry]:
    """Return the entries in order of start, none extending past `end_s`."""
    entries = [*_iterate_passes(run), *_iterate_events(run, end_s)]
    start_s, fork_versions = 0.0, [fork["version"] for fork in run.settings.get("before_fork", [])]
    for version, commit_s in run.read_commit_times_s().items():
        if version > 0:
            entries.append(TimelineEntry("round", start_s, commit_s, version=version))
            start_s = commit_s
        if version in fork_versions:
            entries.append(TimelineEntry("fork", commit_s, commit_s, version=version))
    return [
        entry._replace(end_s=min(entry.end_s, end_s))
        for entry in sorted(entries, key=attrgetter("start_s"))
        if entry.start_s <= end_s
    ]


def _iterate_passes(run: Run) -> Iterator[TimelineEntry]:
    path = run.path / CONTACTS_FILE
    if not path.exists():
        return
    check_records(run.path, CONTACTS_FILE)
    reader_count, region_index = count_readers(run), np.array(run.info["relay_regions"], np.int64)
    table = ContactTable(path, run.node_table, reader_count)

    def list_passes(group: int) -> list[tuple[int, int, int, int, int]]:
        contacts = table.select_uplink_group(group)
        rows = create_rows(CONTACT_DTYPE, *vars(contacts).values(), 0)
        return (
            list(compute_region_passes(rows, run.node_table, region_index).tolist())
            if len(rows)
            else []
        )

    groups = map_in_readers(list_passes, table.list_uplink_groups(), reader_count)
    passes = sorted(itertools.chain.from_iterable(groups))
    for satellite, region, start_us, end_us, _ in passes:
        times_s = to_seconds(start_us), to_seconds(end_us)
        name = run.info["region_names"][region]
        yield TimelineEntry("pass", *times_s, run.node_table.format_name(satellite), name)


def _iterate_events(run: Run, end_s: float) -> Iterator[TimelineEntry]:
    rows = sorted(run.read_events(), key=attrgetter("time_us"))
    faults = [row for row in rows if isinstance(row, events.FaultFired)]
    for term, next_term, ending_faults in list_terms(rows, run.info["pass_window_s"]):
        time_s, name = to_seconds(term.time_us), run.node_table.format_name(term.satellite)
        term_end_s = to_seconds(next_term.time_us) if next_term else end_s
        losses_s = [
            to_seconds(fault.time_us) for fault in ending_faults if fault.kind in ("crash", "pause")
        ]
        region = run.info["region_names"][term.anchor_region] if term.anchor_region >= 0 else ""
        yield TimelineEntry("term", time_s, min([term_end_s, *losses_s]), name, region)
        if term.cause in ("handoff", "rotation", "takeover"):
            yield TimelineEntry(term.cause, time_s, time_s, name, region)
    for fault in faults:
        names = [run.node_table.format_name(node) for node in fault.nodes[:MAX_NAMED_VICTIM_COUNT]]
        if len(fault.nodes) > len(names):
            names.append(f"and {len(fault.nodes) - len(names)} more")
        times_s = to_seconds(fault.time_us), to_seconds(max(fault.time_us, fault.end_us))
        yield TimelineEntry(f"fault_{fault.kind}", *times_s, " ".join(names))
    for row in rows:
        if isinstance(row, events.ColdStarted):
            yield TimelineEntry("cold_start", to_seconds(row.time_us), to_seconds(row.time_us))
