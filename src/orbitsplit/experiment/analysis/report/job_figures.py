"""A job's measures and figures. Each step runs in a process of its own, which alone holds its data."""

import operator
import re
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from orbitsplit.experiment.analysis.report.charts import (
    Chart,
    SavedChart,
    load_pdf_backend,
    save_charts,
)
from orbitsplit.experiment.analysis.report.learning_charts import (
    Metrics,
    plot_loss_by_time,
    plot_recall_by_bytes,
    plot_recall_by_species,
    plot_recall_by_time,
)
from orbitsplit.experiment.analysis.report.page import TimeMap
from orbitsplit.experiment.analysis.report.parallel import map_in_processes
from orbitsplit.experiment.analysis.report.region_metrics import (
    has_region_metrics,
    plot_recall_by_region,
)
from orbitsplit.experiment.analysis.report.relay_charts import plot_inclusion, plot_outcomes
from orbitsplit.experiment.analysis.report.targets import read_target
from orbitsplit.experiment.analysis.report.time_map import build_time_map
from orbitsplit.experiment.analysis.report.timeline import plot_timeline
from orbitsplit.experiment.analysis.report.timeline_entries import list_timeline_entries
from orbitsplit.experiment.analysis.report.verdicts import Verdict
from orbitsplit.experiment.analysis.report.world_map import plot_map
from orbitsplit.experiment.measures import (
    compute_measures,
    count_inclusions,
    get_end_time_s,
    list_class_recalls,
)
from orbitsplit.records.run import Run

_UNDRAWN_COLUMN = re.compile(r"(?!(local_)?recall_)\w+_\d+")  # unless it is the target's


class JobFigures(NamedTuple):
    measures: dict[str, Any]
    last_metrics: dict[str, Any]  # the final version's whole row, if any
    blocks: list[SavedChart | TimeMap]  # in the page's order


def save_job_figures(run: Run, verdict: Verdict) -> JobFigures:
    """The pass over the logs is the longest step, so the figures that do not need it run beside it."""
    target, region_names = read_target(run), run.info["region_names"]
    metrics, last_metrics = _read_drawn_metrics(run, target.column)
    has_fleet = run.settings["training"]["scheme"] != "central"

    def save_fleet_charts() -> tuple[dict[str, Any], list[SavedChart]]:
        measures = compute_measures(run, verdict)
        plots = _list_fleet_plots(run, metrics, measures) if has_fleet else []
        return measures, map_in_processes(save_plot, plots)

    def save_plot(plot: Callable[[], Chart]) -> SavedChart:
        return save_charts([plot()], run.path)[0]

    def plot_inclusion_map(metrics: Metrics) -> Chart:
        return plot_map(run, count_inclusions(run, len(metrics)))

    def save_timeline() -> tuple[list[SavedChart], list[TimeMap]]:
        if not (has_fleet and (end_s := get_end_time_s(run))):
            return [], []
        entries = list_timeline_entries(run, end_s)
        charts = save_charts([plot_timeline(entries, region_names, end_s)], run.path)
        return charts, [build_time_map(run, entries, end_s)] if entries else []

    def create_step(is_drawn: bool, plot: Callable[..., Chart], *arguments: Any) -> Any:
        return lambda: save_charts([plot(metrics, *arguments)], run.path) if is_drawn else []

    floor = run.settings["stop"]["min_class_recall"]
    is_shared = bool(floor) and run.learning_format < 6  # the model that the floor applies to
    target_version = (run.summary or {}).get("target_version")
    has_loss = any(row.get("training_loss") is not None for row in metrics)
    has_recalls = bool(list_class_recalls(last_metrics))
    steps: list[Callable[[], Any]] = [
        save_fleet_charts,
        create_step(has_fleet, plot_inclusion_map),
        save_timeline,
        create_step(bool(metrics), plot_recall_by_time, target, floor, target_version, is_shared),
        create_step(has_recalls, plot_recall_by_species, run.info["class_names"]),
        create_step(has_loss, plot_loss_by_time),
        create_step(
            has_fleet and has_region_metrics(last_metrics), plot_recall_by_region, region_names
        ),
    ]
    load_pdf_backend()
    (measures, fleet), maps, (timeline, time_map), recall, species, loss, regions = (
        map_in_processes(operator.call, steps)
    )
    blocks = [*recall, *loss, *timeline, *species, *regions, *fleet, *maps, *time_map]
    return JobFigures(measures, last_metrics, blocks)


def _read_drawn_metrics(run: Run, target_column: str) -> tuple[Metrics, dict[str, Any]]:
    """Return the columns of `training_metrics` that a figure can show, and its whole last row."""
    rows: Metrics = []
    last_row: dict[str, Any] = {}
    columns: list[str] = []
    for row in run.iterate_metrics():
        if not row["is_drain"]:
            columns = columns or [
                name
                for name in row
                if name == target_column or not _UNDRAWN_COLUMN.fullmatch(str(name))
            ]
            rows.append({name: row[name] for name in columns})
            last_row = row
    return rows, last_row


def _list_fleet_plots(
    run: Run, metrics: Metrics, measures: dict[str, Any]
) -> list[Callable[[], Chart]]:
    plots: list[Callable[[], Chart]] = []
    if measures["staleness"]["counts"]:
        plots.append(partial(plot_inclusion, measures["relays"], run.info["region_names"]))
        plots.append(partial(plot_outcomes, measures))
    bytes_by_version = measures["bytes_by_version"][: len(metrics)]
    if any(row["relay_uplink_byte_count"] for row in bytes_by_version):
        plots.append(partial(plot_recall_by_bytes, bytes_by_version, metrics, read_target(run)))
    return plots
