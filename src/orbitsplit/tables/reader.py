"""Opens a user's CSV file and enforces its size limits."""

import contextlib
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import TextIO

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_column
from orbitsplit.tables.parser import MAX_HEADER_LINE, Converter, Table, TableParser
from orbitsplit.tables.unknown_columns import find_intended_column, report_unused_columns

MAX_ROW_COUNT = 100_000_000
MAX_BYTE_COUNT = 4 * 2**30


def read_table(
    path: Path | str,
    required: Mapping[str, type],
    optional: Mapping[str, type] = {},
    max_row_count: int = MAX_ROW_COUNT,
    converters: Mapping[str, Converter] = {},
    *,
    exact_columns: Collection[str] = (),
    standard_columns: Collection[str] = (),
    format_name: str | None = None,
    is_partial: bool = False,
    has_literal_quotes: bool = False,
) -> Table:
    """Read the named columns, each of type int, float or str, and warn of the others.

    In an optional column, a blank float is NaN and a blank string is "". Any other blank or
    non-finite value raises InputError with the file, line, column and value. So does an unknown
    column that could be an absent optional one, unless that is in `exact_columns`, or the unknown
    one in `standard_columns`. A published format has many columns, so with its `format_name` only
    a misspelling is refused. With `is_partial`, another reader checks the unknown columns.
    A required column's converter is applied to each block of rows, so its text is never held whole.
    With `has_literal_quotes`, a file with tabs need not be quoted as CSV, so no quote joins two
    rows; its required columns must be numbers.
    """
    path = Path(path)

    def read_cells(name: str) -> list[str]:
        with open_text(path, max_row_count) as stream:
            parser = TableParser(path, stream, required, optional, has_literal_quotes)
            return parser.read_first_cells(name)

    with open_text(path, max_row_count) as stream:
        parser = TableParser(path, stream, required, optional, has_literal_quotes)
        if not is_partial:
            names = [
                name
                for name in parser.header
                if name not in parser.types and normalize_column(name) not in standard_columns
            ]
            absent_columns = [n for n in optional if n not in (*parser.header, *exact_columns)]
            for name in names:
                if intended := find_intended_column(
                    name,
                    absent_columns,
                    required,
                    is_spelling_only=format_name is not None,
                    read_cells=read_cells,
                ):
                    raise InputError(
                        f"{path}, line {parser.line_count}: unknown column {name[:80]!r}; did you "
                        f'mean {intended}? To have a column ignored, start its name with "note"'
                    )
            report_unused_columns(format_name or str(path), names)
        return parser.parse_rows(max_row_count, converters)


@contextlib.contextmanager
def open_text(path: Path, max_row_count: int) -> Iterator[TextIO]:
    """Open a UTF-8 file within the size limits. Errors in reading it become InputError."""
    try:
        _check_size(path, max_row_count)
        with path.open(encoding="utf-8-sig") as stream:
            yield stream
    except UnicodeDecodeError:
        raise InputError(
            f'{path}, line {_find_undecodable_line(path)}: not UTF-8; save the file as "CSV UTF-8"'
        ) from None
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def _check_size(path: Path, max_row_count: int) -> None:
    byte_count = path.stat().st_size
    if not path.is_file():
        raise InputError(f"{path}: not a regular file")
    if byte_count > MAX_BYTE_COUNT:
        raise InputError(f"{path}: {byte_count:,} bytes exceed the limit of {MAX_BYTE_COUNT:,}")
    # Counting lines is far faster than parsing them. The parser enforces the exact limit.
    line_count = 0
    with path.open("rb") as stream:
        while byte_count > max_row_count and (block := stream.read(2**20)):
            line_count += int(np.count_nonzero(np.frombuffer(block, np.uint8) == ord("\n")))
            if line_count > max_row_count + MAX_HEADER_LINE:
                raise InputError(f"{path}: exceeds the limit of {max_row_count:,} rows")


def _find_undecodable_line(path: Path) -> int:
    with path.open(encoding="utf-8", errors="replace") as stream:
        return next(number for number, line in enumerate(stream, 1) if "\ufffd" in line)
