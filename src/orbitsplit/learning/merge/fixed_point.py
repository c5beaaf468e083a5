"""The conversion between a model's change and the int32 words of a contribution."""

import functools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from orbitsplit.learning.codecs import MAX_FIXED_POINT_VALUE
from orbitsplit.learning.kernels import is_available, native
from orbitsplit.learning.layout import Array, FloatArray, Layout, Tensors

HIGH_WORD_UNIT = 2.0**31
FRACTION_WORD_UNIT = 2.0**-31


class FixedPointFormat:
    """The words of `layout`, the high words of `wide_names`, and the fractions of `fine_names`."""

    def __init__(
        self, layout: Layout, scales: dict[str, float], wide_names: list[str], fine_names: list[str]
    ) -> None:
        self._layout, self._scales = layout, scales
        self._wide_indices = _list_indices(layout, wide_names)
        self._fine_indices = _list_indices(layout, fine_names)
        self._split_indices = [layout.value_count, layout.value_count + len(self._wide_indices)]
        # The tensors that have several words are quantised together, as one vector.
        long_names = list(dict.fromkeys(wide_names + fine_names))
        self._long_layout = layout.select_tensors(long_names)
        self._long_scales = self._list_scales(self._long_layout)
        self._long_indices = _list_indices(layout, long_names)
        self._long_wide_indices = _list_indices(self._long_layout, wide_names)
        self._long_fine_indices = _list_indices(self._long_layout, fine_names)
        # The segments are each tensor's first words, then its high words, and its fraction words.
        groups = enumerate((layout.slices, wide_names, fine_names))
        self.segment_keys = [(index, name) for index, names in groups for name in names]
        self.segment_sizes = [math.prod(layout.shapes[name]) for _, name in self.segment_keys]

    def _list_scales(self, layout: Layout) -> Array:
        return layout.flatten_tensors(
            {name: np.array(self._scales[name]) for name in layout.slices}
        )

    @functools.cached_property
    def _all_scales(self) -> Array:
        return self._list_scales(self._layout)

    @np.errstate(all="ignore")
    def quantize_change(self, changes: Tensors, dtype: type[np.floating[Any]]) -> Array | None:
        """Return the int32 words, or None if a value is not finite or exceeds their range.

        `changes` are rounded to `dtype` first.
        """
        words = np.empty(sum(self.segment_sizes), np.int32)
        low_words, high_words, fraction_words = np.split(words, self._split_indices)
        for name, part in self._layout.slices.items():
            if name not in self._long_layout.slices:
                # A scale is a power of 2, so float32 values need no wider product.
                value_type = np.float32 if changes[name].dtype == np.float32 else dtype
                values = np.ravel(changes[name]).astype(value_type, copy=False)
                if not _quantize_values(values, self._scales[name], low_words[part]):
                    return None
        values = self._long_layout.flatten_tensors(changes, dtype) * self._long_scales
        fine_values = (
            np.rint(values[self._long_fine_indices] / FRACTION_WORD_UNIT) * FRACTION_WORD_UNIT
        )
        values[self._long_fine_indices] = fine_values
        fraction_words[:] = (fine_values - np.rint(fine_values)) / FRACTION_WORD_UNIT
        np.rint(values, out=values)
        high_words[:] = high_values = np.trunc(values[self._long_wide_indices] / HIGH_WORD_UNIT)
        values[self._long_wide_indices] -= high_values * HIGH_WORD_UNIT
        low_words[self._long_indices] = values
        return words if _is_in_range(high_values) and _is_in_range(values) else None

    def restore_change(self, words: Array) -> Array:
        """Return the change that the float64 `words`, or their mean, represent. Modifies `words`."""
        values, high_words, fraction_words = np.split(words, self._split_indices)
        values[self._wide_indices] += HIGH_WORD_UNIT * high_words
        values[self._fine_indices] += FRACTION_WORD_UNIT * fraction_words
        change: Array = values / self._all_scales
        return change

    def restore_tensors(self, words: Array, names: Sequence[str]) -> Tensors:
        """Return the change of only `names` in one payload's `words`."""
        change = self.restore_change(words.astype(np.float64)) if names else words
        return {name: self._layout.view_tensor(change, name).copy() for name in names}


def _list_indices(layout: Layout, names: list[str]) -> Array:
    indices: Array = np.r_[(slice(0), *(layout.slices[name] for name in names))].astype(np.intp)
    return indices


def _quantize_values(values: Array, scale: float, words: Array) -> bool:
    """Write the rounded products, and return whether all are in range."""
    if values.dtype == np.float32 and is_available():
        return bool(native.quantize_values(values, scale, words.view(np.float32)))
    words[:] = products = np.rint(values * scale)
    return _is_in_range(products)


def _is_in_range(values: FloatArray) -> bool:
    return float(np.abs(values).max(initial=0)) <= MAX_FIXED_POINT_VALUE
