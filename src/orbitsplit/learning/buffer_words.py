"""Selects the buffers that have high words or fraction words in a job's contributions."""

import numpy as np

from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.merge.buffers import list_channel_buffers
from orbitsplit.learning.merge.sentinels import has_large_value
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.scenario import Scenario

MIN_WIDE_INTEGER = 2**24  # Float32 does not hold every integer above it.


def select_buffer_words(
    scenario: Scenario, model: SplitModel, tensors: Tensors
) -> tuple[list[str], list[str]]:
    """Return `wide_buffer_names` and `fine_buffer_names` of `run.json`, for version 0's `tensors`."""
    # With that setting they stand for constants, whose size on the links must not double.
    narrow_names = () if scenario.model.omit_frozen_parameters else model.untrained_parameter_names
    names = [name for name in model.buffer_names if name not in narrow_names]
    float_names = [name for name in names if tensors[name].dtype.kind == "f"]
    wide_names = [
        name
        for name in names
        if name in float_names or has_large_value(tensors[name], MIN_WIDE_INTEGER)
    ]
    # A constant matrix, such as a filter bank, can be larger than the rest of the model.
    coarse_names = {*model.constant_buffer_names} - {*list_channel_buffers(tensors, float_names)}
    # The words of stored jobs depend on this exception for values that float32 does not hold.
    with np.errstate(over="ignore"):
        coarse_names = {
            name
            for name in coarse_names
            if np.array_equal(tensors[name].astype(np.float32), tensors[name])
        }
    return wide_names, [name for name in float_names if name not in coarse_names]
