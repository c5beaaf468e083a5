"""The median, the trimmed mean and Krum of a round's payloads.

No result depends on the machine or on the order of arrival. A parameter's changes are aggregated
here. A buffer's are relative to different bases, so the commit selects among the values that they reach.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.learning.layout import Array, Tensors, list_slices
from orbitsplit.learning.merge.fixed_point import FixedPointFormat
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.threads import map_in_threads

BLOCK_VALUE_COUNT = 1 << 20  # of all contributions together
LIMB_BITS = 16  # Float64 holds a sum of BLOCK_VALUE_COUNT products of two limbs exactly.


class Aggregate(NamedTuple):
    change: Array  # in the order of the layout; of a tensor that has one word for each value
    buffer_changes: Tensors  # of the buffers and their flags, with a first axis for the payloads
    selected: list[int] | None  # the indices of Krum's payloads


def aggregate_words(
    settings: Strategy,
    word_format: FixedPointFormat,
    vectors: Sequence[Array],
    parameter_slices: Sequence[slice],
    buffer_names: Sequence[str],
) -> Aggregate:
    """Apply `settings.aggregation` to the int32 `vectors`. `buffer_names` include the flags."""
    rows = [word_format.restore_tensors(item, buffer_names) for item in vectors]
    buffer_changes = {name: np.stack([row[name] for row in rows]) for name in buffer_names}
    outlier_count = count_outliers(settings, len(vectors))
    if settings.aggregation != "krum":
        mean = compute_trimmed_mean(vectors, outlier_count)
        return Aggregate(word_format.restore_change(mean), buffer_changes, None)
    ranking = _rank_by_krum(_compute_squared_distances(vectors, parameter_slices), outlier_count)
    selected = ranking[: min(settings.krum_count, len(vectors) - outlier_count)].tolist()
    total = sum((vectors[index] for index in selected), np.zeros(len(vectors[0]), np.int64))
    return Aggregate(word_format.restore_change(total / len(selected)), buffer_changes, selected)


def count_outliers(settings: Strategy, count: int) -> int:
    """Return how many of `count` values are trimmed at each end, or may be corrupt under Krum."""
    if settings.aggregation == "median":
        return max(count - 1, 0) // 2
    return math.floor(Fraction(str(settings.outlier_fraction)) * count)


def select_values(
    settings: Strategy, values: Array, is_set: Array, selected: list[int] | None
) -> Array:
    """Return the mask of the `values` whose mean along the first axis is the robust aggregate.

    Only those of `is_set` take part. Equal values are ordered by their index.
    """
    if selected is not None:
        is_selected = np.zeros_like(is_set)
        is_selected[selected] = is_set[selected]
        return is_selected
    ranks = np.where(is_set, values, np.nan).argsort(axis=0, kind="stable").argsort(axis=0)
    counts = is_set.sum(axis=0)
    trim_counts = np.array([count_outliers(settings, n) for n in range(len(values) + 1)])[counts]
    is_kept: Array = (trim_counts <= ranks) & (ranks < counts - trim_counts)
    return is_kept


def _list_blocks(vectors: Sequence[Array], part: slice) -> list[slice]:
    """A block is never shorter than a row of Krum's Gram matrix, which each block updates."""
    count = len(vectors)
    blocks = list_slices(part.stop - part.start, max(BLOCK_VALUE_COUNT // count, count))
    return [
        slice(part.start + item.start, min(part.start + item.stop, part.stop)) for item in blocks
    ]


def compute_trimmed_mean(vectors: Sequence[Array], trim_count: int) -> Array:
    """Return each element's mean without its `trim_count` lowest and highest values."""

    def average_block(block: slice) -> Array:
        values = np.stack([vector[block] for vector in vectors]).T.copy()
        values.sort()
        kept = values[:, trim_count : len(vectors) - trim_count]
        mean: Array = kept.sum(axis=1, dtype=np.result_type(kept, np.int64)) / kept.shape[1]
        return mean

    blocks = _list_blocks(vectors, slice(0, len(vectors[0])))
    return np.concatenate(list(map_in_threads(average_block, blocks)))


def _compute_squared_distances(vectors: Sequence[Array], parts: Sequence[slice]) -> Array:
    """Each word is split into two limbs, so that the matrix product does not round."""
    count = len(vectors)
    products = np.zeros((2 * count, 2 * count), np.int64)
    for block in (block for part in parts for block in _list_blocks(vectors, part)):
        words = np.stack([vector[block] for vector in vectors], dtype=np.float64)
        high = np.rint(words * 2.0**-LIMB_BITS)
        limbs = np.concatenate([high, words - high * 2.0**LIMB_BITS])
        products += (limbs @ limbs.T).astype(np.int64)
    highs, mixed, lows = (
        products[:count, :count],
        products[:count, count:],
        products[count:, count:],
    )
    distances = np.zeros((count, count))
    for gram in (highs, mixed + mixed.T, lows):
        squares = np.diagonal(gram)
        distances = distances * 2.0**LIMB_BITS + (squares[:, None] + squares - 2 * gram)
    return distances


def _rank_by_krum(squared_distances: Array, outlier_count: int) -> NDArray[np.intp]:
    """A score is the sum over the nearest n - `outlier_count` - 2 others. The lowest comes first."""
    neighbor_count = max(len(squared_distances) - outlier_count - 2, 1)
    scores = np.sort(squared_distances)[:, 1 : neighbor_count + 1].sum(axis=1)
    return np.argsort(scores, kind="stable")
