"""Which pairs of satellites are linked when each has a limited number of crosslink terminals.

Time is divided into periods, and these into epochs. For a period, all terminals but one go to the
nearest satellites that stay in range throughout. Those links alone would leave each shell or plane
isolated, so in each epoch the free terminals go to any satellites in range, in a fixed pseudo-random
order, and first to those that stay in range throughout the epoch (journal/constellations.md).

The pairs of an epoch depend only on the orbits, so every block of the plan agrees on them.
"""

import functools
from collections.abc import Callable, Iterable

import numpy as np

from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.orbits.constellation import Orbits
from orbitsplit.orbits.visibility import (
    STEP_S,
    Intervals,
    find_crosslinks,
    intersect_intervals,
    select_visible_pairs,
)

EPOCH_S = 15 * STEP_S
EPOCHS_PER_PERIOD = 8
CANDIDATES_PER_TERMINAL = 4  # of the nearest satellites, for a period's links
MAX_COORDINATE_KM = 50_000  # It keeps the products of `_list_nearest_pairs` exact.
MAX_DISTANCE_ROW_COUNT = 128  # at a time, so that the matrix stays in the CPU cache
# A free satellite is tested against this many others in each direction of the order, in turn.
OFFSET_COUNTS = (16, 64, 256, 1024)
MAX_BATCH_PAIR_COUNT = 1 << 16

Pair = tuple[int, int]


class TerminalSchedule:
    """With `shell_index`, only satellites of different shells are linked."""

    def __init__(
        self,
        orbits: Orbits,
        terminal_count: int,
        range_km: float,
        shell_index: IntArray | None = None,
    ) -> None:
        self._orbits, self._range_km, self._shell_index = orbits, range_km, shell_index
        self._terminal_count = terminal_count
        # NumPy keeps the stream of `RandomState` unchanged between its versions.
        self._order = np.random.RandomState(0).permutation(orbits.satellite_count)

    def __getstate__(self) -> dict[str, object]:
        return {name: value for name, value in vars(self).items() if name != "_get_period_keys"}

    def find_crosslinks(self, start_s: int, end_s: int) -> Intervals:
        """Return the intervals in which a pair is both assigned and visible."""
        epochs = range(start_s // EPOCH_S, -(-end_s // EPOCH_S))
        keys = [
            self._get_period_keys(epoch // EPOCHS_PER_PERIOD)[epoch % EPOCHS_PER_PERIOD]
            for epoch in epochs
        ]
        pair_keys, pair_indices = np.unique(np.concatenate(keys), return_inverse=True)
        is_assigned = np.zeros((len(pair_keys), len(epochs) + 2), bool)
        columns = np.repeat(np.arange(len(epochs)) + 1, list(map(len, keys)))
        is_assigned[pair_indices, columns] = True
        pair_indices, edges = np.nonzero(is_assigned[:, 1:] != is_assigned[:, :-1])
        edges_s, count = (epochs.start + edges) * EPOCH_S, self._orbits.satellite_count
        pairs = np.stack(np.divmod(pair_keys, count))
        visible = find_crosslinks(self._orbits, pairs, self._range_km, start_s, end_s)
        owners = np.searchsorted(pair_keys, visible.first * count + visible.second)
        return intersect_intervals(visible, owners, pair_indices[::2], edges_s[::2], edges_s[1::2])

    @functools.cached_property
    def _get_period_keys(self) -> Callable[[int], list[IntArray]]:
        return functools.lru_cache(maxsize=4)(self._assign_period)

    def _assign_period(self, period: int) -> list[IntArray]:
        """Return each epoch's pairs, as `first * satellite_count + second`."""
        count, step_count = self._orbits.satellite_count, EPOCH_S // STEP_S
        samples = period * EPOCHS_PER_PERIOD * step_count + np.arange(
            EPOCHS_PER_PERIOD * step_count + 1.0
        )
        position_km = self._orbits.sample_positions_km(samples * STEP_S, STEP_S)
        free_counts = [self._terminal_count - 1] * count
        period_pairs: set[Pair] = set()
        if self._terminal_count > 1:
            nearest = _list_nearest_pairs(
                position_km[:, :, ::step_count], CANDIDATES_PER_TERMINAL * self._terminal_count
            )
            lasting = select_visible_pairs(position_km, nearest, self._range_km, throughout=True)
            _assign_pairs(lasting.T.tolist(), free_counts, period_pairs)
        keys = []
        for first in range(0, EPOCHS_PER_PERIOD * step_count, step_count):
            pairs = set(period_pairs)
            epoch_km = np.ascontiguousarray(position_km[:, :, first : first + step_count + 1])
            self._assign_epoch(epoch_km, [free_count + 1 for free_count in free_counts], pairs)
            keys.append(np.array([lower * count + higher for lower, higher in pairs], np.int64))
        return keys

    def _assign_epoch(
        self, position_km: FloatArray, free_counts: list[int], pairs: set[Pair]
    ) -> None:
        for throughout in (True, False):
            for offset_count in OFFSET_COUNTS:
                free = self._order[np.array(free_counts)[self._order] > 0]
                offsets = np.arange(1, min(offset_count, len(free) // 2) + 1)[:, None]
                batch_size = MAX_BATCH_PAIR_COUNT // (len(free) + 1) + 1
                for start in range(0, len(offsets), batch_size):
                    indices = offsets[start : start + batch_size] + np.arange(len(free))
                    second = free.take(indices.ravel(), mode="wrap")
                    batch = np.stack([np.tile(free, len(indices)), second])
                    if (shells := self._shell_index) is not None:
                        batch = batch.compress(shells[batch[0]] != shells[batch[1]], axis=1)
                    batch = select_visible_pairs(
                        position_km, batch, self._range_km, throughout=throughout
                    )
                    _assign_pairs(batch.T.tolist(), free_counts, pairs)
                if offset_count >= len(free) // 2:  # All pairs of free satellites were tested.
                    break


def _assign_pairs(
    candidates: Iterable[list[int]], free_counts: list[int], pairs: set[Pair]
) -> None:
    """Add to `pairs` each candidate in turn whose satellites both have a free terminal."""
    for first, second in candidates:
        if free_counts[first] and free_counts[second]:
            pair = (first, second) if first < second else (second, first)
            if pair not in pairs:
                pairs.add(pair)
                free_counts[first] -= 1
                free_counts[second] -= 1


def _list_nearest_pairs(position_km: FloatArray, neighbor_count: int) -> IntArray:
    """Return each satellite's pairs of least mean squared distance, in ascending order of that.

    All values are integers below 2**53 and no two keys are equal, so neither the rounding of BLAS
    nor the algorithm of `partition` can change the result.
    """
    count = position_km.shape[1]
    tracks = position_km.clip(-MAX_COORDINATE_KM, MAX_COORDINATE_KM).round()
    tracks = tracks.transpose(1, 0, 2).reshape(count, -1)
    norms = np.square(tracks).sum(axis=1)
    # A row of `left @ right` is (squared distance - the row's norm) * count + the column.
    left = np.column_stack([tracks * (-2 * count), np.ones(count)])
    right = np.vstack([tracks.T, norms * count + np.arange(count)])
    kept_count = min(neighbor_count + 1, count)  # with the satellite itself
    nearest = [
        np.partition(left[start : start + MAX_DISTANCE_ROW_COUNT] @ right, kept_count - 1)[
            :, :kept_count
        ].astype(np.int64)
        for start in range(0, count, MAX_DISTANCE_ROW_COUNT)
    ]
    relative_distances, second = np.divmod(np.concatenate(nearest), count)
    distances = (relative_distances + norms.astype(np.int64)[:, None]).ravel()
    first, second = np.repeat(np.arange(count), kept_count), second.ravel()
    order = np.lexsort((second, first, distances))
    pairs: IntArray = np.stack([first, second])[:, order[(first != second)[order]]]
    return pairs
