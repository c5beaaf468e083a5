"""Decides whether a model computes the logits that its job has stored, on any type of CPU."""

import contextlib
import itertools
from collections.abc import Callable

import numpy as np

from orbitsplit.learning.layout import Array, FloatArray, Tensors
from orbitsplit.learning.models.torch_reference import TIE_DISTANCE, TOLERANCE, is_close

_PERTURBATION_COUNT = 2  # each in both directions
_NOISE_FACTOR = 3


@np.errstate(all="ignore")
def has_same_logits(
    compute_logits: Callable[[Tensors, FloatArray], FloatArray],
    tensors: Tensors,
    clips: FloatArray,
    expected: FloatArray,
) -> bool:
    """A quantising layer can amplify rounding without bound, so that is measured, not assumed.

    Beyond TOLERANCE, the logits may differ by as much as a tiny change of all values alters them.
    """
    actual = compute_logits(tensors, clips)
    if is_close(actual, expected, TOLERANCE, 0):
        return True
    for change in itertools.product(range(_PERTURBATION_COUNT), (TIE_DISTANCE, -TIE_DISTANCE)):
        perturbed = {name: _perturb_array(value, *change) for name, value in tensors.items()}
        with contextlib.suppress(Exception):  # A layer may accept only its exact constants.
            noise = compute_logits(perturbed, _perturb_array(clips, *change)) - actual
            norm = float(np.linalg.norm(noise[np.isfinite(noise)]))
            if is_close(actual, expected, TOLERANCE, _NOISE_FACTOR * norm):
                return True
    return False


def _perturb_array(value: Array, seed: int, distance: float) -> Array:
    """Tied tensors stay equal. An integer is kept, because it may be an index or a mask."""
    if value.dtype.kind != "f":
        return value
    noise = np.random.default_rng(seed).standard_normal(value.shape, np.float32)
    return np.where(value == value.round(), value, value * (1 + distance * noise)).astype(
        value.dtype
    )
