"""The content of a sweep's report."""

import contextlib
import itertools
import operator
from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.best_setting import describe_best_setting
from orbitsplit.experiment.analysis.report.charts import SavedChart, save_charts
from orbitsplit.experiment.analysis.report.job_overview import build_overview_page
from orbitsplit.experiment.analysis.report.notices import list_sweep_notices
from orbitsplit.experiment.analysis.report.page import (
    Cell,
    Page,
    Table,
    format_number,
    format_recall,
    load_template,
    write_page,
)
from orbitsplit.experiment.analysis.report.parallel import map_in_processes
from orbitsplit.experiment.analysis.report.region_metrics import build_sweep_region_table
from orbitsplit.experiment.analysis.report.setting_tables import (
    build_cost_table,
    build_difference_table,
    build_result_table,
    build_weakest_species_table,
    format_hours,
)
from orbitsplit.experiment.analysis.report.states import format_state
from orbitsplit.experiment.analysis.report.sweep_charts import (
    plot_bands_by_bytes,
    plot_bands_by_time,
    plot_time_to_target,
)
from orbitsplit.experiment.analysis.report.sweep_jobs import (
    MIN_JOBS_PER_PROCESS,
    JobResult,
    format_setting,
    group_jobs,
    list_swept_keys,
    load_jobs,
)
from orbitsplit.experiment.analysis.report.type_table import build_type_table
from orbitsplit.experiment.analysis.report.verdicts import (
    Verdict,
    build_sweep_verdict_table,
    format_verdict,
    obtain_verdicts,
)
from orbitsplit.experiment.measures import list_class_recalls
from orbitsplit.experiment.sweep.central_reference import CentralReference, add_class_recalls
from orbitsplit.records.layout import (
    JOB_DIRECTORY,
    MEASURES_FILE,
    REPORT_FILE,
    RUN_FILE,
    SUMMARY_FILE,
)


def save_sweep_charts(jobs: list[JobResult], directory: Path) -> list[SavedChart]:
    groups = group_jobs(jobs)
    charts = []
    if any(job.metrics for job in jobs):
        charts += [plot_bands_by_time(groups), plot_bands_by_bytes(groups)]
    if any(job.has_target for job in jobs):
        charts.insert(1, plot_time_to_target(groups))
    return save_charts(charts, directory)


def build_sweep_page(
    directory: Path,
    has_current_verdicts: bool,
    saved_charts: list[SavedChart] | None,
    output_directory: Path,
) -> Page:
    """Return the sweep's page. Without `saved_charts`, save its figures too, in `output_directory`."""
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
    has_target = any(job.has_target for job in jobs)
    reference = CentralReference(
        (job.inputs, add_class_recalls(job.summary, job.directory)) for job in jobs
    )
    steps: list[Callable[[], Any]] = [
        partial(_write_job_pages, jobs, verdicts, reference, output_directory / JOB_DIRECTORY),
        lambda: save_sweep_charts(jobs, output_directory) if saved_charts is None else saved_charts,
        lambda: [
            build_result_table(groups, has_target),
            *([build_difference_table(groups, has_target)] if len(groups) > 1 else []),
            build_cost_table(groups, verdicts),
            build_weakest_species_table(groups, reference),
            build_sweep_region_table(groups),
            build_type_table({job.name: job.summary for job in jobs}),
        ],
    ]
    linked_names, charts, tables = map_in_processes(operator.call, steps)
    tables.append(_build_job_table(jobs, verdicts, linked_names, has_target))
    return Page(
        title=f"Sweep {directory.name}",
        description=f"{describe_best_setting(groups)} Swept keys: {', '.join(list_swept_keys(jobs)) or 'none'}.",
        facts=facts,
        blocks=[
            *charts,
            *(table for table in tables if table.rows),
            build_sweep_verdict_table(verdicts, len(jobs)),
        ],
        listings={},
        notices=list_sweep_notices(jobs, groups, verdicts),
    )


def _write_job_pages(
    jobs: list[JobResult],
    verdicts: Mapping[str, Verdict],
    reference: CentralReference,
    parent: Path,
) -> set[str]:
    """Write a page for each ended job without a full report. Return the jobs that have either."""

    def write_job_page(job: JobResult) -> bool:
        has_report = _has_full_report(job.directory)
        if job.run and job.summary and not has_report:
            recalls = reference.get_recalls(job.inputs)
            with contextlib.suppress(InputError):  # Its verdict names the damaged record.
                page = build_overview_page(job, job.run, verdicts.get(job.name), recalls)
                for directory in (parent, parent / job.name):
                    directory.mkdir(exist_ok=True)
                write_page(page, parent / job.name)
                has_report = True
        return has_report

    load_template()  # once, instead of in each process
    has_reports = map_in_processes(write_job_page, jobs, MIN_JOBS_PER_PROCESS)
    return {job.name for job in itertools.compress(jobs, has_reports)}


def _has_full_report(directory: Path) -> bool:
    """One that was written before the job ended does not count."""
    try:
        measures_ns, summary_ns, _ = (
            (directory / name).stat().st_mtime_ns
            for name in (MEASURES_FILE, SUMMARY_FILE, REPORT_FILE)
        )
    except FileNotFoundError:
        return False
    return measures_ns >= summary_ns


def _build_job_table(
    jobs: list[JobResult], verdicts: Mapping[str, Verdict], linked_names: set[str], has_target: bool
) -> Table:
    keys = list_swept_keys(jobs)
    has_reasons = any(job.reason for job in jobs)
    rows = []
    for job in jobs:
        link = quote(f"{JOB_DIRECTORY}/{job.name}/{REPORT_FILE}") * (job.name in linked_names)
        row = {"Job": Cell(job.name, link=link)}
        row |= {key: _format_setting_cell(job.settings.get(key)) for key in keys}
        recalls = list_class_recalls(job.metrics[-1]).values() if job.metrics else ()
        row |= {
            "State": format_state(job.state),
            **({"Time to target (h)": format_hours(job.target_time_s)} if has_target else {}),
            "Versions": format_number(job.get_final_metric("version")),
            "Final macro recall": format_recall(job.get_final_metric("macro_recall")),
            "Worst species": format_recall(min(recalls, default=None)),
            "Longest commit gap (s)": format_number(job.summary.get("max_commit_gap_s"), "{:,.0f}"),
            "Wall time (s)": format_number(job.summary.get("wall_time_s"), "{:,.1f}"),
            "Promises": format_verdict(verdicts.get(job.name)),
        }
        rows.append(row | ({"Reason": Cell(job.reason)} if has_reasons else {}))
    caption = "Each name links to the job's page, in its directory under jobs/."
    return Table("jobs", "Jobs", caption, rows)


def _format_setting_cell(value: object) -> Cell:
    if isinstance(value, int | float) and not isinstance(value, bool):
        return format_number(value, "{}")
    return Cell(format_setting(value))
