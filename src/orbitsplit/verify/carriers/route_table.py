"""Earliest arrivals between each router and the core, on a grid of time steps.

Upward, a cell has the step at which bytes that the router holds can reach the core. Downward, the
same search runs with time reversed, and gives when the newest status that it can hold was issued.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.contacts.rows import Rows
from orbitsplit.verify.carriers.core import Core
from orbitsplit.verify.links import FloatArray, IntArray
from orbitsplit.verify.run_records import RunRecords

STEPS_PER_PASS_WINDOW = 64
MAX_CELL_COUNT = 2**25  # of a table; a larger job has longer steps
MAX_FINE_CELL_COUNT = 2**21  # of a table whose steps are shorter than W/64
_UNREACHABLE = 2**31 - 1

# It returns the durations of the hops of a router over links by index, from or until given times.
TimeHops = Callable[[int, IntArray, FloatArray], FloatArray]


class Grid(NamedTuple):
    step_us: int
    step_count: int


def create_grid(records: RunRecords) -> Grid:
    window_us = records.pass_window_us
    end_us = records.end_us + window_us
    cell_us = end_us * len(records.node_table.routers) // MAX_CELL_COUNT
    step_us = max(window_us // STEPS_PER_PASS_WINDOW, cell_us, 1)
    return Grid(step_us, end_us // step_us + 1)


def create_route_grid(records: RunRecords) -> Grid:
    """Return steps of a slot, which is when nodes act, or as near that as the job's size permits."""
    step_us, step_count = create_grid(records)
    cell_count = step_count * len(records.node_table.routers)
    factor = max(min(-(-step_us // records.slot_us), MAX_FINE_CELL_COUNT // cell_count), 1)
    return Grid(-(-step_us // factor), step_count * factor)


class RouteTable:
    def __init__(self, records: RunRecords, grid: Grid, core: Core, is_upload: bool) -> None:
        self._grid, self._is_upload = grid, is_upload
        shape = len(records.node_table.routers), grid.step_count
        self._steps = np.full(shape, _UNREACHABLE, np.int32)
        self._hops: list[IntArray] = []  # sender, receiver, departure steps' range, and delay
        self._crash_steps: defaultdict[int, list[int]] = defaultdict(list)  # by router
        for node, *period in core.sinks:
            first, end = self._convert_period(*period)
            self._steps[node, first:end] = np.arange(first, max(first, end))
        for period_us in core.exempt_periods:
            self._steps[:, slice(*self._convert_period(*period_us))] = _UNREACHABLE

    def add_crash(self, node: int, time_us: int) -> None:
        """No route waits at `node` across `time_us`."""
        self._crash_steps[node].append(self._convert_period(time_us, time_us)[0])

    def add_links(
        self, rows: Rows, durations_us: FloatArray, time_hops: TimeHops | None = None
    ) -> None:
        """With `time_hops`, `rows` have one router at their far end, and `durations_us` are minima."""
        (step_us, step_count), last_us = self._grid, self._get_last_us()
        columns = rows["source"], rows["destination"], rows["start_us"], rows["end_us"]
        if not self._is_upload:
            columns = columns[1], columns[0], last_us - columns[3], last_us - columns[2]
        senders, receivers, starts_us, ends_us = columns
        firsts = np.maximum(-(-starts_us // step_us), 0)
        ends = np.minimum((ends_us - durations_us) // step_us + 1, step_count).astype(np.int64)
        if not time_hops:
            # A contact that fits the hop from no step still does for bytes that wait for its start.
            is_tight = (firsts >= ends) & (starts_us >= 0) & (starts_us + durations_us <= ends_us)
            firsts = np.where(is_tight, starts_us // step_us, firsts)
            ends = np.where(is_tight, firsts + 1, ends)
            durations_us = durations_us + is_tight * (starts_us % step_us)
        elif len(rows):
            links, offsets = expand_counts((ends - firsts).clip(min=0))
            steps = firsts[links] + offsets
            times_us = steps * float(step_us)
            durations_us = time_hops(
                int(senders[0]), links, times_us if self._is_upload else last_us - times_us
            )
            is_late = times_us + durations_us > ends_us[links]
            durations_us = np.where(is_late, step_count * step_us, durations_us)
            changes = np.diff(links, prepend=-1) | np.diff(
                -durations_us // step_us, prepend=1
            ).astype(bool)
            runs = np.flatnonzero(changes)
            senders, receivers, firsts = senders[links[runs]], receivers[links[runs]], steps[runs]
            ends, durations_us = firsts + np.diff(runs, append=len(steps)), durations_us[runs]
        delays = np.ceil(durations_us / step_us).clip(max=step_count).astype(np.int64)
        ends = np.minimum(ends, step_count - delays)
        self._hops.append(
            np.stack([senders, receivers, firsts, ends, delays], axis=1)[firsts < ends]
        )

    def search_routes(self) -> None:
        """This is the Bellman-Ford algorithm, with all steps of a link relaxed at once."""
        steps, hops = self._steps, np.vstack(self._hops)
        self._hops = []
        changed = np.flatnonzero(steps.min(axis=1) < _UNREACHABLE)
        self._add_waiting(changed)
        while len(selected := hops[np.isin(hops[:, 1], changed)]):
            senders = np.unique(selected[:, 0])
            previous = steps[senders]
            for sender, receiver, first, end, delay in selected.tolist():
                own = steps[sender, first:end]
                np.minimum(own, steps[receiver, first + delay : end + delay], out=own)
            self._add_waiting(senders)
            changed = senders[(steps[senders] != previous).any(axis=1)]

    def look_up(self, routers: IntArray, times_us: FloatArray) -> FloatArray:
        """Return the arrival at the core, or the issue of the newest status. Each may be infinite."""
        step_us, last_step = self._grid.step_us, self._grid.step_count - 1
        steps = np.ceil(times_us / step_us) if self._is_upload else last_step - times_us // step_us
        found: NDArray[np.int32] = self._steps[routers, steps.clip(0, last_step).astype(np.int64)]
        steps = np.where(found == _UNREACHABLE, np.inf, found)
        return (steps if self._is_upload else last_step - steps) * step_us

    def _add_waiting(self, routers: IntArray) -> None:
        for router in routers.tolist():
            for steps in np.split(self._steps[router], sorted(self._crash_steps.get(router, ()))):
                np.minimum.accumulate(steps[::-1], out=steps[::-1])

    def _get_last_us(self) -> int:
        return (self._grid.step_count - 1) * self._grid.step_us

    def _convert_period(self, start_us: int, end_us: int) -> tuple[int, int]:
        """Return the range of the steps in the half-open period."""
        step_us, step_count = self._grid
        first, end = (min(-(-time_us // step_us), step_count) for time_us in (start_us, end_us))
        return (first, end) if self._is_upload else (step_count - end, step_count - first)


def expand_counts(counts: IntArray) -> tuple[IntArray, IntArray]:
    """Return each index of `counts` that many times, and beside it the numbers from 0."""
    indices = np.repeat(np.arange(len(counts)), counts)
    return indices, np.arange(len(indices)) - (np.cumsum(counts) - counts)[indices]
