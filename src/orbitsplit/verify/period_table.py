"""Rows with a period each, of which only those near one time need to be in memory."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records.spill_file import Location, SpillFile
from orbitsplit.units import NEVER_US

Rows = NDArray[np.void]  # with the fields start_us and end_us


class PeriodTable:
    """A selection is quick if each appended block covers a short time."""

    def __init__(self, dtype: np.dtype[Any]) -> None:
        self._dtype, self._file = dtype, SpillFile()
        self._blocks: list[tuple[int, int, Location]] = []  # with the times that each covers
        self.row_count = 0

    def append_block(self, rows: Rows) -> None:
        if len(rows):
            edges_us = int(rows["start_us"].min()), int(rows["end_us"].max())
            self._blocks.append((*edges_us, self._file.write(rows.tobytes())))
            self.row_count += len(rows)

    def get_end_us(self) -> int:
        return max((last_us for _, last_us, _ in self._blocks), default=0)

    def iterate_blocks(self, start_us: int = -NEVER_US, end_us: int = NEVER_US) -> Iterator[Rows]:
        """Yield, block by block, the rows whose closed periods overlap the closed range."""
        for first_us, last_us, location in self._blocks:
            if first_us <= end_us and start_us <= last_us:
                rows = np.frombuffer(self._file.read(location), self._dtype)
                if first_us < start_us or end_us < last_us:
                    rows = rows.compress(
                        (rows["start_us"] <= end_us) & (start_us <= rows["end_us"])
                    )
                yield rows

    def select_rows(self, start_us: int = -NEVER_US, end_us: int = NEVER_US) -> Rows:
        """Return the rows of `iterate_blocks`, in the order appended."""
        return np.frombuffer(
            b"".join(rows.tobytes() for rows in self.iterate_blocks(start_us, end_us)), self._dtype
        )
