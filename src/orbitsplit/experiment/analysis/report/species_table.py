"""Each species' recall in a job, beside the regions and relays that hold its clips."""

import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

from orbitsplit.experiment.analysis.report.page import (
    Cell,
    Table,
    format_number,
    format_recall,
    join_names,
)
from orbitsplit.experiment.analysis.report.verdicts import Verdict
from orbitsplit.experiment.measures import list_class_recalls
from orbitsplit.records.names import parse_ranges

MAX_RANGE_COUNT = 12


def build_species_table(
    info: Mapping[str, Any],
    metric_row: Mapping[str, Any],
    verdict: Verdict | None,
    central_recalls: Sequence[float | None] = (),
) -> Table:
    """`info` is the content of `run.json`, and `metric_row` describes the final version."""
    recalls, holders = list_class_recalls(metric_row), info.get("class_holders")
    waits = _get_waits(verdict)
    rows = []
    for label in sorted(recalls, key=recalls.__getitem__):
        row = {"Species": Cell(info["class_names"][label]), "Recall": format_recall(recalls[label])}
        if central_recalls:
            row["Central training"] = format_recall(central_recalls[label])
        if holders:
            relays = holders[label]["relays"]
            row["Clips held"] = format_number(sum(holders[label]["region_clip_counts"]))
            row["Regions"] = Cell(describe_regions([info], label))
            row["Relays"] = _format_relays(relays)
            if waits:
                holder_waits = [waits[relay] for items in parse_ranges(relays) for relay in items]
                starved_count = sum(wait > metric_row["version"] for wait in holder_waits)
                median = statistics.median(holder_waits) if holder_waits else None
                row["Never included"] = Cell(
                    f"{starved_count} of {len(holder_waits)}", starved_count
                )
                row["Median longest wait (versions)"] = format_number(median, "{:g}")
        rows.append(row)
    caption = "The final version, worst first. "
    if holders:
        caption += (
            "A sensor's clips count at its home relay. The last columns describe those relays. "
            "Select a long list to expand it."
        )
    else:
        caption += "This run does not record which relays hold a species."
    return Table("species", "Species and their holders", caption, rows)


def describe_regions(infos: Sequence[Mapping[str, Any]], label: int) -> str:
    """Return the regions that hold class `label`, each with its share of the jobs' clips."""
    counts: Counter[str] = Counter()
    for info in infos:
        if "class_holders" not in info:
            return "not recorded"
        clip_counts = info["class_holders"][label]["region_clip_counts"]
        counts.update(dict(zip(info["region_names"], clip_counts, strict=True)))
    shares = [
        f"{name} {count / counts.total():.0%}" for name, count in counts.most_common() if count
    ]
    return join_names(shares, 5) or "none"


def _format_relays(text: str) -> Cell:
    ranges, omitted_count = text.split(), sum(map(len, parse_ranges(text)[MAX_RANGE_COUNT:]))
    summary = join_names(ranges, MAX_RANGE_COUNT, MAX_RANGE_COUNT + omitted_count) or "none"
    return Cell(summary, rest=", ".join(ranges[MAX_RANGE_COUNT:]))


def _get_waits(verdict: Verdict | None) -> list[int]:
    for check in verdict["checks"] if verdict else ():
        if waits := check["measures"].get("max_wait_versions_by_relay"):
            return list(waits)
    return []
