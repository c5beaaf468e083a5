"""The order in which a sensor trains on its clips."""

import array

import numpy as np

from orbitsplit.learning.layout import Array

_INCREMENT = 0x9E3779B97F4A7C15


class BatchSampler:
    """Draws batches without replacement, and reshuffles when all clips have been drawn.

    Each draw is one step of a Fisher-Yates shuffle with SplitMix64, as in kernels/native/front.h.
    """

    def __init__(self, clip_indices: Array, seed: int) -> None:
        if len(clip_indices) == 0:
            raise ValueError("clip_indices is empty")
        self._clip_indices = array.array("q", clip_indices.astype(np.int64).tobytes())
        self._random_state = seed % 2**64
        self._position = 0

    def draw_batch(self, batch_size: int) -> Array:
        """Return the next `batch_size` clip indices."""
        clips, position, batch = self._clip_indices, self._position, []
        clip_count = len(clips)
        for value in self._draw_words(batch_size):
            other = position + value % (clip_count - position)
            batch.append(clip := clips[other])
            clips[other], clips[position] = clips[position], clip
            position = (position + 1) % clip_count
        self._position = position
        return np.array(batch, np.int64)

    def _draw_words(self, count: int) -> list[int]:
        values = np.arange(1, count + 1, dtype=np.uint64) * _INCREMENT + self._random_state
        self._random_state = (self._random_state + count * _INCREMENT) % 2**64
        values = (values ^ values >> 30) * 0xBF58476D1CE4E5B9
        values = (values ^ values >> 27) * 0x94D049BB133111EB
        words: list[int] = (values ^ values >> 31).tolist()
        return words
