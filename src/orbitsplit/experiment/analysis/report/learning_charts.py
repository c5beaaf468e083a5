"""A job's recall against time, against bytes, and by species, and its losses."""

from typing import Any

import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.ticker import LogLocator, MaxNLocator

from orbitsplit.experiment.analysis.report.charts import (
    BLUE,
    GRAY,
    GREEN,
    HOUR_S,
    ORANGE,
    RED,
    Chart,
    create_figure,
    draw_forks,
    get_color,
)
from orbitsplit.experiment.analysis.report.legends import add_legend, fit_label
from orbitsplit.experiment.analysis.report.targets import Target
from orbitsplit.experiment.measures import TIER_LABELS, list_class_recalls

MAX_SHOWN_SPECIES_COUNT = 60

Metrics = list[dict[str, Any]]


def draw_target(axes: Axes, target: float) -> tuple[Artist, str]:
    line = axes.axhline(target, color=GRAY, linewidth=0.8, linestyle=(0, (5, 3)), zorder=1)
    return line, f"Target {target:g}"


def select_time_axis(metrics: Metrics) -> tuple[list[float], str]:
    """Return simulated hours, or version numbers if no simulated time passed."""
    if any(row["time_s"] for row in metrics):
        return [row["time_s"] / HOUR_S for row in metrics], "Simulated time (h)"
    return [row["version"] for row in metrics], "Version"


def list_fork_versions(metrics: Metrics) -> list[int]:
    return sorted({row["fork_version"] for row in metrics if row.get("fork_version") is not None})


def plot_recall_by_time(
    metrics: Metrics, target: Target, floor: float, target_version: int | None, is_shared: bool
) -> Chart:
    rows: Metrics = [
        {key: row[key] for key in ("version", "time_s", "macro_recall", "accuracy", target.column)}
        | {"worst_species_recall": min(list_class_recalls(row, is_shared).values(), default=None)}
        | {key: row[key] for key in ("fork_version", "server_optimizer") if key in row}
        for row in metrics
    ]
    figure = create_figure(2.9)
    axes = figure.subplots()
    times, time_label = select_time_axis(metrics)
    entries: list[tuple[Artist, str]] = []
    curves: tuple[tuple[str, str, dict[str, Any]], ...] = (
        ("macro_recall", "Macro recall", {"color": BLUE, "marker": "o", "zorder": 3}),
        ("accuracy", "Accuracy", {"color": ORANGE, "linewidth": 1.0, "linestyle": "--"}),
        ("worst_species_recall", "Worst species' recall", {"color": RED, "linewidth": 1.0}),
    )
    if target.column not in (column for column, _, _ in curves):
        curves += ((target.column, target.label, {"color": GREEN, "marker": "s", "zorder": 4}),)
    for column, label, style in curves:
        values = np.array([row[column] for row in rows], dtype=float)
        size = 3 if len(rows) <= 100 else 0
        (line,) = axes.plot(times, values, markersize=size, clip_on=False, **style)
        entries.append((line, label))
    if target.value:
        entries.append(draw_target(axes, target.value))
    if target.value and floor:
        line = axes.axhline(floor, color=RED, linewidth=0.8, linestyle=":", zorder=1)
        entries.append((line, f"Floor {floor:g}"))
    for time, row in zip(times, rows, strict=True):
        if row["version"] == target_version:
            (marker,) = axes.plot(
                time, row[target.column], "o", color="black", markerfacecolor="none", markersize=8
            )
            entries.append((marker, f"Reached at version {target_version}"))
    entries += draw_forks(
        axes, {version: times[version] for version in list_fork_versions(metrics)}
    )
    value_label = "Score" if target.column.startswith("validation_") else "Score on the test set"
    axes.set(xlabel=time_label, ylabel=value_label, xlim=(0, None), ylim=(0, None))
    axes.grid(axis="y")
    add_legend(figure, entries)
    caption = "Each version is evaluated on the whole test set."
    if target.value:
        caption += f" {target.label} must meet the target at two successive versions."
    return Chart("recall_by_time", target.format_title("simulated time"), caption, figure, rows)


def plot_loss_by_time(metrics: Metrics) -> Chart:
    curves = {
        "training_loss": ("Training", BLUE),
        "validation_loss": ("Validation", GREEN),
        "loss": ("Test", ORANGE),
    }
    columns = [column for column in curves if column in metrics[0]]
    rows = [{key: row[key] for key in ("version", "time_s", *columns)} for row in metrics]
    figure = create_figure(2.7)
    axes = figure.subplots()
    times, time_label = select_time_axis(metrics)
    entries: list[tuple[Artist, str]] = []
    for column in columns:
        label, color = curves[column]
        values = np.array([row[column] for row in rows], dtype=float)
        size = 3 if len(rows) <= 100 else 0
        entries.append((axes.plot(times, values, "o-", markersize=size, color=color)[0], label))
    entries += draw_forks(
        axes, {version: times[version] for version in list_fork_versions(metrics)}
    )
    axes.set(xlabel=time_label, ylabel="Mean loss of a clip", xlim=(0, None))
    axes.grid(axis="y")
    add_legend(figure, entries)
    caption = (
        "The training loss is what the relays minimised, on their own few species and with any "
        "logit adjustment. It is therefore not comparable with the version's other losses."
    )
    return Chart("loss_by_time", "Loss against simulated time", caption, figure, rows)


def plot_recall_by_bytes(byte_counts: Metrics, metrics: Metrics, target: Target) -> Chart:
    bytes_by_version = [
        row | {target.column: metric_row[target.column]}
        for row, metric_row in zip(byte_counts, metrics, strict=False)
    ]
    figure = create_figure(2.7)
    axes = figure.subplots()
    entries: list[tuple[Artist, str]] = []
    for index, (tier, label) in enumerate(TIER_LABELS.items()):
        if not any(f"{tier}_byte_count" in row for row in bytes_by_version):
            continue
        rows = [row for row in bytes_by_version if row[f"{tier}_byte_count"] > 0]
        megabytes = [row[f"{tier}_byte_count"] / 1e6 for row in rows]
        recalls = [row[target.column] for row in rows]
        style = "--" if tier.endswith("downlink") else "-"
        (line,) = axes.plot(megabytes, recalls, style, color=get_color(index))
        entries.append((line, label))
    if target.value:
        entries.append(draw_target(axes, target.value))
    axes.set_xscale("log")
    # The default formatters of a logarithmic axis need math text, which is disabled.
    low, high = axes.get_xlim()
    axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5) if high < 1000 * low else (1,)))
    axes.xaxis.set_major_formatter("{x:,.10g}")
    axes.xaxis.set_minor_formatter("")
    axes.set(xlabel="Cumulative traffic (MB)", ylabel=target.label, ylim=(0, None))
    axes.grid()
    add_legend(figure, entries)
    caption = "Traffic of the whole fleet on each tier, up to each version's commit."
    return Chart("recall_by_bytes", target.format_title("bytes"), caption, figure, bytes_by_version)


def plot_recall_by_species(metrics: Metrics, class_names: list[str]) -> Chart:
    last_recalls = list_class_recalls(metrics[-1])
    order = sorted(last_recalls, key=lambda index: -last_recalls[index])
    recalls = list(map(list_class_recalls, metrics))
    species_count, order = len(order), order[-MAX_SHOWN_SPECIES_COUNT:]
    matrix = np.array([[row.get(index) for row in recalls] for index in order], float)
    figure = create_figure(max(1.0 + 0.115 * len(order), 2.2))
    history_axes, final_axes = figure.subplots(1, 2, width_ratios=(3, 1))
    first_version, last_version = metrics[0]["version"], metrics[-1]["version"]
    limits = (len(order) - 0.5, -0.5)
    image = history_axes.imshow(
        matrix,
        aspect="auto",
        interpolation="none",
        cmap="Blues",  # It stays readable when a dark page inverts it.
        vmin=0,
        vmax=1,
        extent=(first_version - 0.5, last_version + 0.5, *limits),
    )
    history_axes.set(xlabel="Version")
    history_axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    fork_positions = {version: version + 0.5 for version in list_fork_versions(metrics)}
    add_legend(figure, draw_forks(history_axes, fork_positions))
    history_axes.spines[:].set_visible(False)
    labels = [fit_label(class_names[index], 2.2) for index in order]
    history_axes.set_yticks(range(len(order)), labels, fontsize=6.5)
    history_axes.tick_params(axis="y", length=0)
    final_recalls = matrix[:, -1]
    final_axes.barh(range(len(order)), final_recalls, 0.8, color=BLUE)
    final_axes.set(xlabel=f"Recall of version {last_version}", xlim=(0, 1), ylim=limits, yticks=[])
    final_axes.grid(axis="x")
    figure.colorbar(image, ax=final_axes, label="Recall", aspect=30).outline.set_visible(False)
    columns = ("version", "time_s", "class_index", "species", "recall")
    values = (
        (row["version"], row["time_s"], index, class_names[index], recall)
        for row in metrics
        for index, recall in list_class_recalls(row).items()
    )
    rows = (dict(zip(columns, row, strict=True)) for row in values)
    caption = "Species with test clips, ordered by their recall in the last version."
    if species_count > len(order):
        caption += f" The worst {len(order)} of {species_count} are drawn; the table has all."
    return Chart("recall_by_species", "Recall by species", caption, figure, rows, columns)
