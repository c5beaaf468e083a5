"""Checks on the columns of CSV files that refer to sensors, relays or clips."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.tables import Table


def check_column(
    path: Path, table: Table, column: str, is_valid: NDArray[np.bool_], requirement: str
) -> None:
    """Raise `InputError` for the first row in which `is_valid` is false."""
    if not is_valid.all():
        row = int(np.argmin(is_valid))
        raise InputError(
            f"{path}, line {table.get_line(row)}: {column} = {table[column][row]} {requirement}"
        )


def get_index_column(path: Path, table: Table, column: str, count: int) -> NDArray[Any]:
    """Return `column` after checking that each value is in `range(count)`."""
    values = table[column]
    is_valid = (values >= 0) & (values < count)
    check_column(path, table, column, is_valid, f"must be between 0 and {count - 1}")
    return values
