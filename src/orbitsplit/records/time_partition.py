"""Divides rows into consecutive periods of time, of which one at a time needs to be in memory."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Iterable
from operator import attrgetter
from pathlib import Path

import numpy as np

from orbitsplit.records.events import Row
from orbitsplit.records.log import decode_rows, encode_frame
from orbitsplit.records.row_tables import batch_rows
from orbitsplit.records.spill_file import Location, SpillFile

MAX_BUFFERED_BYTE_COUNT = 2**25


class TimePartition:
    def __init__(self, rows: Iterable[Row], period_us: int) -> None:
        """Read all `rows`."""
        self._file = SpillFile()
        self._locations: defaultdict[int, list[Location]] = defaultdict(list)  # by period
        buffers: defaultdict[int, bytearray] = defaultdict(bytearray)
        byte_count = 0
        for batch in batch_rows(rows):
            times_us = np.fromiter(map(attrgetter("time_us"), batch), np.int64, len(batch))
            periods = times_us // period_us
            starts = np.flatnonzero(np.diff(periods, prepend=periods[0] - 1)).tolist()
            for start, end in itertools.pairwise([*starts, len(batch)]):
                frame = encode_frame(batch[start:end])
                buffers[int(periods[start])] += frame
                byte_count += len(frame)
            if byte_count > MAX_BUFFERED_BYTE_COUNT:
                for period, buffer in buffers.items():
                    self._locations[period].append(self._file.write(zlib.compress(buffer, 1)))
                buffers, byte_count = defaultdict(bytearray), 0
        self._buffers = dict(buffers)

    def list_periods(self) -> list[int]:
        """Return those that have a row, in order."""
        return sorted(self._locations.keys() | self._buffers.keys())

    def read_period(self, period: int) -> list[Row]:
        """Return its rows in their original order."""
        parts = [zlib.decompress(self._file.read(item)) for item in self._locations.get(period, ())]
        data = b"".join([*parts, self._buffers.get(period, b"")])
        return list(decode_rows(Path("a temporary file"), data))
