"""The median, the trimmed mean and Krum of a round's payloads.

Sums are computed in integers, so no result depends on the machine or on the order of arrival.
"""

import math
from collections.abc import Sequence
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from orbitsplit.learning.layout import Array, list_slices
from orbitsplit.learning.merge.fixed_point import FixedPointFormat
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.threads import map_in_threads

BLOCK_VALUE_COUNT = 1 << 20  # of all contributions together
LIMB_BITS = 16  # Float64 holds a sum of BLOCK_VALUE_COUNT products of two limbs exactly.


def aggregate_words(
    settings: Strategy,
    word_format: FixedPointFormat,
    vectors: Sequence[Array],
    parameter_slices: Sequence[slice],
) -> Array:
    """Return the change that `settings.aggregation` makes of the int32 `vectors`."""
    count = len(vectors)
    outlier_count = math.floor(Fraction(str(settings.outlier_fraction)) * count)
    if settings.aggregation == "krum":
        ranking = _rank_by_krum(
            _compute_squared_distances(vectors, parameter_slices), outlier_count
        )
        selected = ranking[: min(settings.krum_count, count - outlier_count)]
        total = sum((vectors[index] for index in selected), np.zeros(len(vectors[0]), np.int64))
        return word_format.restore_change(total / len(selected))
    trim_count = (count - 1) // 2 if settings.aggregation == "median" else outlier_count
    change = word_format.restore_change(_compute_trimmed_mean(vectors, trim_count))
    if len(indices := word_format.long_indices):  # A value of several words is ordered as a whole.
        values = [
            word_format.restore_change(words.astype(np.float64))[indices] for words in vectors
        ]
        change[indices] = _compute_trimmed_mean(values, trim_count)
    return change


def _list_blocks(vectors: Sequence[Array], part: slice) -> list[slice]:
    """A block is never shorter than a row of Krum's Gram matrix, which each block updates."""
    count = len(vectors)
    blocks = list_slices(part.stop - part.start, max(BLOCK_VALUE_COUNT // count, count))
    return [
        slice(part.start + item.start, min(part.start + item.stop, part.stop)) for item in blocks
    ]


def _compute_trimmed_mean(vectors: Sequence[Array], trim_count: int) -> Array:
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
