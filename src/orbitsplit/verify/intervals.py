"""Sets of times, as sorted lists of instants or of half-open intervals."""

import bisect
import itertools
from collections.abc import Iterable
from operator import itemgetter

from orbitsplit.units import NEVER_US

Interval = tuple[int, int]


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


def find_time_outside(intervals: list[Interval], time_us: int) -> int:
    """Return the first time from `time_us` on that is in none of the merged `intervals`."""
    index = bisect.bisect_right(intervals, time_us, key=itemgetter(1))
    is_inside = index < len(intervals) and intervals[index][0] <= time_us
    return intervals[index][1] if is_inside else time_us


def intersect_majority(interval_sets: list[list[Interval]]) -> list[Interval]:
    """Return the times that are in at least half of the sets."""
    edges = sorted(
        edge
        for intervals in interval_sets
        for start_us, end_us in intervals
        for edge in ((start_us, 1), (end_us, -1))
    )
    majority, count = [], 0
    for (time_us, change), (next_us, _) in itertools.pairwise(edges):
        count += change
        if 2 * count >= len(interval_sets) and next_us > time_us:
            majority.append((time_us, next_us))
    return merge_intervals(majority)
