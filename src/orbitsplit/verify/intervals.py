"""Sets of times, as sorted lists of instants or of half-open intervals."""

import bisect
import itertools
from collections.abc import Callable, Iterable
from operator import itemgetter
from typing import TypeVar

import numpy as np

from orbitsplit.units import NEVER_US
from orbitsplit.verify.links import IntArray

GROUP_BATCH_ROW_COUNT = 2**17
# The waits that start within this many pass windows are judged on one selection of contacts.
PERIOD_IN_PASS_WINDOWS = 128

Interval = tuple[int, int]
Item = TypeVar("Item")


def group_by_period(
    items: Iterable[Item], get_start_us: Callable[[Item], int], pass_window_us: int
) -> list[list[Item]]:
    """Split `items`, which are in the order of their starts."""
    period_us = max(PERIOD_IN_PASS_WINDOWS * pass_window_us, 1)
    groups = itertools.groupby(items, key=lambda item: get_start_us(item) // period_us)
    return [list(group) for _, group in groups]


def has_time_in_range(sorted_times_us: list[int], start_us: int, end_us: int) -> bool:
    index = bisect.bisect_left(sorted_times_us, start_us)
    return index < len(sorted_times_us) and sorted_times_us[index] <= end_us


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start_us, end_us in sorted(intervals):
        if merged and start_us <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_us))
        else:
            merged.append((start_us, end_us))
    return merged


def find_time_inside(intervals: list[Interval], time_us: int) -> int:
    """Return the first time from `time_us` on in the disjoint, half-open `intervals`."""
    index = bisect.bisect_right(intervals, time_us, key=itemgetter(1))
    return max(time_us, intervals[index][0]) if index < len(intervals) else NEVER_US


def measure_overlap_us(intervals: list[Interval], start_us: int, end_us: int) -> int:
    """Return how much of the range is in the sorted, disjoint `intervals`."""
    first = bisect.bisect_right(intervals, start_us, key=itemgetter(1))
    end = bisect.bisect_left(intervals, end_us, key=itemgetter(0))
    return sum(
        max(0, min(last_us, end_us) - max(first_us, start_us))
        for first_us, last_us in intervals[first:end]
    )


def add_running_time(stopped: list[Interval], time_us: int, duration_us: int) -> int:
    """Return when a clock that stops in the merged intervals has run `duration_us` more."""
    for first_us, last_us in stopped[bisect.bisect_right(stopped, time_us, key=itemgetter(1)) :]:
        if time_us + duration_us < first_us:
            break
        duration_us -= max(first_us - time_us, 0)
        time_us = last_us
    return time_us + duration_us


def split_groups(groups: IntArray) -> list[IntArray]:
    """Return the indices of `groups` in batches of whole groups, by ascending group.

    A computation for each batch needs temporary arrays of only about `GROUP_BATCH_ROW_COUNT` rows.
    """
    order = np.argsort(groups, kind="stable")
    ordered = groups[order]
    starts = np.unique(np.searchsorted(ordered, ordered[::GROUP_BATCH_ROW_COUNT]))
    return np.split(order, starts[1:])


def intersect_majority(
    owners: IntArray, starts_us: IntArray, ends_us: IntArray, owner_count: int
) -> list[Interval]:
    """Return the times at which at least half of the owners are in an interval of their own."""

    def list_outermost_edges(rows: IntArray) -> IntArray:
        edges_us = np.concatenate((starts_us[rows], ends_us[rows]))
        changes = np.repeat([1, -1], len(rows))
        # The sort is stable, so starts precede equal ends.
        order = np.lexsort((edges_us, np.tile(owners[rows], 2)))
        # An owner counts once: from the start of its first open interval to the end of its last.
        order = order[np.cumsum(changes[order]) == (changes[order] > 0)]
        return np.stack((edges_us[order], changes[order]))

    edges_us, changes = np.hstack(list(map(list_outermost_edges, split_groups(owners))))
    order = np.argsort(edges_us)
    edges_us, counts = edges_us[order], np.cumsum(changes[order])
    indices = np.flatnonzero((2 * counts[:-1] >= owner_count) & (np.diff(edges_us) > 0))
    return merge_intervals(
        zip(edges_us[indices].tolist(), edges_us[indices + 1].tolist(), strict=True)
    )


def invert_intervals(intervals: list[Interval]) -> list[Interval]:
    """Return the complement of the merged `intervals`."""
    edges_us = [0, *(edge_us for interval in intervals for edge_us in interval), NEVER_US]
    return [pair for pair in zip(edges_us[::2], edges_us[1::2], strict=True) if pair[0] < pair[1]]


def unite_intervals(starts_us: IntArray, ends_us: IntArray) -> list[Interval]:
    """Return `merge_intervals` of many intervals."""
    order = np.argsort(starts_us)
    starts_us, ends_us = starts_us[order], np.maximum.accumulate(ends_us[order])
    is_first = np.ones(len(order), np.bool_)
    is_first[1:] = starts_us[1:] > ends_us[:-1]
    edges_us = starts_us[is_first].tolist(), ends_us[np.roll(is_first, -1)].tolist()
    return list(zip(*edges_us, strict=True))
