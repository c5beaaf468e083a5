"""The order in which a sensor trains on its clips."""

import numpy as np

from orbitsplit.learning import kernels
from orbitsplit.learning.layout import Array

_INCREMENT = 0x9E3779B97F4A7C15


class BatchSampler:
    """Draws batches without replacement, and reshuffles when all clips have been drawn."""

    def __init__(self, clip_indices: Array, seed: int) -> None:
        if len(clip_indices) == 0:
            raise ValueError("clip_indices is empty")
        self._clip_indices = clip_indices.astype(np.int32)
        self._position, self._random_state = 0, seed % 2**64

    def draw_batch(self, batch_size: int) -> Array:
        """Return the next `batch_size` clip indices."""
        batch = np.empty(batch_size, np.int32)
        draw_clips = kernels.native.draw_clips if kernels.is_available() else _draw_clips
        self._position, self._random_state = draw_clips(
            self._clip_indices, self._position, self._random_state, batch
        )
        return batch.astype(np.int64)


def _draw_clips(clips: Array, position: int, state: int, batch: Array) -> tuple[int, int]:
    """Each draw is one step of a Fisher-Yates shuffle with SplitMix64, as in kernels/native/front.h."""
    for index in range(len(batch)):
        value = state = (state + _INCREMENT) % 2**64
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
        other = position + (value ^ value >> 31) % (len(clips) - position)
        batch[index], clips[other] = clips[other], clips[position]
        clips[position], position = batch[index], (position + 1) % len(clips)
    return position, state
