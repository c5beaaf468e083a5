"""Exact earliest arrivals between each router and the core, for every time of departure.

Upward, a router's *profile* gives when bytes that it holds can reach the core. Downward, the same
search runs with time reversed, and gives when the newest status that it can hold was issued.

A profile is an array with a row for each *segment*: a half-open range of departures, and their delay.
Segments are sorted and disjoint, and no departure in one arrives after a later one's. Bytes wait for
the next segment, but not across a crash of their router.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.contacts.rows import Rows
from orbitsplit.verify.carriers.core import Core
from orbitsplit.verify.intervals import invert_intervals
from orbitsplit.verify.links import FloatArray, IntArray
from orbitsplit.verify.run_records import RunRecords

STEPS_PER_PASS_WINDOW = 64
MAX_CELL_COUNT = 2**25  # of all routers' steps; a larger job has longer steps
_NO_SEGMENTS: IntArray = np.empty((0, 3), np.int64)

# It returns the durations of the hops of a router over links by index, from or until given times.
TimeHops = Callable[[int, IntArray, FloatArray], FloatArray]


class Grid(NamedTuple):
    """The bins of real losses."""

    step_us: int
    step_count: int


def create_grid(records: RunRecords) -> Grid:
    window_us = records.pass_window_us
    end_us = records.end_us + window_us
    cell_us = end_us * len(records.node_table.routers) // MAX_CELL_COUNT
    step_us = max(window_us // STEPS_PER_PASS_WINDOW, cell_us, 1)
    return Grid(step_us, end_us // step_us + 1)


class RouteTable:
    def __init__(self, grid: Grid, core: Core, is_upload: bool) -> None:
        self._step_us, self.end_us = grid.step_us, grid.step_us * grid.step_count
        self._core, self.is_upload = core, is_upload
        self._profiles: defaultdict[int, IntArray] = defaultdict(lambda: _NO_SEGMENTS)  # by router
        self._hops: list[IntArray] = []  # a segment, its sender and its receiver
        self._crashes_us: defaultdict[int, list[int]] = defaultdict(list)  # by router, ascending

    def add_crash(self, node: int, time_us: int) -> None:
        """No route waits at `node` across `time_us`."""
        first_us, _ = self._convert_period(time_us + 1, time_us + 1)
        self._crashes_us[node] = sorted([*self._crashes_us[node], first_us])

    def add_links(
        self, rows: Rows, durations_us: FloatArray, time_hops: TimeHops | None = None
    ) -> None:
        """With `time_hops`, `rows` have one router at their far end, and `durations_us` are minima."""
        senders, receivers = rows["source"], rows["destination"]
        if not self.is_upload:
            senders, receivers = receivers, senders
        last_us = np.minimum(rows["end_us"], self.end_us - 1)
        firsts_us, ends_us = self._convert_period(rows["start_us"].clip(min=0), last_us + 1)
        links, limits_us = np.arange(len(rows)), ends_us
        if time_hops and len(rows):
            links, firsts_us, ends_us, real_us = self._split_at_losses(
                int(senders[0]), firsts_us, ends_us, time_hops
            )
            durations_us = np.maximum(durations_us[links], real_us)
        delays_us = np.ceil(durations_us.clip(max=self.end_us)).astype(np.int64)
        ends_us = np.minimum(ends_us, limits_us[links] - delays_us)
        hops = np.stack([firsts_us, ends_us, delays_us, senders[links], receivers[links]], axis=1)
        self._hops.append(_join_segments(hops[firsts_us < ends_us], []))

    def search_routes(self) -> None:
        """This is the Bellman-Ford algorithm. A router passes on only its new segments."""
        hops, self._hops = np.vstack(self._hops), []
        incoming = {node: hops[group] for node, group in _group_indices(hops[:, 4]).items()}
        pending: dict[int, list[IntArray]] = {}  # by router, in the order of their visits
        for node, start_us, end_us in self._core.sinks:
            for first_us, last_us in invert_intervals(self._core.exempt_periods):
                period = max(start_us, first_us), min(end_us, last_us, self.end_us)
                if period[0] < period[1]:
                    segment = [*self._convert_period(*period), 0]
                    pending.setdefault(node, []).append(np.array([segment]))
        while pending:
            node = next(iter(pending))
            previous = self._profiles[node]
            self._profiles[node] = self._merge_segments(node, [previous, *pending.pop(node)])
            if node in incoming:
                senders, segments = self._extend_routes(node, previous, incoming[node])
                for sender, group in _group_indices(senders).items():
                    pending.setdefault(sender, []).append(segments[group])

    def look_up(self, routers: IntArray, times_us: FloatArray) -> FloatArray:
        """Return the arrival at the core, or the issue of the newest status. Each may be infinite."""
        last_us = self.end_us - 1
        times_us = np.ceil(times_us if self.is_upload else last_us - times_us).clip(0, last_us)
        arrivals_us = np.full(len(routers), np.inf)
        for router, group in _group_indices(routers).items():
            own_us = times_us[group].astype(np.int64)
            is_found, found_us = self._find_arrivals_us(router, self._profiles[router], own_us)
            arrivals_us[group[is_found]] = found_us
        return arrivals_us if self.is_upload else last_us - arrivals_us

    def find_receptions_us(
        self, routers: IntArray, issued_us: FloatArray, held_us: FloatArray
    ) -> FloatArray:
        """Return when each router got a status of `issued_us` or later, which it has at `held_us`."""
        last_us, receptions_us = self.end_us - 1, np.empty(len(routers))
        for router, group in _group_indices(routers).items():
            (firsts_us, ends_us, delays_us), crashes_us = (
                self._profiles[router].T,
                self._crashes_us[router],
            )
            limits_us = np.floor(last_us - issued_us[group])
            # The arrivals ascend between two crashes, and these shifts make all of them ascend.
            shifts_us, own_shifts_us = (
                np.searchsorted(crashes_us, times_us, "right") * 2 * self.end_us
                for times_us in (firsts_us, (last_us - held_us[group]).clip(min=0))
            )
            arrivals_us = firsts_us + delays_us + shifts_us
            indices = np.searchsorted(arrivals_us, limits_us + own_shifts_us, "right") - 1
            departures_us = np.minimum(ends_us[indices] - 1, limits_us - delays_us[indices])
            receptions_us[group] = last_us - departures_us
        return receptions_us

    def _find_arrivals_us(
        self, router: int, segments: IntArray, times_us: IntArray
    ) -> tuple[IntArray, IntArray]:
        """Return the indices of the `times_us` from which one of `segments` departs, and its arrivals."""
        positions = np.searchsorted(segments[:, 1], times_us, "right")
        indices = np.flatnonzero(positions < len(segments))
        times_us, (firsts_us, _, delays_us) = times_us[indices], segments[positions[indices]].T
        departures_us = np.maximum(times_us, firsts_us)
        epochs = np.searchsorted(self._crashes_us[router], [times_us, departures_us], "right")
        is_held = epochs[0] == epochs[1]
        return indices[is_held], (departures_us + delays_us)[is_held]

    def _extend_routes(
        self, router: int, previous: IntArray, hops: IntArray
    ) -> tuple[IntArray, IntArray]:
        """Return the senders and segments of `hops`, followed by what `router` adds to `previous`."""
        profile = self._profiles[router]
        if len(previous):
            known = previous[np.searchsorted(previous[:, 0], profile[:, 0], "right") - 1]
            is_known = (known[:, 0] <= profile[:, 0]) & (profile[:, 1] <= known[:, 1])
            profile = profile[~is_known | (known[:, 2] != profile[:, 2])]
        firsts_us, ends_us, delays_us, senders, _ = hops.T
        lows = np.searchsorted(profile[:, 1], firsts_us + delays_us, "right")
        links, offsets = expand_counts(np.searchsorted(profile[:, 0], ends_us + delays_us) - lows)
        direct = profile[lows[links] + offsets] + np.outer(delays_us[links], [-1, -1, 1])
        direct[:, :2] = direct[:, :2].clip(firsts_us[links, None], ends_us[links, None])
        # After a hop's last departure, the bytes can wait at `router` for a later segment.
        last, arrivals_us = self._find_arrivals_us(router, profile, ends_us - 1 + delays_us)
        last_us = ends_us[last] - 1
        waiting = np.stack([last_us, last_us + 1, arrivals_us - last_us], axis=1)
        return senders[np.append(links, last)], np.vstack([direct, waiting])

    def _merge_segments(self, router: int, parts: list[IntArray]) -> IntArray:
        """Return the profile with the earliest arrival of all `parts` for each departure."""
        segments, crashes_us = np.vstack(parts), self._crashes_us[router]
        edges_us = np.unique(np.append(segments[:, :2], np.array(crashes_us, np.int64)))
        lows, highs = np.searchsorted(edges_us, segments[:, :2].T)
        # A sparse table in reverse: each range is two blocks of 2 ** level, which halve in turn.
        levels, delays_us = np.frexp(highs - lows)[1] - 1, np.full(len(edges_us) - 1, self.end_us)
        for level in range(levels.max(), -1, -1):
            own, length = np.flatnonzero(levels == level), 2**level
            delays_us[length:] = np.minimum(delays_us[length:], delays_us[:-length])
            for indices in (lows[own], highs[own] - length):
                np.minimum.at(delays_us, indices, segments[own, 2])
        # Each crash shifts the later arrivals beyond the end, so that no earlier departure uses them.
        shifts_us = np.searchsorted(crashes_us, edges_us[:-1], "right") * 2 * self.end_us
        arrivals_us = np.append(edges_us[1:-1] + delays_us[1:] + shifts_us[1:], np.iinfo(int).max)
        later_us = np.minimum.accumulate(arrivals_us[::-1])[::-1] - shifts_us
        ends_us = np.minimum(edges_us[1:], np.minimum(later_us, self.end_us) - delays_us)
        profile = np.stack([edges_us[:-1], ends_us, delays_us], axis=1)
        return _join_segments(profile[edges_us[:-1] < ends_us], crashes_us)

    def _split_at_losses(
        self, router: int, firsts_us: IntArray, ends_us: IntArray, time_hops: TimeHops
    ) -> tuple[IntArray, IntArray, IntArray, FloatArray]:
        """Return the link, range and duration of the departures that start and end in the same bins."""

        def measure_hops(links: IntArray, times_us: IntArray) -> FloatArray:
            times_us = times_us if self.is_upload else self.end_us - 1 - times_us
            return np.ceil(time_hops(router, links, times_us.astype(np.float64)))

        step_us = self._step_us
        links, offsets = expand_counts((-(-ends_us // step_us) - firsts_us // step_us).clip(min=0))
        bins_us = (firsts_us[links] // step_us + offsets) * step_us
        starts_us, ends_us = np.clip([bins_us, bins_us + step_us], firsts_us[links], ends_us[links])
        early_us = measure_hops(links, starts_us)
        middles_us = starts_us + step_us - (starts_us + early_us.astype(np.int64)) % step_us
        middles_us = np.minimum(middles_us, ends_us)
        return (
            links.repeat(2),
            np.stack([starts_us, middles_us], axis=1).ravel(),
            np.stack([middles_us, ends_us], axis=1).ravel(),
            np.stack([early_us, measure_hops(links, ends_us - 1)], axis=1).ravel(),
        )

    def _convert_period(self, start_us: Any, end_us: Any) -> tuple[Any, Any]:
        """Return the half-open period in the search's direction of time."""
        if self.is_upload:
            return start_us, end_us
        return self.end_us - end_us, self.end_us - start_us


def _group_indices(nodes: IntArray) -> dict[int, IntArray]:
    order = np.argsort(nodes, kind="stable")
    keys, starts = np.unique(nodes[order], return_index=True)
    return dict(zip(keys.tolist(), np.split(order, starts[1:]), strict=False))


def _join_segments(segments: IntArray, breaks_us: list[int]) -> IntArray:
    """Join consecutive rows whose ranges meet outside `breaks_us`, and whose other columns agree."""
    is_first = np.isin(segments[:, 0], breaks_us)
    is_first[:1] = True
    is_first[1:] |= segments[1:, 0] != segments[:-1, 1]
    is_first[1:] |= (segments[1:, 2:] != segments[:-1, 2:]).any(axis=1)
    joined: IntArray = segments[is_first]
    joined[:, 1] = segments[np.roll(is_first, -1), 1]
    return joined


def expand_counts(counts: IntArray) -> tuple[IntArray, IntArray]:
    """Return each index of `counts` that many times, and beside it the numbers from 0."""
    indices = np.repeat(np.arange(len(counts)), counts)
    return indices, np.arange(len(indices)) - (np.cumsum(counts) - counts)[indices]
