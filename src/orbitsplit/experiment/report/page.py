"""The report's HTML page. The template escapes every value."""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from importlib import resources
from pathlib import Path

import jinja2

from orbitsplit.experiment.report.charts import SavedChart
from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import REPORT_FILE

MISSING_TEXT = "\N{EN DASH}"


@dataclass(frozen=True)
class Cell:
    text: str
    number: float | None = None  # the sort key
    style: str = ""  # good, bad, warning or strong
    link: str = ""  # relative to the page
    rank: int | None = None  # the sort key of a text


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
class Curves:
    """Scores from 0 to 1 against hours, which the template draws as SVG."""

    name: str
    title: str
    hours: list[float]  # The last is positive.
    series: dict[str, list[float]]

    def format_points(self, values: list[float], width: int, height: int) -> str:
        return " ".join(
            f"{width * hour / self.hours[-1]:.1f},{height * (1 - value):.1f}"
            for hour, value in zip(self.hours, values, strict=True)
        )


@dataclass(frozen=True)
class Page:
    title: str
    description: str
    facts: dict[str, Cell]
    blocks: list[SavedChart | Table | Curves]
    listings: dict[str, str]  # collapsed preformatted text, by title
    parent: Cell | None = None  # links to the sweep's page
    notices: list[str] = field(default_factory=list)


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
    source = resources.files(__package__).joinpath("page.html").read_text(encoding="utf-8")
    return jinja2.Environment(autoescape=True, trim_blocks=True).from_string(source)


def write_page(page: Page, output_directory: Path) -> Path:
    html = load_template().render(page=page)
    path = output_directory / REPORT_FILE
    # A directory's name can hold bytes that are not UTF-8.
    write_atomically(path, html.encode("utf-8", errors="replace"))
    return path
