"""What every job's page has. Alone, it is the page that a sweep writes for each job.

That page reads no history and draws no figure with Matplotlib, so it takes milliseconds.
"""

import contextlib
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.charts import HOUR_S
from orbitsplit.experiment.analysis.report.curves import build_job_curves
from orbitsplit.experiment.analysis.report.event_tables import build_event_tables
from orbitsplit.experiment.analysis.report.notices import list_job_notices
from orbitsplit.experiment.analysis.report.page import (
    Cell,
    Page,
    format_cost,
    format_number,
    format_recall,
)
from orbitsplit.experiment.analysis.report.region_metrics import (
    build_job_region_table,
    describe_local_tensors,
)
from orbitsplit.experiment.analysis.report.species_table import build_species_table
from orbitsplit.experiment.analysis.report.states import format_state
from orbitsplit.experiment.analysis.report.sweep_jobs import JobResult, format_setting
from orbitsplit.experiment.analysis.report.type_table import build_type_table
from orbitsplit.experiment.analysis.report.verdicts import (
    Verdict,
    build_job_verdict_table,
    format_verdict,
)
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.experiment.measures import STATION_TIERS, TIER_LABELS, get_end_time_s
from orbitsplit.experiment.sweep.central_reference import (
    CentralReference,
    add_class_recalls,
    is_central,
)
from orbitsplit.experiment.sweep.status import is_job_pending
from orbitsplit.records.layout import JOB_DIRECTORY, REPORT_FILE, SCENARIO_FILE, SWEEP_FILE
from orbitsplit.records.run import Run

# By column of results.csv: a header, and what formats its value.
QUANTITY_COLUMNS: dict[str, tuple[str, Callable[[float | None], Cell]]] = {
    **{
        f"{tier}_byte_count": (f"{label} (MB)", partial(format_cost, scale=1e6))
        for tier, label in TIER_LABELS.items()
    },
    "sensor_energy_j": ("Sensor energy (J)", format_cost),
    "mean_contribution_count": (
        "Contributions a version",
        partial(format_number, template="{:,.1f}"),
    ),
    "mean_staleness": ("Mean staleness", partial(format_number, template="{:.2f}")),
    "longest_wait_s": ("Longest wait (s)", partial(format_number, template="{:,.0f}")),
    "starved_relay_count": ("Relays never included", partial(format_number, template="{:,.3g}")),
}


def list_result_facts(
    run: Run,
    state: str,
    summary: Mapping[str, Any],
    metric_row: Mapping[str, Any],
    verdict: Verdict | None,
) -> dict[str, Cell]:
    has_stopped = run.read_stop_time_s() is not None
    time_s = metric_row.get("time_s") if has_stopped else get_end_time_s(run)
    return {
        "State": format_state(state),
        "Promises": format_verdict(verdict),
        "Time to target": format_number(summary.get("target_time_s"), "{:,.2f} h", HOUR_S),
        "Final macro recall": format_recall(metric_row.get("macro_recall")),
        "Versions": format_number(metric_row.get("version")),
        "Simulated time": format_number(time_s, "{:,.2f} h", HOUR_S),
        "Wall time": format_number(summary.get("wall_time_s"), "{:,.1f} s"),
    }


def list_aggregation_facts(summary: Mapping[str, Any]) -> dict[str, Cell]:
    """Return the facts that a fleet's summary has, and that of central training lacks."""
    facts = {
        "Longest commit gap": format_number(summary.get("max_commit_gap_s"), "{:,.0f} s"),
        "Handoffs": format_number(summary.get("handoff_count")),
    }
    for label, key in (("Rotations", "rotation_count"), ("Cold starts", "cold_start_count")):
        if count := summary.get(key):
            facts[label] = format_number(count)
    return facts


def format_quantities(
    quantities: Mapping[str, float | None], has_stations: bool = False
) -> dict[str, Cell]:
    omitted = [] if has_stations else [f"{tier}_byte_count" for tier in STATION_TIERS]
    return {
        header: format_value(quantities.get(column))
        for column, (header, format_value) in QUANTITY_COLUMNS.items()
        if column not in omitted
    }


def find_sweep_link(run: Run) -> Cell | None:
    sweep_directory = run.path.parent.parent
    if run.path.parent.name != JOB_DIRECTORY or not (sweep_directory / SWEEP_FILE).is_file():
        return None
    return Cell(f"Sweep {sweep_directory.name}", link=f"../../{REPORT_FILE}")


def find_central_recalls(run: Run) -> list[float | None]:
    """Return what the central jobs of the run's sweep reach for each class, if there are any."""
    if find_sweep_link(run) is None:
        return []
    with contextlib.suppress(InputError, KeyError):  # A job's report does not need its sweep.
        jobs = read_json(run.path.parent.parent / SWEEP_FILE, dict[str, Any])["jobs"]
        reference = CentralReference(
            (job["inputs"], add_class_recalls(Run(path).summary or {}, path))
            for name, job in jobs.items()
            if is_central(job["inputs"])
            and not is_job_pending(path := run.path.with_name(name), job["inputs"])
        )
        return reference.get_recalls(jobs[run.path.name]["inputs"])
    return []


def build_overview_page(
    job: JobResult, run: Run, verdict: Verdict | None, central_recalls: Sequence[float | None]
) -> Page:
    metric_row = job.metrics[-1] if job.metrics else {}
    facts = list_result_facts(run, job.state, job.summary, metric_row, verdict)
    if not is_central(job.inputs):
        facts |= list_aggregation_facts(job.summary)
    if verdict and verdict.get("quantities"):
        facts |= format_quantities(verdict["quantities"], bool(run.node_table.stations))
    settings = ", ".join(f"{key} = {format_setting(value)}" for key, value in job.settings.items())
    description = f"{settings}. " if settings else ""
    description += f"The job failed: {job.reason} " if job.reason else ""
    description += (
        f"For its timeline, map and other figures, run orbitsplit report {JOB_DIRECTORY}/{job.name} "
        "in the sweep's directory."
    )
    tables = build_job_region_table(run.info, metric_row), build_type_table({"": job.summary})
    return Page(
        title=f"Job {job.name}",
        description=description,
        facts=facts,
        blocks=[
            *([build_job_curves(job.metrics, job.target)] if metric_row.get("time_s") else []),
            *([build_job_verdict_table(verdict)] if verdict else []),
            build_species_table(run.info, metric_row, verdict, central_recalls),
            *(table for table in tables if table.rows),
            *build_event_tables(run, job.commit_times_s),
        ],
        listings={"Resolved scenario": run.read_file(SCENARIO_FILE).decode()},
        parent=find_sweep_link(run),
        notices=list_job_notices(run, job.summary) + describe_local_tensors(run.info),
    )
