"""Buffer elements whose initial value means "no value yet", such as an observer's infinite minimum.

No difference from such a sentinel is usable, and a mean must omit it. So it counts as 0, and a
contribution has a flag that says whether the element is set. The mean is over the set ones.
"""

from collections.abc import Sequence

import numpy as np

from orbitsplit.learning.layout import Array
from orbitsplit.learning.remainders import is_rounding

FLAG_PREFIX = "is_set/"  # then the buffer's name
MIN_SENTINEL_MAGNITUDE = 2**31  # One less in an integer tensor, for the largest int32.
MIN_LARGE_MAGNITUDE = 2048  # A float32 difference from such a value has an error of 1e-4 or more.


def has_large_value(tensor: Array, min_magnitude: int = MIN_LARGE_MAGNITUDE) -> bool:
    """Return whether an element is NaN, or has at least `min_magnitude`."""
    return not (np.abs(tensor.astype(np.float64)) < min_magnitude).all()


class LargeBuffer:
    """A buffer that `has_large_value` in version 0. `has_sentinel` is a mask of its shape."""

    @np.errstate(over="ignore")
    def __init__(self, initial_value: Array) -> None:
        self._initial_value = initial_value
        self._session_value = initial_value.astype(np.float32)
        self._is_integer = initial_value.dtype.kind != "f"
        min_magnitude = MIN_SENTINEL_MAGNITUDE - self._is_integer
        self.has_sentinel = ~(np.abs(initial_value.astype(np.float64)) < min_magnitude)

    @np.errstate(over="ignore")
    def find_unset(self, values: Array) -> Array:
        """Return the mask of the elements that hold their sentinel."""
        if self._is_integer and values.dtype != np.float32:
            is_equal = is_rounding(values.astype(np.float64), self._initial_value)
            return np.asarray(self.has_sentinel & is_equal)
        initial, values = self._session_value, values.astype(np.float32)
        is_initial = (values == initial) | (np.isnan(values) & np.isnan(initial))
        return np.asarray(self.has_sentinel & is_initial)

    def find_initial_large(self, values: Array) -> Array:
        """Return the mask of the elements that hold their initial value, if that is large."""
        is_large = np.abs(self._session_value) >= MIN_LARGE_MAGNITUDE
        return np.asarray(is_large & (values.astype(np.float32) == self._session_value))

    def clear_sentinels(self, values: Array) -> Array:
        """Return `values` in float64, with 0 for each sentinel."""
        return np.where(self.find_unset(values), 0, values.astype(np.float64))

    def compute_change(
        self, base: Array, terms: Sequence[tuple[Array, int]]
    ) -> tuple[Array, Array]:
        """Return the mean change of the (values, clip count) `terms` from `base`, and the flags.

        `base` is the version's tensor. A value that equals its rounding is unchanged.
        """
        totals, counts = np.zeros(base.shape), np.zeros(base.shape)
        for values, count in [term for term in terms if term[1]] or [(base, 1)]:
            is_unchanged = is_rounding(values, base)
            totals += count * self.clear_sentinels(np.where(is_unchanged, base, values))
            counts += count * ~self.find_unset(values)
        change = totals / np.maximum(counts, 1) - self.clear_sentinels(base)
        return np.asarray(change), np.asarray(counts > 0)[self.has_sentinel]

    def merge_change(self, parent: Array, change: Array, flags: Array, fraction: float) -> Array:
        """Return the elements of `has_sentinel` in the next version.

        `change` is the mean of value - `parent`, with 0 for sentinels. `flags` is the mean flag.
        """
        mask = self.has_sentinel
        start = self.clear_sentinels(parent)[mask]
        mean = (start + np.asarray(change)[mask]) / np.where(flags > 0, flags, 1)
        values = np.where(self.find_unset(parent)[mask], mean, start + fraction * (mean - start))
        values = (np.rint(values) if self._is_integer else values).astype(parent.dtype)
        return np.where(flags > 0, values, self._initial_value[mask])
