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


@np.errstate(all="ignore")
def is_rounding(values: Array, original: Array) -> Array:
    """Return the mask of the `values` that equal `original` as a node holds it.

    Float64 `values` of an integer tensor are a float32 plus its remainder.
    """
    is_equal = values == original.astype(values.dtype)
    if values.dtype == np.float64 and original.dtype.kind != "f":
        rounded = original.astype(np.float32).astype(np.float64) + compute_remainder(original)
        is_equal |= values == rounded
    return np.asarray(is_equal)


@np.errstate(all="ignore")
def restore_precision(values: Array, original: Array) -> Array:
    """Return `values` in the type of `original`, and exact where they are its rounding."""
    return np.where(is_rounding(values, original), original, values.astype(original.dtype))
