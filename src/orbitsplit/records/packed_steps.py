"""Stores the steps of one frame as columns (journal/log-compression.md).

They are four fifths of all rows. As columns they compress to half the size, and a reader that
wants numbers creates no object for them.
"""

import itertools
import math
import struct
from collections.abc import Sequence
from operator import sub

from msgspec.structs import astuple

from orbitsplit.records.events import FramesRepeated, PackedSteps, Row, StepApplied, StepSent

MIN_PACKED_ROW_COUNT = 16
PACKED_TYPES: tuple[type[Row], ...] = (StepSent, StepApplied, FramesRepeated)  # by code, from 1
CODES = {row_type: code for code, row_type in enumerate(PACKED_TYPES, start=1)}

# Beside the time
FIELD_COUNTS = [len(row_type.__struct_fields__) - 1 for row_type in PACKED_TYPES]
_FORMATS = " BHIIQQQQ"  # by the bytes that a value needs


def pack_steps(rows: Sequence[Row]) -> Sequence[Row]:
    """Return the rows to store: the others, and then one `PackedSteps`, if that pays."""
    if len(rows) < MIN_PACKED_ROW_COUNT:
        return rows
    codes = bytes(map(CODES.get, map(type, rows), itertools.repeat(0)))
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
    for group, field_count in zip(groups[1:], FIELD_COUNTS, strict=True):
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
