"""The style of all figures, and their output as PDF, PNG and CSV."""

import base64
import functools
import gzip
import importlib
import io
import threading
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib
import matplotlib.style
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.backends.backend_agg import FigureCanvasAgg
from matplotlib.figure import Figure
from matplotlib.typing import LineStyleType

from orbitsplit.experiment.analysis.report.parallel import map_in_processes
from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import FIGURE_DIRECTORY, FIGURE_FORMATS
from orbitsplit.records.permissions import create_shared_directory
from orbitsplit.tables.writer import encode_table

WIDTH_INCHES = 7.0  # the text width of a two-column paper
HOUR_S = 3600.0
LEGEND_FONT_SIZE = 7.5
MAX_PLAIN_CSV_BYTE_COUNT = 2**20

# Okabe and Ito's palette, which readers with a colour vision deficiency can tell apart.
COLORS = ("#0072B2", "#E69F00", "#009E73", "#CC79A7", "#56B4E9", "#D55E00", "#8C7A00", "#222222")
BLUE, ORANGE, GREEN, PURPLE, LIGHT_BLUE, RED = COLORS[:6]
GRAY = "#6B7280"
LINE_STYLES: tuple[LineStyleType, ...] = ("-", "--", ":", "-.")

_STYLE: dict[str, Any] = {
    "text.parse_math": False,  # `$` in a user's label is text
    "text.hinting": "no_hinting",  # so that text is as wide in the PNG's layout as in the PDF
    "figure.constrained_layout.w_pad": 0.07,
    "font.size": 8,
    "axes.titlesize": 8.5,
    "axes.titlelocation": "left",
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.linewidth": 0.6,
    "axes.axisbelow": True,
    "axes.formatter.useoffset": False,
    "grid.color": "#E5E7EB",
    "grid.linewidth": 0.5,
    "xtick.major.width": 0.6,
    "ytick.major.width": 0.6,
    "xtick.labelsize": 7.5,
    "ytick.labelsize": 7.5,
    "lines.linewidth": 1.4,
    "legend.frameon": False,
    "legend.fontsize": LEGEND_FONT_SIZE,
    "pdf.fonttype": 42,  # publishers reject Type 3 fonts
    "figure.dpi": 200,
}


@dataclass(frozen=True)
class Chart:
    """A figure and the data that it shows. `name` is the stem of its files."""

    name: str
    title: str
    caption: str
    figure: Figure
    rows: Iterable[Mapping[str, Any]]
    columns: Sequence[str] = ()  # With these, `rows` can be a generator, which a long job's need.


@dataclass(frozen=True)
class SavedChart:
    name: str
    title: str
    caption: str
    files: dict[str, str]  # Base64 by suffix. The page embeds them, so that a copy of it works.


_style_lock = threading.RLock()  # Matplotlib's settings are those of the process.


@contextmanager
def use_report_style() -> Iterator[None]:
    """Replace the user's Matplotlib settings while figures are built and saved."""
    with _style_lock, matplotlib.style.context(["default", _STYLE]), warnings.catch_warnings():
        # The bundled font lacks some scripts; the page and the CSV files still have the text.
        warnings.filterwarnings("ignore", message="Glyph .* missing from")
        yield


def create_figure(height_inches: float) -> Figure:
    figure = Figure(figsize=(WIDTH_INCHES, height_inches), layout="constrained")
    FigureCanvasAgg(figure)
    return figure


def get_color(index: int) -> str:
    return COLORS[index % len(COLORS)]


def shorten_label(text: str, max_length: int = 32) -> str:
    """Return `text` on one line of at most `max_length` characters."""
    line = " ".join(text.split())
    return line if len(line) <= max_length else line[: max_length - 1] + "…"


def save_charts(charts: list[Chart], output_directory: Path) -> list[SavedChart]:
    """Write each chart's three files to `figures/` under `output_directory`."""
    directory = output_directory / FIGURE_DIRECTORY
    create_shared_directory(directory)
    load_pdf_backend()
    return map_in_processes(functools.partial(_save_chart, directory=directory), charts)


def load_pdf_backend() -> None:
    """Call it before forking, or each child imports it."""
    importlib.import_module("matplotlib.backends.backend_pdf")


def _save_chart(chart: Chart, directory: Path) -> SavedChart:
    """The page does not read the files back, since a resume or another report may replace them."""
    png, pdf = _render_figure(chart.figure)
    table = encode_table(chart.rows, chart.columns)
    contents, files = {"png": png, "pdf": pdf, "csv": table}, {}
    for suffix, data in contents.items():
        write_atomically(directory / f"{chart.name}.{suffix}", data)
    for suffix in FIGURE_FORMATS:
        data = contents[suffix]
        is_compressed = suffix == "csv" and len(data) > MAX_PLAIN_CSV_BYTE_COUNT
        embedded = gzip.compress(data, compresslevel=3, mtime=0) if is_compressed else data
        files[suffix + ".gz" * is_compressed] = base64.b64encode(embedded).decode("ascii")
    return SavedChart(chart.name, chart.title, chart.caption, files)


def _render_figure(figure: Figure) -> tuple[bytes, bytes]:
    png, pdf = io.BytesIO(), io.BytesIO()
    # Unlike `savefig`, this draws once. The PDF then reuses the layout.
    FigureCanvasAgg(figure).print_png(png)  # type: ignore[no-untyped-call]
    figure.set_layout_engine(None)
    figure.savefig(pdf, format="pdf", metadata={"CreationDate": None})
    return png.getvalue(), pdf.getvalue()


@functools.cache
def load_renderers() -> None:
    """Render a figure and discard it. Matplotlib and fontTools import much on their first use."""
    with use_report_style():
        figure = create_figure(1.0)
        figure.subplots()
        _render_figure(figure)


def draw_forks(axes: Axes, positions: Mapping[int, float]) -> list[tuple[Artist, str]]:
    """Draw a vertical line at each fork version's position, and return the legend's entries."""
    return [
        (axes.axvline(position, color=PURPLE, linestyle="-."), f"Fork at version {version}")
        for version, position in positions.items()
    ]
