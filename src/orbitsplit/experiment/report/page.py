"""The report's HTML page. The template escapes every value."""

import math
from dataclasses import dataclass
from importlib import resources
from pathlib import Path

import jinja2

from orbitsplit.experiment.report.charts import SavedChart
from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import FIGURE_DIRECTORY, REPORT_FILE

MISSING_TEXT = "\N{EN DASH}"


@dataclass(frozen=True)
class Cell:
    text: str
    number: float | None = None  # the sort key
    style: str = ""  # good, bad or warning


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
class Page:
    title: str
    description: str
    facts: dict[str, Cell]
    blocks: list[SavedChart | Table]
    listings: dict[str, str]  # collapsed preformatted text, by title


def format_number(value: float | None, template: str = "{:,}", scale: float = 1) -> Cell:
    """Return a cell that shows `value / scale` and sorts by `value`."""
    if value is None or not math.isfinite(value):
        return Cell(MISSING_TEXT)
    return Cell(template.format(value if scale == 1 else value / scale), value)


def write_page(page: Page, output_directory: Path) -> Path:
    source = resources.files(__package__).joinpath("page.html").read_text(encoding="utf-8")
    template = jinja2.Environment(autoescape=True, trim_blocks=True).from_string(source)
    html = template.render(page=page, figure_directory=FIGURE_DIRECTORY)
    path = output_directory / REPORT_FILE
    # A directory's name can hold bytes that are not UTF-8.
    write_atomically(path, html.encode("utf-8", errors="replace"))
    return path
