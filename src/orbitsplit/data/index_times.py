"""Finds the segments' times in an index that lacks `start_s` and `end_s`, so that none is ignored."""

import itertools
import re
from collections.abc import Hashable, Sequence

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.tables.cells import are_dates
from orbitsplit.tables.names import is_ignored_column, normalize_column
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import read_table
from orbitsplit.tables.unknown_columns import find_intended_column, report_unused_columns

_TIME_UNIT = "(time)?(s|secs?|seconds|ms|samples?)?$"
_SUBJECT = "(t|time|segment|clip|call|event|selection|annotation|label|window|file)?"
_START = re.compile(f"{_SUBJECT}(start|begin|onset|offset|from){_TIME_UNIT}")
# Alone, one of these is as likely a temperature or a position.
_LOWER = re.compile(f"({_SUBJECT}([tx]min|mint|mintime)|(t|time)(0|1|min)){_TIME_UNIT}")
_UPPER = re.compile(f"({_SUBJECT}([tx]max|maxt|maxtime)|(t|time)(1|2|max)){_TIME_UNIT}")
_POSITION = re.compile(
    f"{_SUBJECT}(secs?|seconds)$|(peak|cent(er|re)|mid)(time)?(s|secs?|seconds|ms)$"
    f"|(t|time|timestamp|position)(s|secs?|seconds|ms)$"
)
# With one value for each file, one of these is as likely a time of day or a count.
_POSSIBLE_POSITION = re.compile(
    "time|second|minute|position|window|segment|chunk|frame|^(t|s|secs?|ms|min|at|clip|sample)$"
)
_BIRDCLEF_WINDOW_S = 5
_CELL = re.compile(r"(?:0 days?,? )?(.*?)(?:(ms|min|s)(?:ec|econd|ute)?s?)?$", re.DOTALL)
_UNITS_S = {"ms": 0.001, "min": 60}


def read_unnamed_segments(table: Table) -> list[tuple[float, float] | None]:
    """Return BirdCLEF's windows, which end at `seconds`, or else None for each whole file."""
    columns = _read_times(table)
    for name, ends_s in columns.items():
        numbers = ends_s / _BIRDCLEF_WINDOW_S
        if (
            normalize_column(name) == "seconds"
            and np.all((numbers >= 1) & (numbers <= 1e8) & (numbers == np.round(numbers)))
            and np.gcd.reduce(numbers.astype(np.int64)) == 1
            and _divides_rows(table["file"].tolist(), ends_s)
            and not any(_START.match(normalize_column(other)) for other in columns)
        ):
            return [(end_s - _BIRDCLEF_WINDOW_S, end_s) for end_s in ends_s.tolist()]
    _check_unnamed_times(table, columns)
    report_unused_columns(str(table.path), (n for n in columns if normalize_column(n) == "seconds"))
    return [None] * table.row_count


def _check_unnamed_times(table: Table, columns: dict[str, NDArray[np.float64]]) -> None:
    """Raise `InputError` if `columns` of the index `table` hold times within its files.

    They do if their names say so, or if only they tell apart the rows of one file and species.
    """
    keys = {name: normalize_column(name) for name in columns}
    names = [name for name, key in keys.items() if _START.match(key) or _POSITION.match(key)][:1]
    labels = list(zip(table["file"].tolist(), table["species"].tolist(), strict=True))
    for first, second in itertools.permutations(columns, 2):
        starts, ends = columns[first], columns[second]
        if names or np.any(starts > ends) or not np.any(starts < ends):
            continue
        if (_LOWER.match(normalize_column(first)) and _UPPER.match(normalize_column(second))) or (
            _divides_rows(labels, starts) and _divides_rows(labels, ends)
        ):
            names = [first, second]
    names = names or [
        name
        for name, key in keys.items()
        if _POSSIBLE_POSITION.search(key) and _divides_rows(table["file"].tolist(), columns[name])
    ]
    if names:
        raise InputError(
            f"{table.path}: {' and '.join(repr(name[:80]) for name in names)} may give a segment's "
            'times; did you mean start_s and end_s? To have a column ignored, start its name with "note"'
        )


def _read_times(table: Table) -> dict[str, NDArray[np.float64]]:
    """Return the unread columns that could hold times. Any other cell of theirs is NaN."""
    columns = {}
    for name in table.header:
        if name not in table and normalize_column(name) and not is_ignored_column(name):
            try:
                column = read_table(table.path, {"file": str}, {name: str}, is_partial=True)[name]
            except InputError:  # such as a repeated column, or a long text
                continue
            cells = column.tolist()
            if find_intended_column(name, ("start_s", "end_s")) and are_dates(cells):
                _check_dates(table, name, cells)
            values = np.array(list(map(_parse_time, cells)))
            if np.any(values >= 0) and not np.any(values < 0) and not are_dates(cells):
                columns[name] = values
    return columns


def _check_dates(table: Table, name: str, cells: list[str]) -> None:
    """A start with a date is that of the whole file, unless it differs between the file's rows."""
    pairs = {pair for pair in zip(table["file"].tolist(), cells, strict=True) if pair[1]}
    if len(pairs) > len({file for file, _ in pairs}):
        raise InputError(
            f"{table.path}: {name[:80]!r} differs between the rows of one file, so it may give a "
            "segment's times; did you mean start_s and end_s, in seconds? To have a column "
            'ignored, start its name with "note"'
        )


def _parse_time(cell: str) -> float:
    """Return the seconds of `2.5`, `2,5 s`, `2500ms` or `0 days 00:00:02.5`, or else NaN."""
    number, unit = _CELL.findall(cell.lower())[0]
    try:
        parts = map(float, reversed(number.replace(",", ".").split(":", 2)))
        count = sum(part * 60**index for index, part in enumerate(parts))
        return float(count * _UNITS_S.get(unit, 1))
    except ValueError:
        return np.nan


def _divides_rows(labels: Sequence[Hashable], values: NDArray[np.float64]) -> bool:
    """Return whether two rows with equal `labels` have different `values`."""
    pairs = set(itertools.compress(zip(labels, values.tolist(), strict=True), ~np.isnan(values)))
    return len(pairs) > len({label for label, _ in pairs})
