"""Each region's recall and accuracy on its own species (docs/reference/regions.md)."""

import math
import statistics
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from matplotlib.artist import Artist

from orbitsplit.experiment.analysis.report.charts import Chart, create_figure
from orbitsplit.experiment.analysis.report.learning_charts import Metrics, select_time_axis
from orbitsplit.experiment.analysis.report.legends import (
    add_legend,
    list_region_colors,
    list_region_entries,
)
from orbitsplit.experiment.analysis.report.page import Cell, Table, format_number, format_recall
from orbitsplit.experiment.analysis.report.sweep_jobs import JobGroup
from orbitsplit.records.names import list_region_columns

MAX_COLUMN_REGION_COUNT = 12
_DEFINITION = "on the test clips of the species that its sensors hold"


def has_region_metrics(metric_row: Mapping[str, Any]) -> bool:
    """The metrics of earlier releases have none."""
    return "local_macro_recall" in metric_row


def describe_local_tensors(info: Mapping[str, Any]) -> list[str]:
    """Return the notice of a job with `model.local`."""
    return [
        f"Each relay keeps its own {', '.join(names[:3])}{' and more' * (len(names) > 3)} (model.local). "
        "Only the local metrics and the results by region and by species use those. All others are of the shared version, in which they are untrained."
        for names in [info.get("model", {}).get("local_names")]
        if names
    ]


def plot_recall_by_region(metrics: Metrics, region_names: Sequence[str]) -> Chart:
    figure = create_figure(2.7)
    axes = figure.subplots()
    times, time_label = select_time_axis(metrics)
    columns = [list_region_columns(name)[0] for name in region_names]
    for column, color in zip(columns, list_region_colors(len(columns)), strict=True):
        axes.plot(times, np.array([row[column] for row in metrics], float), color=color, lw=1.0)
    values = np.array([row["local_macro_recall"] for row in metrics], float)
    entries: list[tuple[Artist, str]] = [(axes.plot(times, values, "k--")[0], "All regions")]
    axes.set(
        xlabel=time_label, ylabel="Macro recall of own species", xlim=(0, None), ylim=(0, None)
    )
    axes.grid(axis="y")
    add_legend(figure, entries + list_region_entries(region_names))
    keys = ("version", "time_s", "local_macro_recall", *columns)
    rows = [{key: row[key] for key in keys} for row in metrics]
    caption = f"Each region's macro recall {_DEFINITION}, with the models that its relays have."
    return Chart("recall_by_region", "Recall by region", caption, figure, rows)


def build_job_region_table(info: Mapping[str, Any], metric_row: Mapping[str, Any]) -> Table:
    rows = []
    for index, name in enumerate(info["region_names"] if has_region_metrics(metric_row) else ()):
        recall, accuracy = (metric_row[column] for column in list_region_columns(name))
        count = sum(holders["region_clip_counts"][index] > 0 for holders in info["class_holders"])
        rows.append(
            {
                "Region": Cell(name),
                "Species": format_number(count),
                "Macro recall": format_recall(recall),
                "Accuracy": format_recall(accuracy),
            }
        )
    caption = f"Each region's final results {_DEFINITION}. The accuracy weights a species by the region's own clips."
    return Table("region_metrics", "Results by region", caption, rows)


def build_sweep_region_table(groups: Sequence[JobGroup]) -> Table:
    """With many regions, it has only the worst of each setting."""
    means = list(map(_average_regions, groups))
    names = list(dict.fromkeys(name for by_name in means for name in by_name if name))
    rows = []
    for group, by_name in zip(groups, means, strict=True):
        if worst := min(filter(None, by_name), key=by_name.__getitem__, default=None):
            row = {
                "No.": format_number(group.number),
                "Setting": Cell(group.label, rank=group.rank),
            }
            row["All regions"] = format_recall(by_name.get(""))
            row["Worst region"] = Cell(f"{worst} {by_name[worst]:.3f}", by_name[worst])
            for name in names if len(names) <= MAX_COLUMN_REGION_COUNT else ():
                row[f"In {name}"] = format_recall(by_name.get(name))
            rows.append(row)
    caption = (
        f"Each region's final macro recall {_DEFINITION}, with any local tensors of its relays. "
        "These are means over the complete jobs; results.csv has each job's."
    )
    return Table("region_metrics", "Results by region", caption, rows)


def _average_regions(group: JobGroup) -> dict[str, float]:
    """The empty name stands for all regions."""
    values: dict[str, list[float]] = {}
    for job in group.jobs:
        if job.is_complete and job.run and job.metrics and has_region_metrics(job.metrics[-1]):
            columns = {name: list_region_columns(name)[0] for name in job.run.info["region_names"]}
            for name, column in (columns | {"": "local_macro_recall"}).items():
                if (value := job.metrics[-1][column]) is not None and not math.isnan(value):
                    values.setdefault(name, []).append(value)
    return {name: statistics.fmean(items) for name, items in values.items()}
