"""CSV files whose columns refer to sensors, relays or clips by index."""

import contextlib
import dataclasses
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.tables.names import parse_node_name
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import read_table

_NODE_COLUMNS = ("sensor", "relay")
_HEAD_BYTE_COUNT = 2**16


def read_node_table(
    path: Path, required: Mapping[str, type], optional: Mapping[str, type] = {}
) -> Table:
    """Read a table whose `sensor` and `relay` columns hold indices or names such as `relay-3`.

    Integer columns parse several times faster, so only a column with a name near the start of the
    file is read as text.
    """
    head = b""
    with contextlib.suppress(OSError):  # read_table reports the cause
        if path.is_file():
            with path.open("rb") as stream:
                head = stream.read(_HEAD_BYTE_COUNT)
    named = [
        column
        for column in _NODE_COLUMNS
        if column in required
        and re.search(column.encode() + rb"[^\w,;|\t\r\n]{0,3}_?\d", head, re.IGNORECASE)
    ]
    table = read_table(path, {**required, **dict.fromkeys(named, str)}, optional)
    if table.row_count == 0:
        raise InputError(f"{path}: the file has a header but no rows")
    indices = {column: parse_node_column(table, column) for column in named}
    return dataclasses.replace(table, columns={**table.columns, **indices})


def parse_node_column(table: Table, column: str) -> NDArray[np.int64]:
    """Convert a text column: in the column `relay`, both "3" and "relay-3" become 3."""
    labels, label_indices = np.unique(table[column], return_inverse=True)
    numbers = (parse_node_name(label, column) for label in labels.tolist())
    indices = np.array([-1 if n is None or n >= 2**63 else n for n in numbers])[label_indices]
    check_column(table, column, indices >= 0, f"must be an index such as 3 or {column}-3")
    return indices


def check_column(table: Table, column: str, is_valid: NDArray[np.bool_], requirement: str) -> None:
    """Raise `InputError` for the first row in which `is_valid` is false."""
    if not is_valid.all():
        row = int(np.argmin(is_valid))
        value = table[column][row].item()
        cell = column if value != value else f"{column} = {value!r}"  # A blank number is NaN.
        raise InputError(f"{table.path}, line {table.get_line(row)}: {cell} {requirement}")


def get_index_column(table: Table, column: str, count: int) -> NDArray[Any]:
    """Return `column` after checking that each value is in `range(count)`."""
    values = table[column]
    is_valid = (values >= 0) & (values < count)
    check_column(table, column, is_valid, f"must be between 0 and {count - 1}")
    return values
