"""The conversion between a model's change and the int32 words of a contribution."""

import numpy as np

from orbitsplit.learning.codecs import MAX_FIXED_POINT_VALUE
from orbitsplit.learning.layout import Array, FloatArray, Layout

HIGH_WORD_UNIT = 2.0**31


class FixedPointFormat:
    """One word for each value of `layout`, then a high word for each value of `wide_names`."""

    def __init__(self, layout: Layout, scales: dict[str, float], wide_names: list[str]) -> None:
        self._value_count = layout.value_count
        self._scales = layout.flatten_tensors(
            {name: np.array(scale) for name, scale in scales.items()}
        )
        wide_slices = [layout.slices[name] for name in wide_names]
        self._wide_indices = np.r_[(slice(0), *wide_slices)].astype(np.intp)
        # The word count of each tensor, and then of each tensor's high words.
        self.segment_sizes = [
            indices.stop - indices.start for indices in (*layout.slices.values(), *wide_slices)
        ]

    def quantize_change(self, change: FloatArray) -> Array | None:
        """Return the int32 words, or None if a value is not finite or exceeds their range."""
        with np.errstate(all="ignore"):
            words = change * self._scales
            np.rint(words, out=words)
            if len(self._wide_indices):
                high_words = np.trunc(words[self._wide_indices] / HIGH_WORD_UNIT)
                words[self._wide_indices] -= high_words * HIGH_WORD_UNIT
                words = np.concatenate([words, high_words])
        if not float(np.maximum(words.max(), -words.min())) <= MAX_FIXED_POINT_VALUE:
            return None
        return words.astype(np.int32)

    def restore_change(self, words: Array) -> Array:
        """Return the change that the float64 `words`, or their mean, represent. Modifies `words`."""
        values = words[: self._value_count]
        values[self._wide_indices] += HIGH_WORD_UNIT * words[self._value_count :]
        change: Array = values / self._scales
        return change
