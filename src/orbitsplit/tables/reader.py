"""Opens a user's CSV file and enforces its size limits."""

import contextlib
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import TextIO

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.tables.parser import MAX_HEADER_LINE, Converter, Table, TableParser

MAX_ROW_COUNT = 100_000_000
MAX_BYTE_COUNT = 4 * 2**30


def read_table(
    path: Path | str,
    required: Mapping[str, type],
    optional: Mapping[str, type] = {},
    max_row_count: int = MAX_ROW_COUNT,
    synonyms: Mapping[str, str] = {},
    converters: Mapping[str, Converter] = {},
    *,
    exact_columns: Collection[str] = (),
    has_literal_quotes: bool = False,
) -> Table:
    """Read the named columns, each of type int, float or str, and ignore the others.

    In an optional column, a blank float is NaN and a blank string is "". Any other blank or
    non-finite value raises InputError with the file, line, column and value. So does an unknown
    column that resembles an absent optional one, in spelling or by its pattern in `synonyms`.
    A required column's converter is applied to each block of rows, so its text is never held whole.
    A column may resemble one of `exact_columns`. With `has_literal_quotes`, a file with tabs need
    not be quoted as CSV, so no quote joins two rows; its required columns must be numbers.
    """
    path = Path(path)
    with open_text(path, max_row_count) as stream:
        parser = TableParser(
            path, stream, required, optional, synonyms, exact_columns, has_literal_quotes
        )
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
