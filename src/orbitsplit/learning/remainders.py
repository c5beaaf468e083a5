"""A node's memory is float32, so a large integer buffer also has the remainder of that rounding there.

The sum of both is exact up to a magnitude of 2^48. Versions and contributions hold no remainders.
"""

from collections.abc import Iterable

import numpy as np

from orbitsplit.learning.layout import Array, FloatArray, Tensors

REMAINDER_PREFIX = "remainder/"  # then the buffer's name


def compute_remainder(value: Array) -> FloatArray:
    return np.asarray(value.astype(np.float64) - value.astype(np.float32), np.float32)


def add_remainders(tensors: Tensors, names: Iterable[str]) -> Tensors:
    """Return `tensors` with the remainders of the buffers `names`."""
    return tensors | {REMAINDER_PREFIX + name: compute_remainder(tensors[name]) for name in names}


def get_exact_value(tensors: Tensors, name: str) -> Array:
    """Return a node's tensor `name`, in float64 if it has a remainder."""
    if (remainder := tensors.get(REMAINDER_PREFIX + name)) is None:
        return tensors[name]
    return np.asarray(tensors[name].astype(np.float64) + remainder)
