"""The report's HTML page. The template escapes every value."""

import datetime
import functools
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from operator import itemgetter
from pathlib import Path

import jinja2

from orbitsplit.experiment.analysis.report.charts import SavedChart
from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import REPORT_FILE

MISSING_TEXT = "\N{EN DASH}"
MAX_LEGEND_ENTRY_COUNT = 24


@dataclass(frozen=True)
class Cell:
    text: str
    number: float | None = None  # the sort key
    style: str = ""  # good, bad, warning or strong
    link: str = ""  # relative to the page
    rank: int | None = None  # the sort key of a text
    rest: str = ""  # of a long list, which the reader can expand


@dataclass(frozen=True)
class Table:
    """A sortable table. Every row has the same keys, which are the column headers."""

    name: str
    title: str
    caption: str
    rows: list[dict[str, Cell]]

    def list_columns(self) -> list[tuple[str, str]]:
        """Return each column's header and CSS class."""
        return [
            (column, "number" if any(row[column].number is not None for row in self.rows) else "")
            for column in self.rows[0]
        ]


@dataclass(frozen=True)
class Curve:
    label: str  # in the legend
    color: int
    hours: Sequence[float]
    values: Sequence[float | None]
    title: str = ""  # if several curves have that label


@dataclass(frozen=True)
class Curves:
    """Scores from 0 to 1 against hours, which the template draws as SVG."""

    name: str
    title: str
    curves: list[Curve]
    target: float = 0.0  # 0: none

    @functools.cached_property
    def end_hour(self) -> float:
        return max((curve.hours[-1] for curve in self.curves if curve.hours), default=0) or 1

    def list_legend_entries(self) -> list[tuple[str, int]]:
        entries = list(dict.fromkeys((curve.label, curve.color) for curve in self.curves))
        return entries if len(entries) <= MAX_LEGEND_ENTRY_COUNT else []

    def format_hour(self, fraction: float) -> str:
        hour = fraction * self.end_hour
        return f"{hour:.3g}" if hour < 999 else f"{hour:,.0f}"

    def format_points(self, curve: Curve, width: int, height: int) -> str:
        """Of the points within one unit of `width`, only the extremes and the last are drawn."""
        points = [
            (width * hour / self.end_hour, height * (1 - value))
            for hour, value in zip(curve.hours, curve.values, strict=True)
            if value is not None and math.isfinite(value)
        ]
        texts = []
        for _, items in itertools.groupby(points, key=lambda point: int(point[0])):
            group = sorted(items, key=itemgetter(1))
            texts += [f"{x:.1f},{y:.1f}" for x, y in sorted({group[0], group[-1], max(group)})]
        return " ".join(texts)


@dataclass(frozen=True)
class TimeMap:
    """A map with a time slider."""

    name: str
    title: str
    caption: str
    data: str  # compressed JSON in Base64


@dataclass(frozen=True)
class Page:
    title: str
    description: str
    facts: dict[str, Cell]
    blocks: list[SavedChart | Table | Curves | TimeMap]
    listings: dict[str, str]  # collapsed preformatted text, by title
    parent: Cell | None = None  # links to the sweep's page
    notices: list[str] = field(default_factory=list)
    is_live: bool = False  # It fetches itself again.


def format_number(value: float | None, template: str = "{:,}", scale: float = 1) -> Cell:
    """Return a cell that shows `value / scale` and sorts by `value`."""
    if value is None or not math.isfinite(value):
        return Cell(MISSING_TEXT)
    return Cell(template.format(value if scale == 1 else value / scale), value)


def format_cost(value: float | None, scale: float = 1, unit: str = "") -> Cell:
    """Show `value / scale` with one decimal, or with as many as three significant digits need."""
    magnitude = math.floor(math.log10(value / scale)) if value and 0 < value < math.inf else 1
    return format_number(value, f"{{:,.{max(2 - magnitude, 1)}f}}{unit}", scale)


def format_recall(recall: float | None) -> Cell:
    return format_number(recall, "{:.3f}")


def join_names(names: Sequence[str], max_count: int, total_count: int | None = None) -> str:
    """Return the first `max_count` of `names`, and how many more of `total_count` there are."""
    omitted_count = (len(names) if total_count is None else total_count) - max_count
    return ", ".join(names[:max_count]) + f" and {omitted_count:,} more" * (omitted_count > 0)


@functools.cache
def load_template() -> jinja2.Template:
    loader = jinja2.PackageLoader(__package__, ".")
    environment = jinja2.Environment(loader=loader, autoescape=True, trim_blocks=True)
    return environment.get_template("page.html")


def render_page(page: Page) -> bytes:
    time = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    # A directory's name can hold bytes that are not UTF-8.
    return load_template().render(page=page, time=time).encode("utf-8", errors="replace")


def write_page(page: Page, output_directory: Path) -> Path:
    path = output_directory / REPORT_FILE
    write_atomically(path, render_page(page))
    return path
