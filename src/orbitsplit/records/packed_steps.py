"""Stores the steps of one frame as columns (journal/log-compression.md).

They are four fifths of all rows. As columns they compress to half the size, and a reader that
wants numbers creates no object for them.
"""

import itertools
import math
import struct
from collections.abc import Sequence
from operator import sub
from typing import Any

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.records.events import FramesRepeated, PackedSteps, Row, StepApplied, StepSent

MIN_PACKED_ROW_COUNT = 16
PACKED_TYPES: tuple[type[Row], ...] = (StepSent, StepApplied, FramesRepeated)  # by code, from 1
_CODES = {row_type: code for code, row_type in enumerate(PACKED_TYPES, start=1)}

_FIELD_COUNTS = [
    len(row_type.__struct_fields__) - 1 for row_type in PACKED_TYPES
]  # beside the time
_COLUMN_COUNT = 1 + sum(_FIELD_COUNTS)
_FORMATS = " BHIIQQQQ"  # by the bytes that a value needs
_MASKS = np.array([2 ** (8 * width) - 1 for width in range(9)], np.uint64)

Integers = NDArray[np.int64]


def pack_steps(rows: Sequence[Row]) -> Sequence[Row]:
    """Return the rows to store: the others, and then one `PackedSteps`, if that pays."""
    if len(rows) < MIN_PACKED_ROW_COUNT:
        return rows
    codes = bytes(map(_CODES.get, map(type, rows), itertools.repeat(0)))
    if len(codes) - codes.count(0) < MIN_PACKED_ROW_COUNT:
        return rows
    groups: list[list[Row]] = [[] for _ in range(len(PACKED_TYPES) + 1)]
    for code, row in zip(codes, rows, strict=True):
        groups[code].append(row)
    times_us = [row.time_us for row in itertools.compress(rows, codes)]
    last_us = max(times_us)
    changes_us = list(map(sub, times_us, [*times_us[1:], last_us]))
    unit_us = math.gcd(*set(changes_us)) or 1
    columns: list[Sequence[int]] = [[-change_us // unit_us for change_us in changes_us]]
    for group, field_count in zip(groups[1:], _FIELD_COUNTS, strict=True):
        columns += list(zip(*map(astuple, group), strict=True))[1:] or [(0,)] * field_count
    minima, widths, parts = [], bytearray(), []
    for values in columns:
        distinct = set(values)
        minima.append(lowest := min(distinct))
        if len(distinct) == 1:
            widths.append(0)
            continue
        value_format = _FORMATS[((max(distinct) - lowest).bit_length() + 7) // 8]
        widths.append(struct.calcsize(value_format))
        excesses = [value - lowest for value in values] if lowest else values
        parts.append(struct.pack(f"<{len(values)}{value_format}", *excesses))
    return [
        *groups[0],
        PackedSteps(last_us, unit_us, codes, minima, bytes(widths), b"".join(parts)),
    ]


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
            np.bincount(owners[codes == code], minlength=len(packs)) for code in _CODES.values()
        ]
        self._counts = np.repeat(np.stack([sum(counts), *counts], 1), [1, *_FIELD_COUNTS], axis=1)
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
        for (row_type, code), count in zip(_CODES.items(), _FIELD_COUNTS, strict=True):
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
