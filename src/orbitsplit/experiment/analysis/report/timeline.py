"""A job's passes, aggregators, handoffs, rounds, commits and faults on one time axis."""

import heapq
import math
from collections import defaultdict
from typing import Any, NamedTuple

import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.collections import PathCollection
from matplotlib.patches import Patch
from matplotlib.path import Path

from orbitsplit.experiment.analysis.report.charts import (
    BLUE,
    GREEN,
    HOUR_S,
    ORANGE,
    PURPLE,
    RED,
    Chart,
    create_figure,
    draw_forks,
    shorten_label,
)
from orbitsplit.experiment.analysis.report.legends import add_legend
from orbitsplit.experiment.analysis.report.timeline_entries import TimelineEntry

MAX_REGION_COUNT = 12
MAX_LABEL_COUNT = 34
MAX_VECTOR_BAR_COUNT = 20_000  # More are far narrower than a pixel, and make the PDF slow.
BARS_PER_PATH = 1000  # A path for each bar takes 1 kB, and Agg limits the size of one.
ROW_HEIGHT = 0.72
PASS_COLOR = "#BFC7D1"
ROUND_COLORS = ("#D3EDE3", "#A9DBC8")
FAULT_COLORS = {"crash": RED, "pause": ORANGE, "partition": PURPLE}
OTHER_FAULT_COLOR = "#555555"


class Bar(NamedTuple):
    start_s: float
    end_s: float
    top: float
    height: float
    color: str


def plot_timeline(entries: list[TimelineEntry], region_names: list[str], end_s: float) -> Chart:
    by_kind: dict[str, list[TimelineEntry]] = defaultdict(list)
    for entry in entries:
        by_kind[entry.kind].append(entry)
    faults = [entry for entry in entries if entry.kind.startswith("fault_")]
    shown_regions = region_names[:MAX_REGION_COUNT] if by_kind["pass"] else []
    labels = [shorten_label(name, 20) for name in shown_regions] + ["Aggregator", "Rounds"]
    labels += ["Faults"] if faults else []
    aggregator_row = len(shown_regions)

    figure = create_figure(1.0 + 0.3 * len(labels))
    axes = figure.subplots()
    bars = _list_pass_bars(by_kind["pass"], by_kind["term"], shown_regions)
    top = aggregator_row - ROW_HEIGHT / 4
    bars += [
        Bar(term.start_s, term.end_s, top + index % 2 * ROW_HEIGHT / 4, ROW_HEIGHT / 4, BLUE)
        for index, term in enumerate(by_kind["term"])
    ]
    top = aggregator_row + 1 - ROW_HEIGHT / 2
    bars += [
        Bar(entry.start_s, entry.end_s, top, ROW_HEIGHT, ROUND_COLORS[index % 2])
        for index, entry in enumerate(by_kind["round"])
    ]
    _label_rounds(axes, by_kind["round"], aggregator_row + 1, end_s)
    legend: list[tuple[Artist, str]] = [(Patch(color=PASS_COLOR), "Pass")] if shown_regions else []
    legend.append((Patch(color=BLUE), "Aggregator"))
    legend += draw_forks(axes, {fork.version or 0: fork.end_s / HOUR_S for fork in by_kind["fork"]})

    def draw_markers(label: str, points: list[tuple[float, float]], **style: Any) -> None:
        if points:
            hours, rows = [time_s / HOUR_S for time_s, _ in points], [row for _, row in points]
            (line,) = axes.plot(hours, rows, linestyle="none", clip_on=False, **style)
            legend.append((line, label))

    for kind, label, style in (
        ("handoff", "Handoff", {"marker": "v", "markersize": 3, "color": "black"}),
        ("rotation", "Rotation", {"marker": "o", "markersize": 3, "color": "black"}),
        ("takeover", "Takeover", {"marker": "D", "markersize": 4, "color": RED}),
        ("cold_start", "Cold start", {"marker": "s", "markersize": 4, "color": PURPLE}),
    ):
        points = [(entry.end_s, aggregator_row - 0.33) for entry in by_kind[kind]]
        draw_markers(label, points, markeredgewidth=0, **style)
    commits = [(entry.end_s, aggregator_row + 1.0) for entry in by_kind["round"]]
    draw_markers("Commit", commits, marker="|", markersize=14, markeredgewidth=0.8, color=GREEN)

    fault_points: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for fault, (top, height) in zip(
        faults, _stack_entries(faults, aggregator_row + 2), strict=True
    ):
        kind = fault.kind.removeprefix("fault_")
        color = FAULT_COLORS.get(kind, OTHER_FAULT_COLOR)
        bars.append(Bar(fault.start_s, fault.end_s, top + height / 4, height / 2, color + "66"))
        fault_points[kind].append((fault.start_s, top + height / 2))
    for kind, points in fault_points.items():
        color = FAULT_COLORS.get(kind, OTHER_FAULT_COLOR)
        marker = "x" if kind == "crash" else "."
        label = kind.replace("_", " ").capitalize()
        draw_markers(label, points, marker=marker, markersize=4.5, color=color)

    _draw_bars(axes, bars)
    axes.set(xlabel="Simulated time (h)", xlim=(0, end_s / HOUR_S), ylim=(len(labels) - 0.4, -0.6))
    axes.set_yticks(range(len(labels)), labels)
    axes.tick_params(axis="y", length=0)
    axes.spines["left"].set_visible(False)
    axes.grid(axis="x")
    add_legend(figure, legend)
    caption = (
        "A grey bar is one satellite's pass over a region, and blue while that satellite "
        "aggregates with the region as its anchor. A round shows the version that it commits."
    )
    if not shown_regions:
        caption = "Passes are drawn once the job has ended. A round shows the version it commits."
    elif len(region_names) > MAX_REGION_COUNT:
        caption += f" The first {MAX_REGION_COUNT} of {len(region_names)} regions are drawn."
    rows = (entry._asdict() for entry in entries)
    return Chart("timeline", "Timeline", caption, figure, rows, TimelineEntry._fields)


def _list_pass_bars(
    passes: list[TimelineEntry], terms: list[TimelineEntry], region_names: list[str]
) -> list[Bar]:
    terms_by_anchor: dict[tuple[str, str], list[TimelineEntry]] = defaultdict(list)
    for term in terms:
        terms_by_anchor[term.nodes, term.region].append(term)
    bars = []
    for row, region in enumerate(region_names):
        region_passes = [entry for entry in passes if entry.region == region]
        extents = _stack_entries(region_passes, row)
        for entry, (top, height) in zip(region_passes, extents, strict=True):
            bars.append(Bar(entry.start_s, entry.end_s, top, height, PASS_COLOR))
            for term in terms_by_anchor.get((entry.nodes, region), ()):
                start_s, end_s = max(entry.start_s, term.start_s), min(entry.end_s, term.end_s)
                if start_s < end_s:
                    bars.append(Bar(start_s, end_s, top, height, BLUE))
    return bars


def _stack_entries(entries: list[TimelineEntry], row: int) -> list[tuple[float, float]]:
    """Return each entry's top and height in `row`, such that no two entries overlap.

    `entries` is sorted by start time.
    """
    occupied: list[tuple[float, int]] = []
    free_levels: list[int] = []
    levels = []
    for entry in entries:
        while occupied and occupied[0][0] < entry.start_s:
            heapq.heappush(free_levels, heapq.heappop(occupied)[1])
        levels.append(heapq.heappop(free_levels) if free_levels else len(occupied))
        heapq.heappush(occupied, (entry.end_s, levels[-1]))
    pitch = ROW_HEIGHT / (max(levels, default=0) + 1)
    return [(row - ROW_HEIGHT / 2 + (level + 0.08) * pitch, 0.84 * pitch) for level in levels]


def _label_rounds(axes: Axes, rounds: list[TimelineEntry], row: int, end_s: float) -> None:
    """Write the version in each round, leaving out labels that would overlap."""
    digit_count = len(str(len(rounds)))
    spacing_s = end_s / MAX_LABEL_COUNT * max(digit_count / 3, 1)
    previous_s = -math.inf
    style: dict[str, Any] = {"ha": "center", "va": "center_baseline", "fontsize": 6}
    if len(rounds) > MAX_LABEL_COUNT:  # A label is wider than its round, and covers commits.
        style["bbox"] = {"facecolor": "white", "linewidth": 0, "pad": 0.5}
    for entry in rounds:
        middle_s = (entry.start_s + entry.end_s) / 2
        if middle_s - previous_s >= spacing_s:
            previous_s = middle_s
            axes.text(middle_s / HOUR_S, row, str(entry.version), **style)


def _draw_bars(axes: Axes, bars: list[Bar]) -> None:
    """The passes are drawn first, below their terms. No other bars overlap."""
    by_color: dict[str, list[Bar]] = defaultdict(list, {PASS_COLOR: []})
    for bar in bars:
        by_color[bar.color].append(bar)
    paths, colors = [], []
    for color, group in by_color.items():
        for start in range(0, len(group), BARS_PER_PATH):
            part = group[start : start + BARS_PER_PATH]
            start_s, end_s, top, height = np.array([bar[:4] for bar in part]).T
            left, right, bottom = start_s / HOUR_S, end_s / HOUR_S, top + height
            corners = np.array([(left, top), (right, top), (right, bottom), (left, bottom)])
            paths.append(Path.make_compound_path_from_polys(corners.transpose(2, 0, 1)))
            colors.append(color)
    collection = PathCollection(paths, facecolors=colors, linewidths=0)
    collection.set_rasterized(len(bars) > MAX_VECTOR_BAR_COUNT)
    axes.add_collection(collection, autolim=False)
