"""The fields of `summary.json` that count until training stopped, also for earlier releases."""

import contextlib
import itertools
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.formulas import summarize_formulas
from orbitsplit.records.events import Row, SensorsDepleted, TrainingStopped
from orbitsplit.records.run import Run
from orbitsplit.units import NEVER_US, to_microseconds, to_seconds

FIRST_CORRECT_FORMAT_VERSION = 4


def list_commit_gaps_us(
    version_times_s: Sequence[float], stop_time_s: float
) -> list[tuple[int, int]]:
    """Return each gap's start and end. The first begins with the job: version 0 is not a commit."""
    times_s = [0, *(time_s for time_s in version_times_s[1:] if time_s < stop_time_s), stop_time_s]
    return list(itertools.pairwise(map(to_microseconds, times_s)))


def compute_max_commit_gap_s(version_times_s: Sequence[float], stop_time_s: float) -> float:
    gaps_us = list_commit_gaps_us(version_times_s, stop_time_s)
    return to_seconds(max(end_us - start_us for start_us, end_us in gaps_us))


def list_depletions(event_rows: Iterable[Row]) -> list[SensorsDepleted]:
    """Return those of `events.log` until training stopped."""
    rows = list(event_rows)
    stop_us = next((row.time_us for row in rows if isinstance(row, TrainingStopped)), NEVER_US)
    return [row for row in rows if isinstance(row, SensorsDepleted) and row.time_us <= stop_us]


def summarize_depletions(depletions: Sequence[SensorsDepleted]) -> dict[str, Any]:
    return {
        "depleted_sensor_count": len({sensor for row in depletions for sensor in row.sensors}),
        "first_depletion_time_s": to_seconds(depletions[0].time_us) if depletions else None,
    }


def correct_summary(summary: dict[str, Any], directory: Path) -> dict[str, Any]:
    """Return an earlier release's `summary` without the drain in its gap and its depletions.

    Its `uploaded_byte_counts`, which include bytes that no link carried, are omitted.
    """
    # Format 6 did not name the sunlight of its batteries' panels.
    may_have_panels = summary.get("format_version") == 6 and "depleted_sensor_count" in summary
    if summary and ("formulas" not in summary or may_have_panels):
        summary = summary | summarize_formulas(Run(directory), summary)
    if summary.get("format_version", FIRST_CORRECT_FORMAT_VERSION) >= FIRST_CORRECT_FORMAT_VERSION:
        return summary
    summary = {key: value for key, value in summary.items() if key != "uploaded_byte_counts"}
    run = Run(directory)
    with contextlib.suppress(InputError):  # The job's verdict names the damaged record.
        if "stop_time_s" not in summary:  # format 1
            summary["stop_time_s"] = run.read_stop_time_s()
        stop_time_s = summary["stop_time_s"] or summary["simulated_time_s"]
        times_s = [row["time_s"] for row in run.metrics]
        summary["max_commit_gap_s"] = compute_max_commit_gap_s(times_s, stop_time_s)
        if "depleted_sensor_count" in summary:
            summary |= summarize_depletions(list_depletions(run.read_events()))
    return summary
