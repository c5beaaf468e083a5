"""Tells from its cells whether an unknown column could hold a quantity."""

import re
from collections.abc import Sequence

# A spreadsheet or pandas writes a duration as a time on 1899-12-31, 1900-01-01, 1904-01-01 or
# 1970-01-01.
_YEAR = r"(19[1-9]\d|20\d\d)"
_EPOCH = re.compile(r"\b(1970[-/.]?0?1[-/.]?0?1(?!\d)|(0?1[-/. ]|Jan +)(0?1|Jan)\b.*1970)")
_DATE = re.compile(
    rf"\b{_YEAR}([-/.]\d+[-/.]\d|\d{{4}}[T_ ]\d|年)|\b\d\d?/\d\d?/(\d\d|{_YEAR})\b"
    rf"|(\d[-.]\d+[-.]|[^\W\d]{{3}}[,.]?[ -]|[^\W\d]{{3}} \d\d?, ){_YEAR}\b"
    r"|^20[0-3]\d(0[1-9]|1[0-2])[0-3]\d(\d{4}|\d{6})?$"
    rf"|\b\d\d?-[^\W\d]{{3}}-\d\d\b|\b\d\d?\.\d\d?\.\d\d,? \d\d?:|[^\W\d] +\d\d? [\d:]{{8}} {_YEAR}$"
)
_NUMBER = re.compile(r"\d+([.,]\d+)?")
_MAX_PERCENTAGE = 100


def are_dates(cells: Sequence[str]) -> bool:
    """Return whether there is a date in each cell with a digit, and in at least one."""
    numeric_cells = list(filter(_NUMBER.search, cells))
    return bool(numeric_cells) and all(
        _DATE.search(cell) and not _EPOCH.search(cell) for cell in numeric_cells
    )


def are_words(cells: Sequence[str]) -> bool:
    return any(cells) and not any(map(_NUMBER.search, cells))


def may_be_fractions(cells: Sequence[str]) -> bool:
    """A percentage counts too."""
    matches = filter(None, map(_NUMBER.search, cells))
    return all(float(match[0].replace(",", ".")) <= _MAX_PERCENTAGE for match in matches)
