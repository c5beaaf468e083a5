"""Recognizes the rows of totals and averages that spreadsheets add to a table."""

import math
import re
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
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
    is_parsed: bool = False  # It is data, unless its numbers summarize other rows.
    is_identified: bool = False  # Like data, it has an index, a time or a name beside its label.


def may_hold_summary_row(text: str) -> bool:
    text = text.lower()
    return any(stem in text for stem in _STEMS) and _WORD_IN_TEXT.search(text) is not None


def find_summary_label(cells: Iterable[str]) -> str | None:
    """Return the row's first cell that has a letter, if that cell names a total or an average."""
    for cell in cells:
        if any(map(str.isalpha, cell)):
            return cell.strip() if _LABEL.fullmatch(cell.strip().lower()) else None
    return None


def may_be_name(label: str, is_identified: bool) -> bool:
    """A name may be "Total Ridge", and "Mean" in an identified row. Pivot tables write "Andes Total"."""
    pattern = r"totals? +\w.*|(?!.*totals?$)[\w ]+" if is_identified else r"totals? +\w.*"
    return re.fullmatch(pattern, label.lower()) is not None


def is_subtotal(row: SummaryRow, columns: Mapping[str, NDArray[Any]], row_index: int) -> bool:
    """Return whether the row's numbers are the sums of some rows directly above or below it."""
    for rows in (
        slice(row_index + 1, None),
        slice(row_index - 1, None, -1) if row_index else slice(0),
    ):
        matches = [
            np.isclose(
                np.nancumsum(columns[name][rows]), columns[name][row_index], 0, _get_tolerance(cell)
            )
            for name, cell in row.cells.items()
        ]
        if matches and np.logical_and.reduce(matches).any():
            return True
    return False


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
        total, tolerance = float(values.sum()), _get_tolerance(cell)
        # A row of data can equal the mean, as if all relays have one position.
        expected = (total,) if row.is_identified else (total, total / max(len(values), 1))
        if not any(math.isclose(number, value, abs_tol=tolerance) for value in expected):
            return False
    return True


def _get_tolerance(cell: str) -> float:
    return 0.51 * 10.0 ** -len(cell.replace(",", ".").partition(".")[2])
