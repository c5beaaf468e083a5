"""When each relay could have trained, by the simulation's log of its sensors.

The log is read once, as a stream. Its rows are independent, and so are its relays:
a wait is judged alike from any part of the log that covers it.
"""

import bisect
import functools
import itertools
from array import array
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.records.availability_digest import encode_periods
from orbitsplit.records.events import SensorAvailability
from orbitsplit.units import NEVER_US, SECOND_US
from orbitsplit.verify.intervals import (
    Interval,
    add_running_time,
    invert_intervals,
    merge_intervals,
)
from orbitsplit.verify.links import FloatArray, IntArray
from orbitsplit.verify.period_table import PeriodTable, Rows

_DTYPE = np.dtype([(name, np.int64) for name in ("relay", "start_us", "end_us", "training_us")])
DELAY_DTYPE = np.dtype([(name, np.int64) for name in ("relay", "start_us", "end_us")])
_BLOCK_VALUE_COUNT = 2**16


class Opportunity(NamedTuple):
    """A training that starts in the half-open period takes `training_us`."""

    start_us: int
    end_us: int
    training_us: int


class RelayAvailability:
    def __init__(self, opportunities: Iterable[Opportunity], delays: list[Interval]) -> None:
        """No training advances during the merged `delays` of the sensors' links."""
        self._opportunities = sorted(opportunities)
        self.delays = delays
        ends_us = (item.end_us for item in self._opportunities)
        self._max_ends_us = list(itertools.accumulate(ends_us, max))

    def find_result_us(self, time_us: int, min_duration_us: int = 0) -> int:
        """Return the earliest end of a training that starts from `time_us` on, or NEVER_US."""
        result_us, opportunities = NEVER_US, self._opportunities
        for index in range(bisect.bisect_right(self._max_ends_us, time_us), len(opportunities)):
            start_us, end_us, training_us = opportunities[index]
            if start_us >= result_us:
                break
            if time_us < end_us:
                duration_us = max(training_us, min_duration_us)
                end_us = add_running_time(self.delays, max(start_us, time_us), duration_us)
                result_us = min(result_us, end_us)
        return result_us

    def add_usable_time(self, time_us: int, duration_us: int) -> int:
        """Return when a training could have started for `duration_us` since `time_us`, or later."""
        usable = merge_intervals(item[:2] for item in self._opportunities)
        return min(add_running_time(invert_intervals(usable), time_us, duration_us), NEVER_US)

    def compute_results_s(self, times_s: FloatArray, min_durations_s: FloatArray) -> FloatArray:
        """Like `find_result_us` for the ascending `times_s`, but without the delays."""
        columns = np.array(self._opportunities, float).reshape(-1, 3).T / SECOND_US
        starts_s, ends_s, trainings_s = columns
        following = np.searchsorted(starts_s, times_s)
        usable_s = np.append(starts_s, np.inf)[following]
        results_s = np.append(starts_s + trainings_s, np.inf)
        results_s = np.minimum.accumulate(results_s[::-1])[::-1][following]
        firsts, ends = np.searchsorted(times_s, starts_s), np.searchsorted(times_s, ends_s)
        for index in np.flatnonzero(firsts < ends):
            inside = slice(firsts[index], ends[index])
            usable_s[inside] = times_s[inside]
            results_s[inside] = np.minimum(results_s[inside], times_s[inside] + trainings_s[index])
        limited_s: FloatArray = np.maximum(results_s, usable_s + min_durations_s)
        return limited_s


class _RelayRows:
    """Rows whose first fields are a relay and a start, in that order."""

    def __init__(self, rows: Rows) -> None:
        self._rows = rows.take(np.lexsort((rows["start_us"], rows["relay"])))
        self._relays = self._rows["relay"].copy()

    def list_rows(self, relay: int) -> list[Any]:
        """Return the further fields of the relay's rows."""
        first, end = np.searchsorted(self._relays, [relay, relay + 1])
        return [row[1:] for row in self._rows[first:end].tolist()]


class Availability:
    def __init__(
        self,
        rows: Iterable[SensorAvailability],
        trainings: Iterable[tuple[IntArray, IntArray, IntArray]],
        delays: PeriodTable,
        planned_training_us: int,
        stop_us: int,
    ) -> None:
        """`trainings` are the relays, starts and ends of those with a result.

        They show what their relays could do without a log.
        """
        self._table, self._delays = PeriodTable(_DTYPE), delays
        self._relays: set[int] = set()  # that have an opportunity
        self._select_period = functools.lru_cache(1)(self._sort_period)
        logged: list[Interval] = []
        numbers = array("q")
        for row in rows:
            logged = merge_intervals([*logged, (row.time_us, row.end_us)])
            numbers.frombytes(encode_periods(row))
            if len(numbers) > _BLOCK_VALUE_COUNT:
                self._add_block(np.frombuffer(numbers, _DTYPE))
                numbers = array("q")
        self._add_block(np.frombuffer(numbers, _DTYPE))
        self._assumed = [
            Opportunity(start_us - planned_training_us, end_us, planned_training_us)
            for start_us, end_us in invert_intervals(logged)
            if start_us < stop_us
        ]
        for relays, starts_us, ends_us in trainings:
            near = delays.select_rows(starts_us.min(initial=NEVER_US), ends_us.max(initial=0))
            delayed_us = _sum_delays_us(near, relays, ends_us) - _sum_delays_us(
                near, relays, starts_us
            )
            durations_us = ends_us - starts_us - delayed_us
            columns = np.stack((relays, starts_us, starts_us + 1, durations_us), axis=1)
            self._add_block(columns.ravel().view(_DTYPE))

    def is_complete(self) -> bool:
        """Return whether the log covers all of the time until training stopped."""
        return not self._assumed

    def has_opportunity(self, relay: int) -> bool:
        return relay in self._relays

    def select_relay(
        self, relay: int, assumes_sensors: bool, period: Interval = (-NEVER_US, NEVER_US)
    ) -> RelayAvailability:
        """Return the trainings that can start in the closed `period`, and some others.

        With `assumes_sensors`, the relay can train as planned wherever the log has no row.
        """
        rows, delays = (table.list_rows(relay) for table in self._select_period(*period))
        opportunities: list[Opportunity] = []
        for start_us, end_us, training_us in rows:
            if opportunities and opportunities[-1][1:] == (start_us, training_us):
                start_us = opportunities.pop().start_us
            opportunities.append(Opportunity(start_us, end_us, training_us))
        opportunities += self._assumed if assumes_sensors else []
        return RelayAvailability(opportunities, delays)

    def _add_block(self, rows: Rows) -> None:
        self._table.append_block(rows)
        self._relays.update(np.unique(rows["relay"]).tolist())

    def _sort_period(self, start_us: int, end_us: int) -> list[_RelayRows]:
        tables = self._table, self._delays
        return [_RelayRows(table.select_rows(start_us, end_us)) for table in tables]


def _sum_delays_us(delays: Rows, relays: IntArray, times_us: IntArray) -> IntArray:
    """Return for how long each of `relays` had been delayed by its time, plus a constant of its own."""

    def sum_time_since_us(edges_us: IntArray) -> IntArray:
        # NumPy orders complex numbers by real part, then imaginary part: by relay, then time.
        order = np.argsort(keys := delays["relay"] + 1j * edges_us)
        counts = np.searchsorted(keys[order], relays + 1j * times_us)
        totals_us: IntArray = counts * times_us - np.append(0, edges_us[order].cumsum())[counts]
        return totals_us

    return sum_time_since_us(delays["start_us"]) - sum_time_since_us(delays["end_us"])


def describe_unlogged_findings(findings: list[str]) -> list[str]:
    """Return the omission for `findings`, which are violations only if sensors were usable."""
    return [
        f"{len(findings):,} delays during which no log shows whether the relays could train "
        f"(the first: {first})"
        for first in findings[:1]
    ]
