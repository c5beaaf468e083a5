"""Reads Raven selection tables and Audacity label files."""

import itertools
import re
from dataclasses import dataclass
from pathlib import Path, PureWindowsPath
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column
from orbitsplit.tables.names import normalize_column
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import open_text, read_table

MAX_TIME_S = 1e9
MAX_ROW_COUNT = 5_000_000
LABEL_COLUMNS = ("Species", "Common Name", "Species Code", "Annotation", "Label", "Class")
OFFSET_TOLERANCE_S = 0.01  # Raven rounds the offset.

_SUFFIXES = (".txt", ".tsv", ".csv")
_HEAD_BYTE_COUNT = 2**16
_DITTO_MARKS = "\"'\u201c\u201d\u201e\u3003"
_BEGIN, _END, _OFFSET = "Begin Time (s)", "End Time (s)", "File Offset (s)"
_FILE_COLUMNS = ("Begin Path", "Begin File")
_END_FILE_COLUMNS = ("End Path", "End File")
_TIME = r"\s*(\d+[.,]?\d*(?:[eE][-+]?\d+)?|[.,]\d+)\s*"
_LABEL_LINE = re.compile(rf"{_TIME}\t{_TIME}(?:\t(.*))?")
# Audacity accepts only tabs, so the reader refuses these lines with that reason.
_RESAVED_LABEL_LINE = re.compile(rf"{_TIME}([;,]){_TIME}\2\s*[A-Za-z].*")

Format = Literal["raven", "audacity"]


@dataclass(frozen=True)
class Annotation:
    """`file` is the recording as a Raven table names it. `label` may be empty.

    The times count from the start of `file`, although it may end in the next one, `end_file`.
    """

    start_s: float
    end_s: float
    label: str
    file: str | None = None
    end_file: str | None = None
    is_end_file_inferred: bool = False
    skip_reason: str = ""


def detect_format(path: Path) -> Format | None:
    """Return the annotation format that the start of the file has, if any."""
    if path.suffix.lower() not in _SUFFIXES or not path.is_file():
        return None
    try:
        with path.open("rb") as stream:
            head = stream.read(_HEAD_BYTE_COUNT)
    except OSError:  # It is then reported like any other file that cannot be read.
        return None
    # Only ASCII characters matter here. The reader reports an encoding other than UTF-8.
    lines = head.decode("ascii", "ignore").replace("\0", "").replace('"', "").splitlines()
    headers = [
        normalize_column(line)
        for index, line in enumerate(lines)
        if "begintime" in normalize_column(line) and _is_header(line, lines[index + 1 :])
    ]
    if any(
        key.startswith("selection") or "beginfile" in key or "beginpath" in key for key in headers
    ):
        return "raven"
    if path.suffix.lower() == ".csv":
        return None
    if headers:
        return "raven"
    is_blank = not "".join(lines).strip()
    has_label = any(_LABEL_LINE.fullmatch(s) or _RESAVED_LABEL_LINE.fullmatch(s) for s in lines)
    return "audacity" if is_blank or has_label else None


def _is_header(line: str, later_lines: list[str]) -> bool:
    """A README can name the columns too, but no row with a time or a number follows."""
    delimiter = max("\t;,|", key=line.count)
    keys = list(map(normalize_column, line.split(delimiter)))
    indices = [index for index, key in enumerate(keys) if key.startswith("begintime")]
    rows = [row.split(delimiter) for row in later_lines if row.strip(f" {delimiter}")]
    if len(keys) < 2 or not indices:
        return False
    return not rows or any(
        len(row) > indices[0]
        and (row[0].strip().isdigit() or row[indices[0]].strip()[:1].isdigit())
        for row in rows
    )


def read_audacity_labels(path: Path) -> list[Annotation]:
    """Read lines of start, end and text. A line that starts with a backslash has frequencies."""
    annotations = []
    with open_text(path, MAX_ROW_COUNT) as stream:
        for line_number, line in enumerate(stream, 1):
            line = "\t".join(cell.strip().strip('"\0') for cell in line.split("\t"))
            if not line.strip() or line.startswith("\\"):
                continue
            if not (match := _LABEL_LINE.fullmatch(line)):
                raise InputError(
                    f"{path}, line {line_number}: {line[:200]!r} is not an Audacity label; "
                    "expected the start and the end in seconds, then the text, separated by tabs"
                )
            start_s, end_s = (float(time.replace(",", ".")) for time in match.groups()[:2])
            if not start_s <= end_s <= MAX_TIME_S:
                raise InputError(
                    f"{path}, line {line_number}: the end {end_s:g} must be from the start "
                    f"{start_s:g} to {MAX_TIME_S:g}"
                )
            annotations.append(Annotation(start_s, end_s, (match[3] or "").split("\t")[0]))
    return annotations


def read_raven_table(path: Path, label_column: str | None) -> list[Annotation]:
    """Read each selection once, although it has a row in every view and channel."""
    label_columns = LABEL_COLUMNS if label_column is None else (label_column,)
    text_columns = (*_FILE_COLUMNS, *_END_FILE_COLUMNS, *label_columns)
    table = read_table(
        path,
        {_BEGIN: float, _END: float},
        {_OFFSET: float, **dict.fromkeys(text_columns, str)},
        MAX_ROW_COUNT,
        exact_columns=(*_END_FILE_COLUMNS, *label_columns[1:]),
        format_name="Raven tables",
        has_literal_quotes=True,
    )
    if table.row_count == 0:
        return []
    if not any(column in table for column in label_columns):
        raise InputError(
            f"{path}: no column {' or '.join(map(repr, label_columns))}; "
            "name the column of the species with --label-column"
        )
    starts_s, ends_s = table[_BEGIN], table[_END]
    check_column(table, _BEGIN, starts_s >= 0, "must be 0 or more")
    is_valid = (ends_s >= starts_s) & (ends_s <= MAX_TIME_S)
    check_column(table, _END, is_valid, f"must be from {_BEGIN} to {MAX_TIME_S:g}")
    files: list[str | None] = [None] * table.row_count
    if file_column := _find_filled_column(table, _FILE_COLUMNS):
        check_column(table, file_column, table[file_column] != "", "is blank")
        files = table[file_column].tolist()
    if _OFFSET in table and not np.isnan(table[_OFFSET]).all():
        offsets_s = table[_OFFSET]
        is_valid = (offsets_s >= 0) & (offsets_s <= MAX_TIME_S)
        check_column(table, _OFFSET, is_valid, f"must be from 0 to {MAX_TIME_S:g}")
        is_shifted = np.abs(offsets_s - starts_s) > OFFSET_TOLERANCE_S
        if not file_column:
            check_column(table, _OFFSET, ~is_shifted, f"differs from {_BEGIN}; add Begin File")
        ends_s = np.where(is_shifted, np.round(ends_s - starts_s + offsets_s, 9), ends_s)
        starts_s = np.where(is_shifted, offsets_s, starts_s)
    elif len(set(files)) > 1:
        raise InputError(
            f"{path}: the table spans several recordings, so {_BEGIN} counts from the first; "
            f"add the measurement {_OFFSET} in Raven"
        )
    column = _find_filled_column(table, label_columns)
    labels = table[column].tolist() if column else [""] * table.row_count
    labels = [label if label.strip(_DITTO_MARKS) else "" for label in labels]
    if column := _find_filled_column(table, _END_FILE_COLUMNS):
        end_files = list(map(_qualify_end_file, files, table[column].tolist()))
    else:
        end_files = _infer_end_files(table, files, table[_BEGIN] - starts_s)
    is_inferred = [bool(file and not column) for file in end_files]
    fields = (starts_s.tolist(), ends_s.tolist(), labels, files, end_files, is_inferred)
    return list(dict.fromkeys(map(Annotation, *fields)))


def get_name_order(name: str) -> tuple[int, str]:
    """Return the key that sorts a recorder's file names by time, with or without leading zeros."""
    return len(name), name


def _infer_end_files(
    table: Table, files: list[str | None], file_starts_s: NDArray[np.float64]
) -> list[str | None]:
    """A selection may end in a file whose start in the sequence lies within it."""
    order = np.argsort(file_starts_s, kind="stable")
    is_same_start = np.diff(file_starts_s[order]) <= OFFSET_TOLERANCE_S
    pairs = itertools.compress(itertools.pairwise(order), is_same_start)
    if any(files[first] != files[second] for first, second in pairs):
        # The table joins several sequences, so only the next name can be of the same one.
        starts_s = dict(zip(map(str, files), file_starts_s, strict=True))
        successors = dict(itertools.pairwise(sorted(starts_s, key=get_name_order)))
        names = (successors.get(str(file)) for file in files)
        return [
            name if name and begin_s < starts_s[name] < end_s - OFFSET_TOLERANCE_S else None
            for name, begin_s, end_s in zip(names, table[_BEGIN], table[_END], strict=True)
        ]
    indices = np.searchsorted(file_starts_s[order], table[_END] - OFFSET_TOLERANCE_S) - 1
    rows = order[np.maximum(indices, 0)]  # of the last file that starts before each selection's end
    is_within = file_starts_s[rows] > table[_BEGIN]
    return [files[row] if flag else None for row, flag in zip(rows, is_within, strict=True)]


def _qualify_end_file(file: str | None, end_file: str) -> str | None:
    """Give an `end_file` without a directory that of `file`."""
    if file and end_file and len(PureWindowsPath(end_file).parts) == 1:
        return file.removesuffix(PureWindowsPath(file).name) + end_file
    return end_file or None


def _find_filled_column(table: Table, columns: tuple[str, ...]) -> str | None:
    return next((name for name in columns if name in table and (table[name] != "").any()), None)
