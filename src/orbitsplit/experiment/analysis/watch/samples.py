"""Reads a bounded sample of a growing `metrics.csv`, so that a page's cost does not grow with it."""

import csv
import functools
import os
from pathlib import Path
from typing import Any

from orbitsplit.records.layout import METRICS_FILE
from orbitsplit.records.run import parse_cell

MAX_SAMPLE_COUNT = 512
LAST_ROW_COUNT = 32  # They include the final version, which only the drain's follow.


def sample_metrics(
    run_directory: Path, columns: tuple[str, ...] | None = None
) -> list[dict[str, Any]]:
    """Return evenly spaced rows and the last ones, without the drain. A short file gives all."""
    try:
        status = (path := run_directory / METRICS_FILE).stat()
        read_rows = _read_rows if columns is None else _read_cached_rows
        return (
            read_rows(path, (status.st_ino, status.st_size, status.st_mtime_ns), columns)
            if path.is_file()
            else []
        )
    except FileNotFoundError:
        return []


def _read_rows(
    path: Path, stamp: tuple[int, ...], columns: tuple[str, ...] | None
) -> list[dict[str, Any]]:
    """`stamp` is part of the cache's key."""
    with path.open("rb") as stream:
        header, lines = stream.readline(), dict[int, bytes]()  # by offset
        start, size = stream.tell(), os.fstat(stream.fileno()).st_size
        # With a power of two, a longer file has a subset of the earlier samples.
        stride = 1 << (size // MAX_SAMPLE_COUNT).bit_length()
        for offset in range(start, size, stride):
            stream.seek(offset - 1)
            stream.readline()
            position = stream.tell()
            lines[position] = stream.readline()
        stream.seek(
            max(size - LAST_ROW_COUNT * max(map(len, lines.values()), default=0), start, 1) - 1
        )
        stream.readline()
        while line := stream.readline():
            lines[stream.tell() - len(line)] = line
    texts = [header, *(lines[offset] for offset in sorted(lines))]
    names, *rows = csv.reader(
        text.decode(errors="replace") if text.endswith(b"\n") and b"\0" not in text else ""
        for text in texts
    )
    indices = {
        name: index
        for index, name in enumerate(names)
        if columns is None or name in ("time_s", "is_drain", *columns)
    }
    parsed = (
        {name: parse_cell(row[index]) for name, index in indices.items()}
        for row in rows
        if row and len(row) == len(names)
    )
    return [row for row in parsed if not row.get("is_drain")]


_read_cached_rows = functools.lru_cache(maxsize=2048)(_read_rows)
