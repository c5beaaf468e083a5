"""When each relay could have trained, by the simulation's log of its sensors.

The log is read once, as a stream, and only its changes are kept. Its rows are independent, and so
are its relays: a wait is judged alike from any part of the log that covers it.
"""

import bisect
import itertools
from array import array
from collections import defaultdict
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

import numpy as np

from orbitsplit.records.events import SensorAvailability
from orbitsplit.units import NEVER_US, SECOND_US
from orbitsplit.verify.intervals import (
    Interval,
    add_running_time,
    invert_intervals,
    measure_overlap_us,
    merge_intervals,
)
from orbitsplit.verify.links import FloatArray


class Opportunity(NamedTuple):
    """A training that starts in the half-open period takes `training_us`."""

    start_us: int
    end_us: int
    training_us: int


class RelayAvailability:
    def __init__(self, opportunities: Iterable[Opportunity], delays: list[Interval]) -> None:
        """No training advances during the merged `delays` of the sensors' links."""
        self._opportunities = sorted(opportunities)
        self._delays = delays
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
                end_us = add_running_time(self._delays, max(start_us, time_us), duration_us)
                result_us = min(result_us, end_us)
        return result_us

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


class Availability:
    def __init__(
        self,
        rows: Iterable[SensorAvailability],
        trainings: Iterable[tuple[int, Interval]],
        delays: Iterable[tuple[int, Interval]],
        planned_training_us: int,
        stop_us: int,
    ) -> None:
        """`trainings` are those with a result, which show what their relays could do without a log."""
        # By relay, the fields of each `Opportunity` in turn.
        self._opportunities: defaultdict[int, array[int]] = defaultdict(partial(array, "q"))
        logged: list[Interval] = []
        for row in rows:
            logged = merge_intervals([*logged, (row.time_us, row.end_us)])
            for period in row.iterate_periods():
                self._add_opportunity(*period)
        self._assumed = [
            Opportunity(start_us - planned_training_us, end_us, planned_training_us)
            for start_us, end_us in invert_intervals(logged)
            if start_us < stop_us
        ]
        self.delays: defaultdict[int, list[Interval]] = defaultdict(list)  # by relay
        for relay, delay in sorted(delays):
            self.delays[relay].append(delay)
        for relay, (start_us, end_us) in trainings:
            delayed_us = measure_overlap_us(self.delays[relay], start_us, end_us)
            self._add_opportunity(relay, start_us, start_us + 1, end_us - start_us - delayed_us)

    def is_complete(self) -> bool:
        """Return whether the log covers all of the time until training stopped."""
        return not self._assumed

    def has_opportunity(self, relay: int) -> bool:
        return bool(self._opportunities[relay])

    def select_relay(
        self, relay: int, assumes_sensors: bool, period: Interval = (0, NEVER_US)
    ) -> RelayAvailability:
        """Return the trainings that can start in the closed `period`, and some others.

        With `assumes_sensors`, the relay can train as planned wherever the log has no row.
        """
        rows = np.array(self._opportunities[relay], np.int64).reshape(-1, len(Opportunity._fields))
        rows = rows[(rows[:, 0] <= period[1]) & (period[0] <= rows[:, 1])]
        opportunities = [*map(Opportunity._make, rows.tolist())]
        opportunities += self._assumed if assumes_sensors else []
        return RelayAvailability(opportunities, self.delays[relay])

    def _add_opportunity(self, relay: int, start_us: int, end_us: int, training_us: int) -> None:
        own = self._opportunities[relay]
        if own and own[-2] == start_us and own[-1] == training_us:
            own[-2] = end_us
        else:
            own.extend((start_us, end_us, training_us))


def describe_unlogged_findings(findings: list[str]) -> list[str]:
    """Return the omission for `findings`, which are violations only if sensors were usable."""
    return [
        f"{len(findings):,} delays during which no log shows whether the relays could train "
        f"(the first: {first})"
        for first in findings[:1]
    ]
