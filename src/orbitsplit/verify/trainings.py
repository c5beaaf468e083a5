"""The relays' real trainings and their delays, as a few numbers each."""

import bisect
from collections.abc import Iterator
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from orbitsplit.records.events import StepDelayed
from orbitsplit.verify.intervals import Interval
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.window import Window


class Training(NamedTuple):
    relay: int
    start_us: int
    end_us: int
    clip_count: int
    busy_us: int  # of its links and sensors, or -1 if that is not logged


class Trainings:
    """Those that have ended, in each relay's own order."""

    def __init__(self, window: Window) -> None:
        rows = []
        for start_us, row in window.iterate_trainings():
            results = window.computed_trainings.get((row.relay, row.base_version), ())
            index = bisect.bisect_left(results, row.time_us, key=attrgetter("time_us"))
            busy_us = results[index].busy_us if index < len(results) else -1
            rows.append((row.relay, start_us, row.time_us, row.clip_count, busy_us))
        delays = [
            (row.relay, row.time_us, row.end_us)
            for row in window.driver_rows
            if isinstance(row, StepDelayed)
        ]
        self._parts: list[IntArray] = [np.array(rows, np.int64).reshape(-1, len(Training._fields))]
        self._delay_parts: list[IntArray] = [np.array(delays, np.int64).reshape(-1, 3)]

    def add_trainings(self, later: "Trainings") -> None:
        self._parts += later._parts
        self._delay_parts += later._delay_parts

    def iterate_trainings(self, start_us: int = 0, end_us: int | None = None) -> Iterator[Training]:
        """Yield those that overlap the closed range."""
        for part in self._parts:
            if end_us is not None:
                part = part[(part[:, 1] <= end_us) & (start_us <= part[:, 2])]
            yield from map(Training._make, part.tolist())

    def iterate_delays(self) -> Iterator[tuple[int, Interval]]:
        """Yield each `StepDelayed` as its relay and period."""
        for part in self._delay_parts:
            yield from ((relay, (start_us, end_us)) for relay, start_us, end_us in part.tolist())

    def find_longest_durations_us(self) -> dict[int, int]:
        """Return them by relay, of the trainings with a result."""
        longest_us: dict[int, int] = {}
        for item in self.iterate_trainings():
            if item.clip_count and item.end_us - item.start_us > longest_us.get(item.relay, -1):
                longest_us[item.relay] = item.end_us - item.start_us
        return longest_us
