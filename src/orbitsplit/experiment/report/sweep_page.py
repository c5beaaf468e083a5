"""The content of a sweep's report."""

import statistics
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.experiment.measures import list_class_recalls
from orbitsplit.experiment.report.charts import HOUR_S, SavedChart, save_charts
from orbitsplit.experiment.report.page import Cell, Page, Table, format_number
from orbitsplit.experiment.report.states import format_state
from orbitsplit.experiment.report.sweep_charts import (
    plot_bands_by_bytes,
    plot_bands_by_time,
    plot_time_to_target,
)
from orbitsplit.experiment.report.sweep_jobs import (
    JobGroup,
    JobResult,
    format_setting,
    group_jobs,
    list_swept_keys,
    load_jobs,
)
from orbitsplit.experiment.report.verdicts import (
    Verdict,
    build_sweep_verdict_table,
    format_verdict,
    obtain_verdicts,
)
from orbitsplit.records.layout import RUN_FILE

# These columns are omitted if no job has a target.
TARGET_COLUMNS = (
    "Reached",
    "Not reached",
    "Median time to target (h)",
    "Min (h)",
    "Max (h)",
    "Time to target (h)",
)


def save_sweep_charts(jobs: list[JobResult], directory: Path) -> list[SavedChart]:
    groups = group_jobs(jobs)
    charts = []
    if any(job.metrics for job in jobs):
        charts += [plot_bands_by_time(groups), plot_bands_by_bytes(groups)]
    if any(job.target for job in jobs):
        charts.insert(1, plot_time_to_target(groups))
    return save_charts(charts, directory)


def build_sweep_page(
    directory: Path, has_current_verdicts: bool, saved_charts: list[SavedChart] | None
) -> Page:
    """Return the sweep's page. Without `saved_charts`, save its figures too."""
    jobs = load_jobs(directory)
    groups = group_jobs(jobs)
    verdicts = obtain_verdicts(
        [job.directory for job in jobs if job.summary and (job.directory / RUN_FILE).exists()],
        has_current_verdicts,
    )

    facts = {"Jobs": format_number(len(jobs)), "Settings": format_number(len(groups))}
    for state, count in Counter(job.state for job in jobs).items():
        cell = format_state(state)
        facts[cell.text.capitalize()] = Cell(f"{count:,}", style=cell.style)
    kept_count = sum(verdict["passed"] for verdict in verdicts.values())
    if verdicts:
        style = "good" if kept_count == len(verdicts) else "bad"
        facts["Checked, no violation"] = Cell(f"{kept_count} of {len(verdicts)}", style=style)
    tables = [_build_group_table(groups), _build_job_table(jobs, verdicts)]
    if not any(job.target or job.target_time_s is not None for job in jobs):
        for row in (row for table in tables for row in table.rows):
            for column in TARGET_COLUMNS:
                row.pop(column, None)
    return Page(
        title=f"Sweep {directory.name}",
        description=f"Swept keys: {', '.join(list_swept_keys(jobs)) or 'none'}.",
        facts=facts,
        blocks=[
            *(save_sweep_charts(jobs, directory) if saved_charts is None else saved_charts),
            *tables,
            build_sweep_verdict_table(verdicts, len(jobs)),
        ],
        listings={},
    )


def _build_group_table(groups: list[JobGroup]) -> Table:
    rows = []
    for group in groups:
        counts = Counter(job.state for job in group.jobs)
        complete_jobs = [job for job in group.jobs if job.is_complete]
        recalls = [job.get_final_metric("macro_recall") for job in complete_jobs if job.metrics]
        times_s = [job.target_time_s for job in group.jobs if job.target_time_s is not None]
        median_s = group.compute_median_target_time_s()
        rows.append(
            {
                "Setting": Cell(group.label),
                "Jobs": format_number(len(group.jobs)),
                "Reached": format_number(counts["reached"]),
                "Not reached": format_number(counts["target not reached"]),
                "Failed": format_number(counts["failed"]),
                "Unfinished": format_number(
                    len(group.jobs) - len(complete_jobs) - counts["failed"]
                ),
                "Median time to target (h)": _format_hours(median_s),
                "Min (h)": _format_hours(min(times_s, default=None)),
                "Max (h)": _format_hours(max(times_s, default=None)),
                "Final macro recall": _format_recall(statistics.mean(recalls) if recalls else None),
                "SD": _format_recall(statistics.stdev(recalls) if len(recalls) > 1 else None),
            }
        )
    caption = (
        "Statistics are over complete jobs, and any minimum and maximum over those that reached "
        "the target. Select a header to sort by that column."
    )
    return Table("settings", "Results by setting", caption, rows)


def _build_job_table(jobs: list[JobResult], verdicts: Mapping[str, Verdict]) -> Table:
    keys = list_swept_keys(jobs)
    has_reasons = any(job.reason for job in jobs)
    rows = []
    for job in jobs:
        row = {key: _format_setting_cell(job.settings.get(key)) for key in keys}
        recalls = list_class_recalls(job.metrics[-1]).values() if job.metrics else ()
        row |= {
            "State": format_state(job.state),
            "Time to target (h)": _format_hours(job.target_time_s),
            "Versions": format_number(job.get_final_metric("version")),
            "Final macro recall": _format_recall(job.get_final_metric("macro_recall")),
            "Worst species": _format_recall(min(recalls, default=None)),
            "Longest commit gap (s)": format_number(job.summary.get("max_commit_gap_s"), "{:,.0f}"),
            "Wall time (s)": format_number(job.summary.get("wall_time_s"), "{:,.1f}"),
            "Promises": format_verdict(verdicts.get(job.name)),
            "Directory": Cell(job.name),
        }
        rows.append(row | ({"Reason": Cell(job.reason)} if has_reasons else {}))
    caption = "For one job's own report, run orbitsplit report on its directory under jobs/."
    return Table("jobs", "Jobs", caption, rows)


def _format_setting_cell(value: object) -> Cell:
    if isinstance(value, int | float) and not isinstance(value, bool):
        return format_number(value, "{}")
    return Cell(format_setting(value))


def _format_hours(time_s: float | None) -> Cell:
    return format_number(time_s, "{:,.2f}", HOUR_S)


def _format_recall(recall: float | None) -> Cell:
    return format_number(recall, "{:.3f}")
