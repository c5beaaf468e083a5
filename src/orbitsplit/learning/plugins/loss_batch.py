"""What a loss sees of one step. It does not import PyTorch."""

from typing import Any, NamedTuple

import numpy as np

from orbitsplit.learning.layout import Array, FloatArray


class LossBatch(NamedTuple):
    """`targets` have a row for each clip. `logits` have one for each sensor, view and clip, in that order."""

    logits: FloatArray
    offsets: FloatArray  # by class: the logit adjustment, which `logits` lack
    targets: FloatArray
    is_labelled: Array
    batch_size: int  # of one sensor
    view_count: int | None  # None if `augment_batch` returns no tuple of views
    outputs: Any  # the `ModelOutputs`, or None if `forward` returned the logits alone

    def repeat_rows(self, values: Array) -> Array:
        """Return the clips' `values` in the order of `logits`."""
        batches = values.reshape(-1, 1, self.batch_size, *values.shape[1:])
        return np.repeat(batches, self.view_count or 1, axis=1).reshape(-1, *values.shape[1:])
