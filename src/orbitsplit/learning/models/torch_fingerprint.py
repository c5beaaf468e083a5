"""Identifies the function that a model's code computes, whatever its trained weights are."""

import math
import zlib
from collections.abc import Sequence

import numpy as np
import torch
from torch import nn

from orbitsplit.learning.seeding import CONSTRUCTION_SEED, seed_generators

_RELATIVE_TOLERANCE = 1e-2  # Another CPU type may round a quantising layer differently.


def compute_fingerprint(model: nn.Module, input_shape: tuple[int, ...]) -> list[float]:
    """Return one clip's logits after replacing the parameters with values seeded by their names.

    The list is empty if `model` rejects those values.
    """
    try:
        with torch.no_grad():
            for name, parameter in model.named_parameters():
                if parameter.is_floating_point() and not nn.parameter.is_lazy(parameter):
                    values = _draw_values(name, parameter.shape)
                    scale = math.sqrt(2 / max(1, math.prod(parameter.shape[1:])))
                    parameter.copy_(values * scale if parameter.ndim > 1 else values.sigmoid())
            seed_generators(CONSTRUCTION_SEED)
            model.eval()
            logits = model(_draw_values("", (2, *input_shape)))[0]
    except Exception:
        return []
    return logits.tolist() if logits.isfinite().all() else []


def is_other_function(actual: Sequence[float], expected: Sequence[float]) -> bool:
    """Return whether two fingerprints exist, and differ by more than rounding."""
    if not actual or not expected:
        return False
    if len(actual) != len(expected):
        return True
    return math.dist(actual, expected) > _RELATIVE_TOLERANCE * math.hypot(*expected)


def _draw_values(name: str, shape: Sequence[int]) -> torch.Tensor:
    # Only the legacy generator's sequence is the same in all versions of NumPy.
    generator = np.random.RandomState(zlib.crc32(name.encode()))
    return torch.tensor(generator.standard_normal(tuple(shape)), dtype=torch.float32)
