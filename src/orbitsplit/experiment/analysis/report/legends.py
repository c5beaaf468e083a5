"""Legends, labels and colours that fit a figure however many entries it has."""

import colorsys
import functools
import math
from collections.abc import Sequence

from matplotlib.artist import Artist
from matplotlib.colors import to_hex
from matplotlib.figure import Figure
from matplotlib.font_manager import FontProperties
from matplotlib.patches import Patch
from matplotlib.textpath import text_to_path

from orbitsplit.experiment.analysis.report.charts import COLORS, LEGEND_FONT_SIZE, WIDTH_INCHES

POINTS_PER_INCH = 72
LEGEND_WIDTH_INCHES = WIDTH_INCHES - 0.3
# In font sizes, as Matplotlib lays a legend out by default.
ENTRY_PADDING, COLUMN_SPACING, ROW_PITCH = 2.8, 2.0, 1.55
MAX_LABEL_LENGTH = 200  # More characters fit no figure, so they are not measured.
MAX_LEGEND_REGION_COUNT = 60
GOLDEN_ANGLE_TURNS = (3 - math.sqrt(5)) / 2


def add_legend(figure: Figure, entries: Sequence[tuple[Artist, str]]) -> None:
    """Put a legend above the axes, in as many columns as fit, and heighten the figure for it.

    Explicit labels are shown even if they start with `_`.
    """
    if not entries:
        return
    size_inches = LEGEND_FONT_SIZE / POINTS_PER_INCH
    padding_inches, spacing_inches = ENTRY_PADDING * size_inches, COLUMN_SPACING * size_inches
    labels = [fit_label(label, LEGEND_WIDTH_INCHES - padding_inches) for _, label in entries]
    widths = [_measure_inches(label) + padding_inches for label in labels]
    for row_count in range(1, len(entries) + 1):
        column_count = math.ceil(len(entries) / row_count)
        # Matplotlib fills the columns in turn, and gives the first ones the remainder.
        size, remainder = divmod(len(entries), column_count)
        starts = [index * size + min(index, remainder) for index in range(column_count + 1)]
        total = sum(max(widths[starts[i] : starts[i + 1]]) for i in range(column_count))
        if total + (column_count - 1) * spacing_inches <= LEGEND_WIDTH_INCHES:
            break
    figure.set_figheight(figure.get_figheight() + (row_count - 1) * ROW_PITCH * size_inches)
    handles = [handle for handle, _ in entries]
    figure.legend(handles, labels, loc="outside upper center", ncols=column_count)


def fit_label(text: str, width_inches: float) -> str:
    """Return `text` on one line of at most `width_inches`, without its middle if necessary."""
    label = line = " ".join(text.split())
    length = len(line)
    while length > MAX_LABEL_LENGTH or (length > 2 and _measure_inches(label) > width_inches):
        length = min(length * 9 // 10, MAX_LABEL_LENGTH)
        label = f"{line[: length - length // 2]}…{line[len(line) - length // 2 :]}"
    return label


def list_region_colors(region_count: int) -> list[str]:
    """Return a different colour for each region. Neighbours differ in hue and lightness."""
    if region_count <= len(COLORS):
        return list(COLORS[:region_count])
    return [
        to_hex(colorsys.hls_to_rgb(index * GOLDEN_ANGLE_TURNS % 1, (0.3, 0.5, 0.7)[index % 3], 0.7))
        for index in range(region_count)
    ]


def list_region_entries(names: Sequence[str]) -> list[tuple[Artist, str]]:
    pairs = list(zip(list_region_colors(len(names)), names, strict=True))
    entries: list[tuple[Artist, str]] = [
        (Patch(color=color), fit_label(name, 1.6))
        for color, name in pairs[:MAX_LEGEND_REGION_COUNT]
    ]
    if omitted_count := len(names) - len(entries):
        entries.append((Patch(color="none"), f"and {omitted_count} more"))
    return entries


@functools.lru_cache(maxsize=4096)
def _measure_inches(text: str) -> float:
    font = FontProperties(size=LEGEND_FONT_SIZE)
    width_points, *_ = text_to_path.get_text_width_height_descent(text, font, ismath=False)
    return float(width_points) / POINTS_PER_INCH
