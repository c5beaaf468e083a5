"""The relays' real trainings and their delays, as a few numbers each."""

import bisect
from collections.abc import Iterator
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from orbitsplit.records.events import StepDelayed
from orbitsplit.units import NEVER_US
from orbitsplit.verify.availability import DELAY_DTYPE
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.period_table import PeriodTable
from orbitsplit.verify.window import Window


class Training(NamedTuple):
    relay: int
    start_us: int
    end_us: int
    clip_count: int
    busy_us: int  # of its links and sensors, or -1 if that is not logged


_DTYPE = np.dtype([(name, np.int64) for name in Training._fields])


class Trainings:
    """Those that have ended, in one window or in several, and in each relay's own order."""

    def __init__(self, window: Window) -> None:
        rows = []
        self.longest_durations_us: dict[int, int] = {}  # by relay, of those with a result
        for start_us, row in window.iterate_trainings():
            results = window.computed_trainings.get((row.relay, row.base_version), ())
            index = bisect.bisect_left(results, row.time_us, key=attrgetter("time_us"))
            busy_us = results[index].busy_us if index < len(results) else -1
            rows.append((row.relay, start_us, row.time_us, row.clip_count, busy_us))
            if row.clip_count:
                self._record_duration(row.relay, row.time_us - start_us)
        self._rows = np.array(rows, _DTYPE)  # of the first window
        delays = (row for row in window.driver_rows if isinstance(row, StepDelayed))
        self._delays = np.array(
            [(row.relay, row.time_us, row.end_us) for row in delays], DELAY_DTYPE
        )

    def add_trainings(self, later: "Trainings") -> None:
        self._table.append_block(later._rows)
        self.delay_table.append_block(later._delays)
        for relay, duration_us in later.longest_durations_us.items():
            self._record_duration(relay, duration_us)

    def iterate_trainings(self, start_us: int = 0, end_us: int = NEVER_US) -> Iterator[Training]:
        """Yield those that overlap the closed range."""
        for rows in self._table.iterate_blocks(start_us, end_us):
            yield from map(Training._make, rows.tolist())

    def iterate_results(self, added_us: int) -> Iterator[tuple[IntArray, IntArray, IntArray]]:
        """Yield blocks of those with a result, as relays, starts, and ends plus `added_us`."""
        for rows in self._table.iterate_blocks():
            rows = rows.compress(rows["clip_count"] != 0)
            yield rows["relay"], rows["start_us"], rows["end_us"] + added_us

    @cached_property
    def _table(self) -> PeriodTable:
        table = PeriodTable(_DTYPE)
        table.append_block(self._rows)
        return table

    @cached_property
    def delay_table(self) -> PeriodTable:
        """The rows of `StepDelayed`."""
        table = PeriodTable(DELAY_DTYPE)
        table.append_block(self._delays)
        return table

    def _record_duration(self, relay: int, duration_us: int) -> None:
        if duration_us > self.longest_durations_us.get(relay, -1):
            self.longest_durations_us[relay] = duration_us
