"""Writes results as CSV."""

import csv
import io
import itertools
import json
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from orbitsplit.records.files import write_atomically


def write_table(path: Path | str, rows: Sequence[Mapping[str, Any]]) -> None:
    """Write `rows` atomically, under the union of their keys. No text cell becomes a formula."""
    write_atomically(Path(path), encode_table(rows))


def encode_table(rows: Iterable[Mapping[str, Any]], columns: Sequence[str] = ()) -> bytes:
    """Without `columns`, the table has the union of the rows' keys."""
    if not columns:
        rows = list(rows)
        columns = list(dict.fromkeys(itertools.chain.from_iterable(rows)))
    stream = io.StringIO()
    writer = csv.writer(stream)
    writer.writerow(map(format_cell, columns))
    writer.writerows([format_cell(row.get(column)) for column in columns] for row in rows)
    return stream.getvalue().encode()


def format_cell(value: object) -> object:
    if isinstance(value, bool | list | tuple | dict):
        return json.dumps(value, default=str, ensure_ascii=False)
    if isinstance(value, str) and value.lstrip().startswith(("=", "+", "-", "@")):
        return "'" + value
    return value
