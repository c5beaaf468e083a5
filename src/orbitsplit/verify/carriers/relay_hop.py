"""A relay's own hop: the transfers that its passes can carry, and what each leads to."""

import heapq
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, partial

import numpy as np

from orbitsplit.contacts.rows import Rows
from orbitsplit.verify.carriers.route_table import RouteTable, expand_counts
from orbitsplit.verify.links import BoolArray, FloatArray, IntArray

_MAX_COST_US = np.finfo(np.float64).max


@dataclass
class Passes:
    """A relay's contacts in one direction, and the durations of a part in each.

    Upward, a transfer's cost is its arrival at the core. Downward, it is minus the issue time of
    the status that it carries.
    """

    rows: Rows
    table: RouteTable
    add_losses: Callable[[FloatArray, FloatArray], FloatArray]  # to durations, by their starts
    plain_us: FloatArray
    mean_us: FloatArray

    def time_transfers(
        self, passes: IntArray, starts_us: FloatArray
    ) -> tuple[BoolArray, FloatArray, FloatArray]:
        """Return which transfers from `starts_us` fit their `passes`, and their ends and costs."""
        rows = self.rows
        starts_us = np.minimum(starts_us, rows["end_us"][passes])  # A start can be infinite.
        real_us = self.add_losses(starts_us, self.plain_us[passes])
        ends_us = starts_us + np.maximum(real_us, self.mean_us[passes])
        fits = (ends_us <= rows["end_us"][passes]) & (starts_us <= self.table.end_us)
        passes, starts_us, ends_us = passes[fits], starts_us[fits], ends_us[fits]
        if self.table.is_upload:
            return fits, ends_us, self.table.look_up(rows["destination"][passes], ends_us)
        return fits, ends_us, -self.table.look_up(rows["source"][passes], starts_us)

    def list_inner_transfers(
        self, times_us: FloatArray, max_costs_us: FloatArray
    ) -> tuple[IntArray, FloatArray, FloatArray]:
        """Return the index in `times_us`, the end and the cost of each start within a pass.

        It is at that time, or when the pass's satellite gets a status within `max_costs_us`.
        """
        passes, indices = _match_ranges(self.rows["start_us"], self.rows["end_us"], times_us)
        starts_us = times_us[indices]
        if not self.table.is_upload:
            last_us, first_costs_us, last_costs_us = self._status_ranges_us
            updated, waiting = _match_ranges(last_costs_us, first_costs_us, max_costs_us)
            held_us = self.table.find_receptions_us(
                self.rows["source"][updated], -max_costs_us[waiting], last_us[updated]
            )
            passes, indices = np.append(passes, updated), np.append(indices, waiting)
            starts_us = np.maximum(times_us[indices], np.append(starts_us, held_us))
        fits, ends_us, costs_us = self.time_transfers(passes, starts_us)
        is_allowed = costs_us <= max_costs_us[indices := indices[fits]]
        return indices[is_allowed], ends_us[is_allowed], costs_us[is_allowed]

    @cached_property
    def _status_ranges_us(self) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Each downlink's last start, and the costs of its first and of its last."""
        first_us, satellites = self.rows["start_us"], self.rows["source"]
        last_us = np.maximum(np.floor(self.rows["end_us"] - self.mean_us), first_us)
        look_up = partial(self.table.look_up, satellites)
        return last_us, -look_up(first_us), -look_up(last_us)


class RelayHop:
    """Transfers of one of `part_count` equal parts. The arrays have those that start with a pass.

    Without `passes`, none starts within a pass. Times are infinite if no transfer is left.
    """

    def __init__(
        self,
        starts_us: FloatArray,
        ends_us: FloatArray,
        costs_us: FloatArray,
        part_count: int = 1,
        passes: Passes | None = None,
    ) -> None:
        order = np.argsort(ends_us)
        self._starts_us, self._ends_us, self._costs_us = (
            np.append(column[order], np.inf) for column in (starts_us, ends_us, costs_us)
        )
        self._part_count, self._passes = part_count, passes

    def find_arrivals_us(self, ready_us: FloatArray) -> FloatArray:
        """Return the lowest cost that no part has to exceed, if they are sent from `ready_us` on."""
        if self._part_count == 1:
            arrivals_us = find_minimum_from(self._starts_us, self._costs_us, ready_us)
            if self._passes:
                indices, _, costs_us = self._passes.list_inner_transfers(ready_us, arrivals_us)
                np.minimum.at(arrivals_us, indices, costs_us)
            return arrivals_us
        arrivals_us, indices = np.full(len(ready_us), np.inf), np.arange(len(ready_us))
        while len(indices):  # Each iteration lowers the cost, until the parts no longer fit.
            max_costs_us = np.minimum(arrivals_us[indices] - 1, _MAX_COST_US)
            _, costs_us = self._send_parts(ready_us[indices], max_costs_us)
            indices = indices[fits := costs_us < np.inf]
            arrivals_us[indices] = costs_us[fits]
        return arrivals_us

    def find_receptions_us(self, issued_us: FloatArray) -> FloatArray:
        """Return when the relay has all parts of what was issued at `issued_us`."""
        return self._send_parts(issued_us, -issued_us)[0]

    def _send_parts(
        self, times_us: FloatArray, max_costs_us: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the end and the highest cost, if each part ends earliest within `max_costs_us`."""
        assert self._passes
        highest_us = np.full(len(times_us), -np.inf)
        for _ in range(self._part_count):
            first = self._find_first_transfers(times_us, max_costs_us)
            indices, inner_ends_us, inner_costs_us = self._passes.list_inner_transfers(
                times_us, max_costs_us
            )
            times_us, costs_us = self._ends_us[first], self._costs_us[first]
            np.minimum.at(times_us, indices, inner_ends_us)
            is_earliest = inner_ends_us == times_us[indices]
            costs_us[indices[is_earliest]] = inner_costs_us[is_earliest]
            highest_us = np.maximum(highest_us, costs_us)
        return times_us, highest_us

    def _find_first_transfers(self, times_us: FloatArray, max_costs_us: FloatArray) -> IntArray:
        """Return the index of the first that starts from `times_us` on, within `max_costs_us`."""
        last, indices = len(self._ends_us) - 1, np.searchsorted(self._ends_us, times_us)
        while True:
            for level, minima_us in reversed(list(enumerate(self._range_minima_us))):
                indices = np.minimum(indices + (minima_us[indices] > max_costs_us) * 2**level, last)
            if not (has_started := self._starts_us[indices] < times_us).any():
                return indices
            indices += has_started

    @cached_property
    def _range_minima_us(self) -> list[FloatArray]:
        """A sparse table: by level, the lowest of the 2 ** level costs from each index on."""
        levels = [self._costs_us]
        while (length := 2 ** (len(levels) - 1)) < len(self._costs_us):
            later_us = np.append(levels[-1][length:], np.full(length, np.inf))
            levels.append(np.minimum(levels[-1], later_us))
        return levels


def spread_portions(
    starts_us: FloatArray, ends_us: FloatArray, arrivals_us: FloatArray, portion_count: int
) -> RelayHop:
    """Return the hop in which each transfer takes one portion, unless it overlaps an earlier one."""
    indices, free_us = [], -np.inf
    for index in np.argsort(starts_us + 1j * ends_us).tolist():
        if starts_us[index] >= free_us:
            indices.append(index)
            free_us = ends_us[index]
    costs_us, earliest_us = np.full(len(starts_us), np.inf), [-np.inf] * portion_count
    for index in reversed(indices):  # The heap has the negated earliest arrivals from `index` on.
        heapq.heappushpop(earliest_us, -arrivals_us[index])
        costs_us[index] = -earliest_us[0]
    return RelayHop(starts_us, ends_us, costs_us)


def _match_ranges(
    firsts: np.ndarray, ends: np.ndarray, values: FloatArray
) -> tuple[IntArray, IntArray]:
    """Return the indices of each half-open range and each of `values` in it."""
    order = np.argsort(values)
    lows, highs = np.searchsorted(values[order], [firsts, ends])
    ranges, offsets = expand_counts((highs - lows).clip(min=0))
    return ranges, order[lows[ranges] + offsets]


def find_minimum_from(keys: np.ndarray, values: FloatArray, lowest_keys: FloatArray) -> FloatArray:
    """Return for each of `lowest_keys` the lowest value whose key is at least that, or infinity."""
    order = np.argsort(keys, kind="stable")
    minima = np.minimum.accumulate(np.append(values[order], np.inf)[::-1])[::-1]
    result: FloatArray = minima[np.searchsorted(keys[order], lowest_keys)]
    return result
