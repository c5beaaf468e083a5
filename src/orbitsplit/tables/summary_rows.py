"""Recognizes the rows of totals and averages that spreadsheets add to a table."""

import math
import re
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from numpy.typing import NDArray

_STEMS = ("tot", "sum", "gesamt", "average", "mean")
_WORD = r"(?:(?:sub-?)?totals?|totale|totaal|sum|summe|suma|gesamt(?:summe|ergebnis)?|average|mean)"
# "Total", "Grand total:", "Europe Total", "Total (3)" and "Total stations", but not "total 3.wav".
_LABEL = re.compile(rf"{_WORD}\s*(?::|\(.*\))?|[^.]* totals?:?|totals? [^.]*")
_WORD_IN_TEXT = re.compile(rf"\b{_WORD}\b")


class SummaryRow(NamedTuple):
    line_number: int
    label: str
    cells: dict[str, str]  # of the numeric columns that are read, if they are not blank


def may_hold_summary_row(text: str) -> bool:
    text = text.lower()
    return any(stem in text for stem in _STEMS) and _WORD_IN_TEXT.search(text) is not None


def find_summary_label(cells: Iterable[str]) -> str | None:
    """Return the row's first cell that has a letter, if that cell names a total or an average."""
    for cell in cells:
        if any(map(str.isalpha, cell)):
            return cell.strip() if _LABEL.fullmatch(cell.strip().lower()) else None
    return None


def is_summary_of(row: SummaryRow, columns: Mapping[str, NDArray[Any]]) -> bool:
    """Return whether each of the row's numbers is its column's sum or mean, as rounded."""
    for name, cell in row.cells.items():
        if cell == row.label:
            continue
        cell = cell.replace(",", ".").replace("\N{MINUS SIGN}", "-")
        values = columns[name][columns[name] == columns[name]]  # A blank cell is NaN.
        try:
            number = float(cell)
        except ValueError:
            return False
        total, tolerance = float(values.sum()), 0.51 * 10.0 ** -len(cell.partition(".")[2])
        expected = (total, total / max(len(values), 1))
        if not any(math.isclose(number, value, abs_tol=tolerance) for value in expected):
            return False
    return True
