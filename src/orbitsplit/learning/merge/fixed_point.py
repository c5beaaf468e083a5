"""The conversion between a model's change and the int32 words of a contribution."""

import math

import numpy as np

from orbitsplit.learning.codecs import MAX_FIXED_POINT_VALUE
from orbitsplit.learning.layout import CACHED_VALUE_COUNT, Array, FloatArray, Layout, list_slices

HIGH_WORD_UNIT = 2.0**31
FRACTION_WORD_UNIT = 2.0**-31


class FixedPointFormat:
    """The words of `layout`, the high words of `wide_names`, and the fractions of `fine_names`."""

    def __init__(
        self, layout: Layout, scales: dict[str, float], wide_names: list[str], fine_names: list[str]
    ) -> None:
        self._value_count = layout.value_count
        self._scales = layout.flatten_tensors(
            {name: np.array(scale) for name, scale in scales.items()}
        )
        wide_slices = [layout.slices[name] for name in wide_names]
        self._wide_indices = np.r_[(slice(0), *wide_slices)].astype(np.intp)
        fine_slices = [layout.slices[name] for name in fine_names]
        self._fine_indices = np.r_[(slice(0), *fine_slices)].astype(np.intp)
        self._split_indices = [self._value_count, self._value_count + len(self._wide_indices)]
        # The segments are each tensor's first words, then its high words, and its fraction words.
        groups = enumerate((layout.slices, wide_names, fine_names))
        self.segment_keys = [(index, name) for index, names in groups for name in names]
        self.segment_sizes = [math.prod(layout.shapes[name]) for _, name in self.segment_keys]

    @np.errstate(all="ignore")
    def quantize_change(self, change: Array) -> Array | None:
        """Return the int32 words, or None if a value is not finite or exceeds their range."""
        words, wide_indices = np.empty(sum(self.segment_sizes), np.int32), self._wide_indices
        low_words, high_words, fraction_words = np.split(words, self._split_indices)
        for part in list_slices(self._value_count, CACHED_VALUE_COUNT):
            values = change[part] * self._scales[part]
            fine_part = slice(*self._fine_indices.searchsorted([part.start, part.stop]))
            if len(indices := self._fine_indices[fine_part] - part.start):
                fine_values = np.rint(values[indices] / FRACTION_WORD_UNIT) * FRACTION_WORD_UNIT
                values[indices] = fine_values
                fraction_words[fine_part] = (
                    fine_values - np.rint(fine_values)
                ) / FRACTION_WORD_UNIT
            np.rint(values, out=values)
            wide_part = slice(*wide_indices.searchsorted([part.start, part.stop]))
            if len(indices := wide_indices[wide_part] - part.start):
                high_values = np.trunc(values[indices] / HIGH_WORD_UNIT)
                values[indices] -= high_values * HIGH_WORD_UNIT
                if not _is_in_range(high_values):
                    return None
                high_words[wide_part] = high_values
            if not _is_in_range(values):
                return None
            low_words[part] = values
        return words

    def restore_change(self, words: Array) -> Array:
        """Return the change that the float64 `words`, or their mean, represent. Modifies `words`."""
        values, high_words, fraction_words = np.split(words, self._split_indices)
        values[self._wide_indices] += HIGH_WORD_UNIT * high_words
        values[self._fine_indices] += FRACTION_WORD_UNIT * fraction_words
        change: Array = values / self._scales
        return change


def _is_in_range(values: FloatArray) -> bool:
    return float(np.maximum(values.max(), -values.min())) <= MAX_FIXED_POINT_VALUE
