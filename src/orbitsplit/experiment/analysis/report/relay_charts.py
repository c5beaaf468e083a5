"""How evenly the relays were included, and how stale their contributions were."""

from typing import Any

import numpy as np
from matplotlib.collections import PolyCollection
from matplotlib.ticker import MaxNLocator, PercentFormatter

from orbitsplit.experiment.analysis.report.charts import (
    BLUE,
    GRAY,
    GREEN,
    RED,
    Chart,
    create_figure,
)
from orbitsplit.experiment.analysis.report.legends import (
    add_legend,
    list_region_colors,
    list_region_entries,
)

MAX_SEPARATED_BAR_COUNT = 80  # The gaps between more bars alias into stripes.


def plot_inclusion(relays: list[dict[str, Any]], region_names: list[str]) -> Chart:
    figure = create_figure(4.2)
    all_axes = figure.subplots(3, 1, sharex=True)
    region_colors = dict(zip(region_names, list_region_colors(len(region_names)), strict=True))
    colors = [region_colors[relay["region"]] for relay in relays]
    is_separated = len(relays) <= MAX_SEPARATED_BAR_COUNT
    half_width = 0.4 if is_separated else 0.5
    for axes, (column, label) in zip(
        all_axes,
        (
            ("inclusion_count", "Inclusions"),
            ("weight_share", "Share of weight"),
            ("longest_wait_versions", "Longest wait\n(versions)"),
        ),
        strict=True,
    ):
        values = np.array([relay[column] or 0 for relay in relays], dtype=float)
        corners = np.empty((len(relays), 4, 2))
        corners[:, :, 0] = np.arange(len(relays))[:, None] + half_width * np.array([-1, -1, 1, 1])
        corners[:, :, 1] = values[:, None] * np.array([0, 1, 1, 0])
        # One collection draws thousands of bars in the time that `bar` needs for dozens.
        axes.add_collection(
            PolyCollection(
                list(corners), facecolors=colors, linewidths=0, antialiaseds=is_separated
            )
        )
        axes.set(ylabel=label, xlim=(-1, len(relays)), ylim=(0, values.max() * 1.08 or 1))
        axes.yaxis.set_major_locator(MaxNLocator(4, integer=column != "weight_share"))
        axes.grid(axis="y")
    all_axes[1].yaxis.set_major_formatter(PercentFormatter(1))
    all_axes[1].axhline(1 / len(relays), color="black", linewidth=0.7, linestyle=(0, (5, 3)))
    all_axes[2].set_xlabel("Relay")
    all_axes[2].xaxis.set_major_locator(MaxNLocator(integer=True))
    figure.align_ylabels()
    add_legend(figure, list_region_entries(region_names))
    caption = (
        "Colours are regions, and the dashed line is an equal share. "
        "A relay that is included in every version has a wait of 1."
    )
    return Chart("inclusion_by_relay", "Inclusion by relay", caption, figure, relays)


def plot_outcomes(measures: dict[str, Any]) -> Chart:
    figure = create_figure(2.2)
    staleness_axes, outcome_axes = figure.subplots(1, 2)
    counts = measures["staleness"]["counts"]
    bars = staleness_axes.bar(range(len(counts)), counts, 0.7, color=BLUE)
    if len(counts) <= 12:
        staleness_axes.bar_label(bars, fmt="{:,.0f}", padding=1, fontsize=7)
    staleness_axes.set(xlabel="Staleness (versions)", ylabel="Merged contributions")
    staleness_axes.set_xlim(-0.6, max(len(counts), 3) - 0.4)
    staleness_axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    staleness_axes.yaxis.set_major_locator(MaxNLocator(5, integer=True))
    staleness_axes.margins(y=0.12)

    contributions = measures["contributions"]
    outcomes = [("acknowledged", contributions["acknowledged_count"], GREEN)]
    refusals = contributions["refusals_by_reason"] or {"": 0}
    outcomes += [(f"refused {reason}".strip(), count, RED) for reason, count in refusals.items()]
    outcomes += [(name, contributions[f"{name}_count"], GRAY) for name in ("lost", "superseded")]
    labels, values, colors = zip(*outcomes, strict=True)
    bars = outcome_axes.barh(range(len(labels)), values, 0.6, color=colors, tick_label=labels)
    outcome_axes.bar_label(bars, fmt="{:,.0f}", padding=2, fontsize=7)
    outcome_axes.set(xlabel="Contributions", xlim=(0, max(values) * 1.15 or 1))
    outcome_axes.xaxis.set_major_locator(MaxNLocator(5, integer=True))
    outcome_axes.invert_yaxis()

    rows = [
        {"measure": "staleness", "value": staleness, "contribution_count": count}
        for staleness, count in enumerate(counts)
    ]
    rows += [
        {"measure": "outcome", "value": label, "contribution_count": count}
        for label, count, _ in outcomes
    ]
    caption = (
        "Staleness is the number of versions committed between a contribution's base and its own."
    )
    return Chart("staleness_and_outcomes", "Staleness and outcomes", caption, figure, rows)
