"""Tells the quotes of CSV from those that a user has typed, such as ditto marks."""

import re
from collections.abc import Callable, Iterable, Iterator

_QUOTED_CELL = r' *"(?:[^"]|"")*" *'
_CELL_WITH_TABS = re.compile(rf"(?:^|\t)({_QUOTED_CELL}(?=\t|\Z)|[^\t]*)")


def escape_literal_quotes(
    lines: Iterable[str], column_count: int, is_row: Callable[[str], bool]
) -> Iterator[str]:
    """Yield the tab-separated `lines` as valid CSV. A line for which `is_row` holds starts a row.

    A cell that a spreadsheet has quoted keeps its meaning.
    """
    rows: list[str] = []
    for line in lines:
        if rows and rows[-1].count('"') % 2 and not is_row(line):
            rows[-1] += line
        else:
            rows.append(line)
    for row in rows:
        text = row.removesuffix("\n")
        cells = text.split("\t")
        if len(cells) > column_count:
            cells = _CELL_WITH_TABS.findall(text)
        for line in "\t".join(map(_escape_cell, cells)).split("\n"):
            yield f"{line}\n"


def _escape_cell(cell: str) -> str:
    if re.fullmatch(_QUOTED_CELL, cell):
        return cell.strip(" ")
    return "\n".join('"' + line.replace('"', '""') + '"' for line in cell.split("\n"))


def holds_rows(cell: str, index: int, delimiter: str, column_count: int, is_spaced: bool) -> bool:
    """Return whether `cell`, at `index` in its row, is what two quotes in two rows enclose.

    Prose has a space after each comma. So do rows if `is_spaced`, as their header or opening quote is.
    """
    if "\n" not in cell or column_count < 2:
        return False
    first_line, *lines, last_line = cell.split("\n")
    is_ditto = not first_line.strip() or last_line.rstrip(" ").endswith(delimiter)
    is_prose = not is_spaced and cell.count(delimiter) == cell.count(f"{delimiter} ")
    if last_line.count(delimiter) < index or (is_prose and not is_ditto):
        return False
    rows = [last_line + first_line, *filter(str.strip, lines)]
    return all(row.count(delimiter) >= column_count - 1 for row in rows)
