"""A sweep's curves with bands over seeds, and its time to target by setting."""

from collections import Counter
from typing import Any

import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.lines import Line2D

from orbitsplit.experiment.analysis.report.charts import (
    BLUE,
    COLORS,
    GRAY,
    HOUR_S,
    LINE_STYLES,
    ORANGE,
    RED,
    Chart,
    create_figure,
    get_color,
)
from orbitsplit.experiment.analysis.report.learning_charts import draw_target
from orbitsplit.experiment.analysis.report.legends import add_legend, fit_label
from orbitsplit.experiment.analysis.report.sweep_jobs import JobGroup, JobResult
from orbitsplit.experiment.analysis.report.targets import Target, select_common_target

MAX_CURVE_COUNT = len(COLORS) * len(LINE_STYLES)
MAX_PLOTTED_GROUP_COUNT = 100
MAX_LINE_COUNT = 5
MAX_TICK_LABEL_INCHES = 3.6
STATE_MARKERS: dict[str, dict[str, Any]] = {
    "reached": {"marker": "o", "color": BLUE, "markeredgecolor": "white", "markeredgewidth": 0.4},
    "target not reached": {"marker": ">", "color": ORANGE},
    "failed": {"marker": "x", "color": RED},
    "running": {"marker": "o", "color": GRAY, "markerfacecolor": "none"},
    "interrupted": {"marker": "s", "color": GRAY, "markerfacecolor": "none"},
}


def plot_bands_by_time(groups: list[JobGroup]) -> Chart:
    return _plot_bands(
        groups, "recall_by_time", "simulated time", "time_s", "Simulated time (h)", HOUR_S
    )


def plot_bands_by_bytes(groups: list[JobGroup]) -> Chart:
    label = "Uploads of sensors and relays (MB)"
    return _plot_bands(
        groups, "recall_by_bytes", "uploaded bytes", "uploaded_byte_count", label, 1e6
    )


def compute_band(
    jobs: list[JobResult], column: str, metric: str = "macro_recall"
) -> dict[str, np.ndarray]:
    """Return statistics of `metric` over `jobs`, at each value of `column` of any job.

    Curves are interpolated linearly, and keep their last value after the job's end.
    """
    curves = [job.get_curve(column, metric) for job in jobs]
    positions = np.unique(np.concatenate([curve[0] for curve in curves]))
    recalls = np.array([np.interp(positions, *curve) for curve in curves])
    return {
        column: positions,
        "mean": recalls.mean(axis=0),
        "min": recalls.min(axis=0),
        "max": recalls.max(axis=0),
        "job_count": np.full(len(positions), len(jobs)),
        "ended_job_count": np.sum([positions > curve[0][-1] for curve in curves], axis=0),
    }


def choose_styles(groups: list[JobGroup]) -> list[tuple[int, int]]:
    """Return each group's colour index and line style index.

    If the palettes suffice, the line style shows the last of several swept keys.
    """
    prefixes = list(dict.fromkeys(group.values[:-1] for group in groups))
    suffixes = list(dict.fromkeys(group.values[-1:] for group in groups))
    if 1 < len(prefixes) <= len(COLORS) and len(suffixes) <= len(LINE_STYLES):
        return [
            (prefixes.index(group.values[:-1]), suffixes.index(group.values[-1:]))
            for group in groups
        ]
    return [(index % len(COLORS), index // len(COLORS)) for index in range(len(groups))]


def _plot_bands(
    groups: list[JobGroup], name: str, axis_name: str, column: str, label: str, scale: float
) -> Chart:
    all_jobs = [job for group in groups for job in group.jobs]
    shown = select_common_target(job.target for job in all_jobs)
    if any(job.metrics and shown.column not in job.metrics[0] for job in all_jobs):
        shown = Target()
    figure = create_figure(3.2)
    axes = figure.subplots()
    entries: list[tuple[Artist, str]] = []
    partial_states: set[str] = set()
    rows = []
    for index, (color_index, style_index) in enumerate(choose_styles(groups)):
        group = groups[index]
        color, style = get_color(color_index), LINE_STYLES[style_index % len(LINE_STYLES)]
        jobs = [job for job in group.jobs if job.metrics]
        complete_jobs = [job for job in jobs if job.is_complete]
        band = compute_band(complete_jobs, column, shown.column) if complete_jobs else {}
        for values in zip(*(array.tolist() for array in band.values()), strict=True):
            rows.append({"setting": group.label} | dict(zip(band, values, strict=True)))
        partial_jobs = [job for job in jobs if not job.is_complete]
        rows += [
            {"setting": group.label, column: row[column], "job_count": 1}
            | {"job": job.name, "state": job.state, shown.column: row[shown.column]}
            for job in partial_jobs
            for row in job.metrics
        ]
        if index >= MAX_CURVE_COUNT:
            continue
        text = f"{group.number}. {group.label} (n = {len(complete_jobs)})"
        entries.append((Line2D([], [], color=color, linestyle=style), text))
        if band and band[column][-1] > 0:
            positions = band[column] / scale
            axes.fill_between(positions, band["min"], band["max"], color=color, alpha=0.13, lw=0)
            axes.plot(positions, band["mean"], color=color, linestyle=style, linewidth=1.2)
        elif band:  # Central training uses no links, so its result is a horizontal reference.
            axes.axhline(band["mean"][-1], color=color, linestyle=style, linewidth=1.2)
        for job in partial_jobs:
            positions, recalls = job.get_curve(column, shown.column)
            axes.plot(positions / scale, recalls, color=color, linewidth=0.5)
            _draw_marker(axes, job.state, [positions[-1] / scale], [recalls[-1]])
            partial_states.add(job.state)
    targets = {job.target.value for job in all_jobs if job.target.column == shown.column} - {0}
    entries += [draw_target(axes, target) for target in sorted(targets)]
    entries += [_create_marker_entry(state) for state in STATE_MARKERS if state in partial_states]
    axes.set(xlabel=label, ylabel=shown.label, xlim=(0, None), ylim=(0, None))
    axes.grid(axis="y")
    add_legend(figure, entries)
    caption = (
        "Mean and range over the n complete jobs of each setting; a job that has ended keeps its "
        "last value. Thin lines are failed or unfinished jobs, which are in no band."
    )
    if len(groups) > MAX_CURVE_COUNT:
        caption += f" The first {MAX_CURVE_COUNT} of {len(groups)} settings are drawn."
    return Chart(name, shown.format_title(axis_name), caption, figure, rows)


def plot_time_to_target(groups: list[JobGroup]) -> Chart:
    shown_groups = groups[:MAX_PLOTTED_GROUP_COUNT]
    figure = create_figure(1.0)
    axes = figure.subplots()
    points: dict[str, list[tuple[float, float]]] = {state: [] for state in STATE_MARKERS}
    medians, medians_s = [], [group.compute_median_target_time_s() for group in groups]
    for row, group in enumerate(shown_groups):
        for index, job in enumerate(group.jobs):
            time_s = job.stop_time_s if job.target_time_s is None else job.target_time_s
            offset = 0.5 * ((index + 0.5) / len(group.jobs) - 0.5)  # separates equal times
            if job.state in points:
                points[job.state].append(((time_s or 0) / HOUR_S, row + offset))
        if (median_s := medians_s[row]) is not None:
            medians.append((median_s / HOUR_S, row))
    entries = []
    for state, state_points in points.items():
        if state_points:
            _draw_marker(axes, state, *map(list, zip(*state_points, strict=True)))
            entries.append(_create_marker_entry(state))
    if medians:
        (line,) = axes.plot(*zip(*medians, strict=True), "k|", markersize=12, markeredgewidth=1.2)
        entries.append((line, "Median"))
    row_indices = range(len(shown_groups))
    axes.set(xlabel="Simulated time (h)", xlim=(0, None), ylim=(len(shown_groups) - 0.5, -0.5))
    labels = [_wrap_label(group) for group in shown_groups]
    figure.set_figheight(
        1.0 + len(labels) * max(0.13 + 0.11 * len(text.split("\n")) for text in labels)
    )
    axes.set_yticks(row_indices, labels, fontsize=7)
    axes.tick_params(axis="y", length=0)
    axes.grid()
    for row, group in enumerate(shown_groups):
        counts = Counter(job.state for job in group.jobs)
        text = f"{counts['reached']}/{len(group.jobs)} reached"
        transform = axes.get_yaxis_transform()
        axes.text(1.02, row, text, transform=transform, va="center", fontsize=7, color=GRAY)
    add_legend(figure, entries)
    rows = [
        {
            "setting": group.label,
            "job": job.name,
            "state": job.state,
            "target_time_s": job.target_time_s,
            "stop_time_s": job.stop_time_s,
            "median_target_time_s": median_s,
        }
        for group, median_s in zip(groups, medians_s, strict=True)
        for job in group.jobs
    ]
    caption = (
        "One marker for each started job. A job that did not reach the target is drawn where its "
        "training stopped, and the median counts a complete one as infinitely slow."
    )
    if len(groups) > len(shown_groups):
        caption += f" The first {len(shown_groups)} of {len(groups)} settings are drawn."
    return Chart("time_to_target", "Time to target by setting", caption, figure, rows)


def _wrap_label(group: JobGroup) -> str:
    """Return the label on one line if it fits, or else with a line for each swept key."""
    line = f"{group.number}. {group.label}"
    if fit_label(line, MAX_TICK_LABEL_INCHES) == line:
        return line
    lines = [f"{group.number}. {group.parts[0]}", *group.parts[1:]] if group.parts else [line]
    return "\n".join(fit_label(text, MAX_TICK_LABEL_INCHES) for text in lines[:MAX_LINE_COUNT])


def _draw_marker(axes: Axes, state: str, x_values: list[float], y_values: list[float]) -> None:
    style = STATE_MARKERS[state]
    axes.plot(x_values, y_values, linestyle="none", markersize=4.5, clip_on=False, **style)


def _create_marker_entry(state: str) -> tuple[Artist, str]:
    line = Line2D([], [], linestyle="none", markersize=4.5, **STATE_MARKERS[state])
    return line, state.capitalize()
