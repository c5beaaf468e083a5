"""The content of the live pages. They only read the directory."""

import contextlib
import functools
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.charts import HOUR_S
from orbitsplit.experiment.analysis.report.curves import build_job_curves
from orbitsplit.experiment.analysis.report.page import (
    MISSING_TEXT,
    Cell,
    Curve,
    Curves,
    Page,
    Table,
    format_number,
    format_recall,
)
from orbitsplit.experiment.analysis.report.states import format_state
from orbitsplit.experiment.analysis.report.sweep_jobs import JobResult, group_jobs
from orbitsplit.experiment.analysis.report.targets import (
    Target,
    read_target,
    select_common_target,
    select_target,
)
from orbitsplit.experiment.analysis.watch.samples import sample_metrics
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.experiment.job.saved_verdict import read_intact_verdict
from orbitsplit.experiment.sweep.status import describe_pending_job, read_status
from orbitsplit.records.layout import (
    JOB_DIRECTORY,
    METRICS_FILE,
    RUN_FILE,
    SWEEP_FILE,
    VERDICT_FILE,
)
from orbitsplit.records.run import COMPLETE_STATUSES, Run

MAX_CURVE_COUNT = 200
MAX_REGION_COUNT = 24
_VALIDATION_COLUMN = "validation_macro_recall"
_LOCAL_NOTICE = (
    'With model.local, "macro recall" is that of the shared version, in which the local tensors '
    "are untrained. The local and the regions' results are those of the relays' own models."
)
Status = Mapping[str, Any]


def build_live_page(directory: Path, job_name: str | None) -> Page | None:
    """Return the page of `directory`, or of its job `job_name`. Return None if it has no such job."""
    status = read_status(directory)
    if "jobs" not in status:
        if job_name is not None:
            return None
        job_directory = _find_metrics_directory(directory, "", status)
        return _build_job_page(
            directory.name,
            job_directory,
            _add_verdict(directory, status),
            _describe_wait(status, status),
        )
    if job_name is None:
        return _build_sweep_page(directory, status)
    if (job := status["jobs"].get(job_name)) is None:
        return None
    job = _add_verdict(directory / JOB_DIRECTORY / job_name, job)
    parent = Cell(f"Sweep {directory.name}", link="/")
    job_directory = _find_metrics_directory(directory, f"{JOB_DIRECTORY}/{job_name}", job)
    return _build_job_page(job_name, job_directory, job, _describe_wait(job, status), parent)


def _build_job_page(
    job_name: str, directory: Path, status: Status, wait: str, parent: Cell | None = None
) -> Page:
    metrics = sample_metrics(directory) if _has_own_results(status) else []
    blocks = [build_job_curves(metrics, _read_target(directory))] if metrics else []
    columns = [
        name
        for name in (metrics[0] if metrics else ())
        if name.startswith("region_") and name.endswith("_macro_recall")
    ]
    if 1 < len(columns) <= MAX_REGION_COUNT:
        names = [column.removeprefix("region_").removesuffix("_macro_recall") for column in columns]
        curves = [
            _create_curve(names[index], index, metrics, column)
            for index, column in enumerate(columns)
        ]
        blocks.append(Curves("recall_by_region", "Recall by region, on its own species", curves))
    return Page(
        title=f"Job {job_name}",
        description=wait[:1].upper() + wait[1:] + "." * bool(wait),
        facts=_format_progress(status) | {"Aggregator": Cell(status["aggregator"] or MISSING_TEXT)},
        blocks=[*blocks],
        listings={},
        notices=[_LOCAL_NOTICE] * _has_local_tensors(directory),
        parent=parent,
        is_live=True,
    )


def _build_sweep_page(directory: Path, status: Status) -> Page:
    jobs = {
        name: _add_verdict(directory / JOB_DIRECTORY / name, job)
        for name, job in status["jobs"].items()
    }
    paths = {
        name: _find_metrics_directory(directory, f"{JOB_DIRECTORY}/{name}", job)
        for name, job in jobs.items()
        if _has_own_results(job)
    }
    shown = sorted(paths, key=lambda name: jobs[name]["state"] != "running")[:MAX_CURVE_COUNT]
    targets = [_read_target(paths[name]) for name in shown]
    target, curves = select_common_target(targets), []
    for group in group_jobs(
        [
            JobResult(name, directory, settings, "")
            for name, settings in _read_settings(directory, jobs).items()
        ]
    ):
        for name in (job.name for job in group.jobs if job.name in shown):
            if metrics := sample_metrics(paths[name], (target.column,)):
                curves.append(
                    _create_curve(group.label, group.number - 1, metrics, target.column, name)
                )
    rows = [
        {"Job": Cell(name, link=f"/{JOB_DIRECTORY}/{quote(name, safe='')}")}
        | _format_progress(job)
        | {"Machine": Cell(", ".join(job["machines"])), "Detail": Cell(_describe_wait(job, status))}
        for name, job in jobs.items()
    ]
    facts = {"State": _format_sweep_state(status["state"], jobs), "Jobs": format_number(len(jobs))}
    for state, count in sorted(Counter(job["state"] for job in jobs.values()).items()):
        facts[f"Jobs: {state.replace('_', ' ')}"] = format_number(count)
    is_common = len({item.value for item in targets if item.value}) == 1
    description = "Each curve is one job, in its setting's colour."
    description += f" Only {len(shown)} jobs have one, the running ones first." * (
        len(shown) < len(paths)
    )
    return Page(
        title=f"Sweep {directory.name}",
        description=description,
        facts=facts,
        blocks=[
            Curves(
                "recall_by_time",
                target.format_title("simulated time"),
                curves,
                target.value * is_common,
            ),
            Table(
                "jobs", "Jobs", "Select a header to sort, or a name for the job's own page.", rows
            ),
        ],
        listings={},
        notices=[_LOCAL_NOTICE] * ("local_" in target.column),
        is_live=True,
    )


def _read_settings(directory: Path, jobs: Mapping[str, Status]) -> dict[str, dict[str, Any]]:
    """Return each job's swept settings. A sweep that is starting has no record of them yet."""
    path = directory / SWEEP_FILE
    entries = read_json(path, dict[str, Any])["jobs"] if path.is_file() else {}
    return {name: entries.get(name, {}).get("settings", {}) for name in jobs}


def _find_metrics_directory(output_directory: Path, job_path: str, status: Status) -> Path:
    """A job's own directory lacks its latest metrics with `--join`, and in a cluster's extension."""
    path = status.get("progress_directory")
    is_copied = path and (output_directory / path / METRICS_FILE).is_file()
    return output_directory / (str(path) if is_copied else job_path)


def _has_own_results(status: Status) -> bool:
    """The directory of a pending job may have the results of former settings."""
    return status["state"] != "pending" or status["version"] is not None


def _read_target(directory: Path) -> Target:
    """A job on another machine has no run.json here until its end."""
    try:
        run = Run(directory)
        if (directory / RUN_FILE).is_file():
            return read_target(run)
        is_validated = any(
            _VALIDATION_COLUMN in row for row in sample_metrics(directory, (_VALIDATION_COLUMN,))
        )
        is_local = _has_local_tensors(directory)
        return select_target(run.settings["stop"], is_local, is_validated, is_local)
    except InputError:  # The job has not started.
        return Target()


def _has_local_tensors(directory: Path) -> bool:
    try:
        settings = Run(directory).settings
    except InputError:  # The job has not started.
        return False
    return bool(settings["model"].get("local")) and settings["training"]["scheme"] != "central"


def _create_curve(
    label: str, color: int, metrics: list[dict[str, Any]], column: str, title: str = ""
) -> Curve:
    hours = [row["time_s"] / HOUR_S for row in metrics]
    return Curve(label, color, hours, [row.get(column) for row in metrics], title)


def _add_verdict(directory: Path, status: Status) -> Status:
    """Add the `violated_promises` of a job that has ended, once it has a verdict."""
    if status["state"] in (*COMPLETE_STATUSES, "failed"):
        with contextlib.suppress(FileNotFoundError):
            stat = (directory / VERDICT_FILE).stat()
            promises = _read_violated_promises(directory, (stat.st_ino, stat.st_mtime_ns))
            return {**status, "violated_promises": promises}
    return status


@functools.lru_cache(maxsize=2**14)
def _read_violated_promises(directory: Path, stamp: tuple[int, int]) -> list[str] | None:
    """`stamp` is part of the cache's key."""
    if (verdict := read_intact_verdict(directory)) is None:
        return None
    return [check["promise"] for check in verdict["checks"] if not check["passed"]]


def _format_state(state: str, violated: Sequence[str] | None) -> Cell:
    """`violated` is None without a verdict."""
    cell = format_state(state.replace("_", " "))
    if violated:
        return Cell(f"{cell.text}, violated: {', '.join(violated)}", style="bad")
    is_unjudged = state in ("running", "pending") or (violated is None and cell.style == "good")
    return Cell(cell.text) if is_unjudged else cell


def _format_sweep_state(state: str, jobs: Mapping[str, Status]) -> Cell:
    results = [job.get("violated_promises") for job in jobs.values()]
    violated = list(dict.fromkeys(promise for items in results for promise in items or ()))
    is_open = None in results or any(job["state"] == "failed" for job in jobs.values())
    return _format_state(state, violated or (None if is_open else []))


def _format_progress(status: Status) -> dict[str, Cell]:
    """The version is the recall's own. The drain's and those that await evaluation follow it."""
    version = status["evaluated_version"]
    return {
        "State": _format_state(status["state"], status.get("violated_promises")),
        "Simulated time": format_number(status["time_s"], "{:,.2f} h", HOUR_S),
        "Version": format_number(status["version"] if version is None else version),
        "Version's time": format_number(status.get("evaluated_time_s"), "{:,.2f} h", HOUR_S),
        "Macro recall": format_recall(status["macro_recall"]),
    }


def _describe_wait(job: Status, status: Status) -> str:
    """`status` is that of the watched directory, which has `job`."""
    if reason := job.get("reason"):
        return f"reason: {reason}"
    if job["state"] == "interrupted":
        return "its launcher is gone; repeat the command to continue"
    cause = job["waiting_for"] or (
        describe_pending_job(status) if job["state"] == "pending" else None
    )
    return f"waiting for {cause}" if cause else ""
