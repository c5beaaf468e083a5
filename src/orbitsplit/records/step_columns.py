"""Reads what `packed_steps.py` has stored, as matrices or as the rows that were written."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.records.events import PackedSteps, Row
from orbitsplit.records.packed_steps import CODES, FIELD_COUNTS, PACKED_TYPES

_COLUMN_COUNT = 1 + sum(FIELD_COUNTS)
_MASKS = np.array([2 ** (8 * width) - 1 for width in range(9)], np.uint64)

Integers = NDArray[np.int64]


def tabulate_steps(packs: Sequence[PackedSteps]) -> dict[type[Row], tuple[Integers, Integers]]:
    """Return, by type, the index in `packs` of each row, and the matrix of the rows' fields."""
    try:
        return _Columns(packs).tabulate_types()
    except (IndexError, ValueError, OverflowError) as error:
        raise InputError(f"a log has invalid packed steps: {error}") from error


def unpack_frames(frames: list[list[Row]]) -> list[list[Row]]:
    """Return the rows that were written, given the stored ones."""
    packs = [rows[-1] for rows in frames if rows and type(rows[-1]) is PackedSteps]
    if not packs:
        return frames
    tables = tabulate_steps(packs)
    iterators: list[Any] = [None] + [
        map(row_type, *tables[row_type][1].T.tolist()) if row_type in tables else iter(())
        for row_type in PACKED_TYPES
    ]

    def unpack_frame(rows: list[Row]) -> list[Row]:
        if not rows or not isinstance(pack := rows[-1], PackedSteps):
            return rows
        iterators[0] = iter(rows[:-1])
        return list(map(next, map(iterators.__getitem__, pack.codes)))

    return list(map(unpack_frame, frames))


class _Columns:
    """The columns of many frames, which NumPy reads together."""

    def __init__(self, packs: Sequence[PackedSteps]) -> None:
        shape = len(packs), _COLUMN_COUNT
        codes = np.frombuffer(b"".join(pack.codes for pack in packs), np.uint8)
        owners = np.repeat(np.arange(len(packs)), [len(pack.codes) for pack in packs])
        self._codes, self._owners = codes[codes > 0], owners[codes > 0]
        self._times = np.array([(pack.time_us, pack.unit_us) for pack in packs], np.int64).T
        self._minima = np.array([pack.minima for pack in packs], np.int64).reshape(shape)
        widths = np.frombuffer(b"".join(pack.widths for pack in packs), np.uint8)
        self._widths = widths.reshape(shape).astype(np.int64)
        counts = [
            np.bincount(owners[codes == code], minlength=len(packs)) for code in CODES.values()
        ]
        self._counts = np.repeat(np.stack([sum(counts), *counts], 1), [1, *FIELD_COUNTS], axis=1)
        sizes = self._widths * self._counts
        if sizes.sum(axis=1).tolist() != [len(pack.excesses) for pack in packs]:
            raise ValueError("its columns have other lengths than its codes")
        self._starts = sizes.cumsum().reshape(shape) - sizes
        # Each item is the eight bytes from its index on.
        data = b"".join([*(pack.excesses for pack in packs), bytes(8)])
        self._words: NDArray[np.uint64] = np.ndarray(len(data) - 7, "<u8", data, strides=(1,))

    def tabulate_types(self) -> dict[type[Row], tuple[Integers, Integers]]:
        lasts_us, units_us = self._times[:, self._owners]
        sums = np.append(0, self._read_columns(0, 1)[0].cumsum())
        times_us = lasts_us - units_us * (
            sums[self._counts[:, 0].cumsum()[self._owners]] - sums[:-1]
        )
        tables, first = {}, 1
        for (row_type, code), count in zip(CODES.items(), FIELD_COUNTS, strict=True):
            if (is_own := self._codes == code).any():
                matrix = np.stack([times_us[is_own], *self._read_columns(first, count)]).T
                tables[row_type] = self._owners[is_own], matrix
            first += count
        return tables

    def _read_columns(self, first: int, column_count: int) -> list[Integers]:
        """Return consecutive columns, which have the same length in each frame."""
        counts, columns = self._counts[:, first], []
        positions = np.arange(counts.sum()) - np.repeat(counts.cumsum() - counts, counts)
        for index in range(first, first + column_count):
            columns.append(np.repeat(self._minima[:, index], counts))
            if self._widths[:, index].any():
                widths = np.repeat(self._widths[:, index], counts)
                offsets = np.repeat(self._starts[:, index], counts) + positions * widths
                columns[-1] += (self._words[offsets] & _MASKS[widths]).view(np.int64)
        return columns
