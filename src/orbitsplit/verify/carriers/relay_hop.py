"""A relay's own hop: the transfers that its passes can carry, and what each leads to."""

import heapq
from collections.abc import Callable
from functools import cached_property

import numpy as np

from orbitsplit.verify.links import FloatArray


class RelayHop:
    """Transfers of one of `part_count` equal parts, from sampled starts.

    Upward, a transfer's cost is its arrival at the core. Downward, it is minus the issue time of
    the status that it carries. Times are infinite if no transfer is left.
    """

    def __init__(
        self,
        starts_us: FloatArray,
        ends_us: FloatArray,
        costs_us: FloatArray,
        part_count: int,
        find_immediate_costs_us: Callable[[FloatArray], FloatArray] | None = None,
    ) -> None:
        """`find_immediate_costs_us` returns the costs of single transfers from exact start times."""
        order = np.argsort(starts_us + 1j * ends_us)
        self._starts_us, self._ends_us, self._costs_us = (
            column[order] for column in (starts_us, ends_us, costs_us)
        )
        self._part_count = part_count
        self._find_immediate_costs_us = find_immediate_costs_us

    def find_arrivals_us(self, ready_us: FloatArray) -> FloatArray:
        """Return the lowest cost that no part has to exceed, if they are sent from `ready_us` on."""
        if self._part_count == 1:
            sampled_us = find_minimum_from(self._starts_us, self._costs_us, ready_us)
            find_costs_us = self._find_immediate_costs_us
            return np.minimum(sampled_us, find_costs_us(ready_us)) if find_costs_us else sampled_us
        costs_us = np.unique(np.append(self._costs_us, np.inf))
        lows, highs = np.zeros(len(ready_us), np.int64), np.full(len(ready_us), len(costs_us) - 1)
        while len(open_indices := np.flatnonzero(lows < highs)):
            middles = (lows[open_indices] + highs[open_indices]) // 2
            fits = self._send_parts(ready_us[open_indices], costs_us[middles]) < np.inf
            highs[open_indices[fits]], lows[open_indices[~fits]] = middles[fits], middles[~fits] + 1
        arrivals_us: FloatArray = costs_us[highs]
        return arrivals_us

    def find_receptions_us(self, issued_us: FloatArray) -> FloatArray:
        """Return when the relay has all parts of what was issued at `issued_us`."""
        if self._part_count == 1:
            return find_minimum_from(-self._costs_us, self._ends_us, issued_us)
        return self._send_parts(issued_us, -issued_us)

    def _send_parts(self, times_us: FloatArray, max_costs_us: FloatArray) -> FloatArray:
        """Return when the parts end if each takes the next transfer within `max_costs_us`."""
        count, ends_us = len(self._starts_us), np.append(self._ends_us, np.inf)
        for _ in range(self._part_count):
            indices = np.searchsorted(self._starts_us, times_us)
            for level, minima_us in reversed(list(enumerate(self._range_minima_us))):
                indices = np.minimum(
                    indices + (minima_us[indices] > max_costs_us) * 2**level, count
                )
            times_us = ends_us[indices]
        return times_us

    @cached_property
    def _range_minima_us(self) -> list[FloatArray]:
        """A sparse table: by level, the lowest of the 2 ** level costs from each index on."""
        levels = [np.append(self._costs_us, np.inf)]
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
    return RelayHop(starts_us, ends_us, costs_us, 1)


def find_minimum_from(keys: np.ndarray, values: FloatArray, lowest_keys: FloatArray) -> FloatArray:
    """Return for each of `lowest_keys` the lowest value whose key is at least that, or infinity."""
    order = np.argsort(keys, kind="stable")
    minima = np.minimum.accumulate(np.append(values[order], np.inf)[::-1])[::-1]
    result: FloatArray = minima[np.searchsorted(keys[order], lowest_keys)]
    return result
