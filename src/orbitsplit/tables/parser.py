"""Parses a CSV stream into typed columns.

A file is read in blocks of lines. NumPy's C parser converts a regular block. A block that it
rejects is converted cell by cell, which accepts irregular rows and locates errors.
"""

import contextlib
import csv
import io
import math
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TextIO

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_column
from orbitsplit.tables.quoting import escape_literal_quotes, holds_rows
from orbitsplit.tables.reader_rules import get_reader_rules
from orbitsplit.tables.summary_rows import (
    SummaryRow,
    find_summary_label,
    is_subtotal,
    is_summary_of,
    may_be_name,
    may_hold_summary_row,
)

MAX_HEADER_LINE = 100
MAX_TEXT_LENGTH = 1024
MAX_SUMMARY_ROW_COUNT = 10
MAX_COLUMN_BYTE_COUNT = 8 * 2**30
BLOCK_CHARACTER_COUNT = 2**18

_DTYPES: dict[type, Any] = {int: np.int64, float: np.float64, str: object}
_MISSING_NUMBERS = frozenset({"", "na", "n/a", "#n/a", "nan", "null"})
_NUMBER = re.compile(r"[+-]?(\d+[.,]?\d*|[.,]\d+)([eE][+-]?\d+)?")
_GROUPED_NUMBER = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}")

Converter = Callable[[NDArray[Any]], NDArray[Any]]
_Columns = dict[str, NDArray[Any]]
_Block = tuple[_Columns, NDArray[np.uint32]]  # Columns and line numbers.


@dataclass(frozen=True)
class Table:
    """The columns of a CSV file as int64, float64 or string arrays."""

    path: Path
    columns: _Columns
    line_numbers: NDArray[np.uint32]
    header: tuple[str, ...] = ()  # It also names the columns that were not read.

    def __getitem__(self, column: str) -> NDArray[Any]:
        return self.columns[column]

    def __contains__(self, column: str) -> bool:
        return column in self.columns

    @property
    def row_count(self) -> int:
        return len(self.line_numbers)

    def get_line(self, row_index: int) -> int:
        """Return the row's line number in the file, counted from 1."""
        return int(self.line_numbers[row_index])


class TableParser:
    """The state of reading one file: its header, position and decimal separator."""

    def __init__(
        self,
        path: Path,
        stream: TextIO,
        required: Mapping[str, type],
        optional: Mapping[str, type],
        has_literal_quotes: bool,
    ) -> None:
        self.path = path
        self.stream = stream
        self.required = required
        self.line_count = 0
        self.has_spaced_header = False
        self.delimiter, self.header = self._find_header([*required, *optional])
        self.types = {
            name: kind for name, kind in {**required, **optional}.items() if name in self.header
        }
        for name in self.types:
            if self.header.count(name) > 1:
                raise self._create_error(self.line_count, f"column {name} is repeated")
        self.has_literal_quotes = has_literal_quotes and self.delimiter == "\t"
        self.dtype = np.dtype(
            [
                (name, _DTYPES[self.types[name]]) if name in self.types else (f"#{index}", "U1")
                for index, name in enumerate(self.header)
            ]
        )
        self.integer_dtype = np.dtype(
            [
                (name, np.int64 if self.types.get(name) is float else self.dtype[name])
                for name in self.dtype.names or ()
            ]
        )
        self.decimal_separator: str | None = None
        self.is_separator_certain = False
        self.first_decimal_cell = (0, "", "")
        self.summary_rows: list[SummaryRow] = []

    def _create_error(self, line_number: int, cause: str) -> InputError:
        return InputError(f"{self.path}, line {line_number}: {cause}")

    def _find_header(self, columns: list[str]) -> tuple[str, list[str]]:
        """Return the delimiter and names of the first line that has all required columns."""
        column_by_key = {normalize_column(column): column for column in columns}
        closest: tuple[list[str], int, str] | None = None
        while self.line_count < MAX_HEADER_LINE and (line := self.stream.readline(2**16)):
            self.line_count += 1
            for delimiter in ",;\t|":
                cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
                names = [column_by_key.get(normalize_column(cell), cell.strip()) for cell in cells]
                missing = [name for name in self.required if name not in names]
                if not missing:
                    self.has_spaced_header = f"{delimiter} " in line
                    return delimiter, names
                if any(names) and (closest is None or len(missing) < len(closest[0])):
                    closest = (missing, self.line_count, line.strip())
        expected = f"expected a header with the columns {', '.join(self.required)}"
        if closest is None:
            raise InputError(f"{self.path}: the file is empty; {expected}")
        missing, line_number, line = closest
        raise self._create_error(
            line_number, f"{line[:200]!r} has no column {', '.join(missing)}; {expected}"
        )

    def read_first_cells(self, name: str) -> list[str]:
        """Consume the blocks up to the first that fills the column `name`, and return its cells."""
        index, column = self.header.index(name), list[str]()
        for text in self._read_blocks():
            column = [cells[index].strip() for _, cells in self._split_rows(io.StringIO(text))]
            if any(column):
                break
        return column

    def parse_rows(self, max_row_count: int, converters: Mapping[str, Converter] = {}) -> Table:
        blocks: list[_Block] = []

        def append_block(columns: _Columns, line_numbers: NDArray[np.uint32]) -> None:
            converted = {name: convert(columns[name]) for name, convert in converters.items()}
            blocks.append((columns | converted, line_numbers))

        append_block(*self._parse_irregular_block(""))
        row_count = 0
        for text in self._read_blocks():
            append_block(*(self._parse_regular_block(text) or self._parse_irregular_block(text)))
            self.line_count += text.count("\n")
            row_count += len(blocks[-1][1])
            if row_count > max_row_count:
                raise InputError(f"{self.path}: exceeds the limit of {max_row_count:,} rows")
        if self.decimal_separator and not self.is_separator_certain:
            line_number, name, cell = self.first_decimal_cell
            raise self._create_error(
                line_number,
                f"{name} = {cell!r} is ambiguous; remove {self.decimal_separator!r} if it groups "
                f"thousands, or write {cell}0 if it is the decimal separator",
            )
        table = Table(
            self.path,
            {
                name: self._join_column(name, [columns.pop(name) for columns, _ in blocks])
                for name in self.types
            },
            np.concatenate([line_numbers for _, line_numbers in blocks]),
            tuple(self.header),
        )
        return self._remove_summary_rows(table)

    def _remove_summary_rows(self, table: Table) -> Table:
        """A summary must follow the data, and have its sums or means. Any other is refused."""
        if not self.summary_rows:
            return table
        parsed_rows = [row for row in self.summary_rows if row.is_parsed]
        is_certain = ~np.isin(table.line_numbers, [row.line_number for row in parsed_rows])
        last_line = table.line_numbers[is_certain].max(initial=0)
        # The last rows that are summaries of all before them. Other parsed rows are data.
        for row in parsed_rows[-MAX_SUMMARY_ROW_COUNT:]:
            count = int(np.searchsorted(table.line_numbers, row.line_number))
            columns = {name: values[:count] for name, values in table.columns.items()}
            min_count = 2 if row.is_identified else 1
            is_last = row.line_number > last_line and count >= min_count
            if is_last and row.cells and is_summary_of(row, columns):
                table = replace(table, columns=columns, line_numbers=table.line_numbers[:count])
                break
        last_line = table.get_line(-1) if table.row_count else math.inf
        for row in self.summary_rows:
            if row.is_parsed and row.line_number <= last_line:
                count = int(np.searchsorted(table.line_numbers, row.line_number))
                is_valid = row.is_identified or not is_subtotal(row, table.columns, count)
            else:
                is_valid = row.line_number > last_line and is_summary_of(row, table.columns)
            if not is_valid:
                raise self._create_error(
                    row.line_number,
                    f"{row.label[:80]!r} marks a summary row, but the row does not summarize the "
                    "whole table; remove it, or rename it if it is data",
                )
        return table

    def _join_column(self, name: str, parts: list[NDArray[Any]]) -> NDArray[Any]:
        # In a string array, every item is as wide as the longest.
        byte_count = max(part.itemsize for part in parts) * sum(map(len, parts))
        if byte_count > MAX_COLUMN_BYTE_COUNT:
            raise InputError(
                f"{self.path}: column {name} needs {byte_count:,} bytes, above the limit of "
                f"{MAX_COLUMN_BYTE_COUNT:,}; shorten its longest value"
            )
        return np.concatenate(parts)

    def _read_blocks(self) -> Iterator[str]:
        """Yield whole lines, without splitting a quoted cell of up to 100 lines."""
        while text := self.stream.read(BLOCK_CHARACTER_COUNT):
            text += self.stream.readline()
            for _ in range(100):
                if text.count('"') % 2 == 0:
                    break
                text += self.stream.readline()
            yield text if text.endswith("\n") else text + "\n"

    def _parse_regular_block(self, text: str) -> _Block | None:
        """Return None unless every non-empty line is a complete, valid row."""
        kinds = self.types.values()
        has_point = self.decimal_separator == "." and self.is_separator_certain
        if text.isspace() or (self.has_literal_quotes and '"' in text):
            return None
        if may_hold_summary_row(text):
            return None
        # Until "." is known to be the decimal separator, it may occur only in other columns.
        dtype = self.integer_dtype if "." in text and not has_point else self.dtype
        has_comma = self.decimal_separator == "," and self.is_separator_certain
        if has_comma and self.delimiter != "," and str not in kinds:
            text = text.replace(",", ".")
        lines = text.split("\n")
        line_indices = np.flatnonzero(np.fromiter(map(bool, lines), bool, len(lines)))
        try:
            rows = np.loadtxt(
                lines, dtype, comments=None, delimiter=self.delimiter, quotechar='"', ndmin=1
            )
        except ValueError:
            return None
        if len(rows) != len(line_indices):
            return None
        columns: _Columns = {}
        for name, kind in self.types.items():
            if kind is str:
                length = max(map(len, rows[name].tolist()))
                if length > MAX_TEXT_LENGTH:
                    return None
                columns[name] = np.strings.strip(rows[name].astype(f"U{length}"))
                is_valid = (columns[name] != "") & ~np.strings.startswith(columns[name], '"')
            else:
                columns[name] = rows[name].astype(_DTYPES[kind])
                is_valid = np.isfinite(columns[name])
            if not is_valid.all():
                return None
        return columns, (line_indices + self.line_count + 1).astype(np.uint32)

    def _parse_irregular_block(self, text: str) -> _Block:
        indices = {name: self.header.index(name) for name in self.types}
        values: dict[str, list[object]] = {name: [] for name in self.types}
        line_numbers = []
        has_summary_word = get_reader_rules().format_version >= 5 and may_hold_summary_row(text)
        for line_number, cells in self._split_rows(io.StringIO(text)):
            if has_summary_word and (label := find_summary_label(cells)):
                numbers = {
                    name: cell
                    for name, index in indices.items()
                    if self.types[name] is not str and (cell := cells[index].strip())
                }
                row = self._classify_row(SummaryRow(line_number, label, numbers), cells)
                self.summary_rows.append(row)
                if not row.is_parsed:
                    continue
            line_numbers.append(line_number)
            for name, index in indices.items():
                values[name].append(self._parse_cell(line_number, name, cells[index].strip()))
        columns: _Columns = {
            name: np.array(values[name], dtype=kind) for name, kind in self.types.items()
        }
        return columns, np.array(line_numbers, dtype=np.uint32)

    def _classify_row(self, row: SummaryRow, cells: list[str]) -> SummaryRow:
        """A complete row may be data if its key column identifies it, or its label may be a name.

        The key column is the first required one. A summary can have a region too, such as "all".
        """
        if get_reader_rules().format_version < 6:
            return row
        cells = [cell.strip() for cell in cells]
        label_index = cells.index(row.label)
        is_identified = label_index != self.header.index(next(iter(self.required)))
        is_note = is_identified and self.header[label_index] not in self.types
        if is_note or may_be_name(row.label, is_identified):
            with contextlib.suppress(InputError):
                for name in self.types:
                    self._parse_cell(row.line_number, name, cells[self.header.index(name)])
                return row._replace(is_parsed=True, is_identified=is_identified)
        return row

    def _split_rows(self, lines: Iterable[str]) -> Iterator[tuple[int, list[str]]]:
        """Yield the line number and cells of each non-empty row, padded to the header's length."""
        if self.has_literal_quotes:
            lines = escape_literal_quotes(lines, len(self.header), self._is_row)
        lines = list(lines)
        reader = csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True, strict=True)
        column_count = len(self.header)
        line_number = self.line_count + 1
        try:
            for cells in reader:
                if "".join(cells[column_count:]).strip():
                    raise self._create_error(
                        line_number,
                        f"{len(cells)} cells, but the header has {column_count}; "
                        f"quote any value that contains {self.delimiter!r}",
                    )
                first_line = lines[line_number - self.line_count - 1]
                is_spaced = self.has_spaced_header or f'{self.delimiter} "' in first_line
                if any(
                    holds_rows(cell, index, self.delimiter, column_count, is_spaced)
                    for index, cell in enumerate(cells)
                ):
                    raise self._create_error(
                        line_number,
                        "a quoted cell holds later rows; remove its unpaired quotes, or its line breaks",
                    )
                if "".join(cells).strip():
                    yield line_number, cells + [""] * (column_count - len(cells))
                line_number = self.line_count + reader.line_num + 1
        except csv.Error as error:
            raise self._create_error(line_number, f"invalid quoting: {error}") from None

    def _is_row(self, line: str) -> bool:
        cells = dict(zip(self.header, line.split(self.delimiter), strict=False))
        return all(_NUMBER.fullmatch(cells.get(name, "").strip(' \n"')) for name in self.required)

    def _parse_cell(self, line_number: int, name: str, cell: str) -> object:
        kind = self.types[name]
        if kind is float and name not in self.required and cell.lower() in _MISSING_NUMBERS:
            return math.nan
        if not cell and (kind is int or name in self.required):
            raise self._create_error(line_number, f"{name} is blank")
        if len(cell) > MAX_TEXT_LENGTH:
            raise self._create_error(
                line_number, f"{name} exceeds the limit of {MAX_TEXT_LENGTH:,} characters"
            )
        if kind is str:
            return cell
        cell = cell.replace("\N{MINUS SIGN}", "-")
        number = float(cell.replace(",", ".")) if _NUMBER.fullmatch(cell) else math.nan
        if kind is int:
            # "1.000" may be 1 or 1000, and a float64 holds integers exactly only below 2**53.
            if number.is_integer() and abs(number) < 2**53 and not _GROUPED_NUMBER.fullmatch(cell):
                return int(number)
        elif math.isfinite(number):
            self._check_decimal_separator(line_number, name, cell)
            return number
        expected = "an integer" if kind is int else "a finite number"
        hint = " without units or thousands separators" if cell[:1].isdigit() else ""
        raise self._create_error(line_number, f"{name} = {cell[:80]!r}: expected {expected}{hint}")

    def _check_decimal_separator(self, line_number: int, name: str, cell: str) -> None:
        """Require one decimal separator per file, and track whether it could group thousands."""
        separator = "." if "." in cell else "," if "," in cell else None
        if separator is None:
            return
        if self.decimal_separator is None:
            self.decimal_separator = separator
            self.first_decimal_cell = (line_number, name, cell)
        elif separator != self.decimal_separator:
            first_line, _, first_cell = self.first_decimal_cell
            raise self._create_error(
                line_number,
                f"{name} = {cell!r} and {first_cell!r} on line {first_line} use different "
                "separators; use one decimal separator and no thousands separators",
            )
        is_conventional = (separator == ",") == (self.delimiter == ";")
        if is_conventional or not _GROUPED_NUMBER.fullmatch(cell):
            self.is_separator_certain = True
