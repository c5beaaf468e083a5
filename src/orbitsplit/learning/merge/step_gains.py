"""The size of each tensor's normalised step, as a multiple of the strategy's step size.

Relays measure running statistics before the server's step, so that step must not change them
much. journal/running-statistics.md has the measurements.
"""

import math

import msgspec
import numpy as np

from orbitsplit.learning.layout import Array

FULL_STEP_FAN_IN = 512
UPSTREAM_VECTOR_GAIN = 0.25
UPSTREAM_RELATIVE_GAIN = 14.0
UPSTREAM_FULL_STEP_FAN_IN = 144
MIN_SQUARED_ROW_NORM = 0.25  # A weight that starts at zero must move too.
MAX_OUTPUT_GAIN = 2.0


class NormalizedLayer(msgspec.Struct, frozen=True):
    """A convolution or linear layer whose output is the only input of one BatchNorm layer."""

    mean_name: str  # of that layer's running statistics
    variance_name: str
    weight_name: str
    bias_name: str | None = None


class ParameterRoles(msgspec.Struct, frozen=True):
    """All are empty unless running statistics depend on a trained parameter."""

    upstream_names: tuple[str, ...] = ()  # on which running statistics depend
    output_names: tuple[str, ...] = ()  # of the weight nearest to the logits, unless it is upstream
    normalized_layers: tuple[NormalizedLayer, ...] = ()


NO_ROLES = ParameterRoles()


def compute_step_gain(name: str, parameter: Array, roles: ParameterRoles) -> float:
    """Return the root mean square of the direction of the tensor `name`."""
    is_upstream = name in roles.upstream_names
    if parameter.ndim < 2 or not parameter.size:
        return UPSTREAM_VECTOR_GAIN if is_upstream else 1.0
    fan_in = parameter[0].size
    gain = min(1.0, math.sqrt(FULL_STEP_FAN_IN / fan_in))
    if is_upstream:
        # A normalised output depends only on a weight's direction, so the step is relative.
        mean_square = max(float(np.mean(parameter * parameter)), MIN_SQUARED_ROW_NORM / fan_in)
        fraction = min(1.0, fan_in / UPSTREAM_FULL_STEP_FAN_IN)
        return min(gain, UPSTREAM_RELATIVE_GAIN * math.sqrt(fraction * mean_square))
    if name in roles.output_names and fan_in < FULL_STEP_FAN_IN:
        # Normalised features cannot grow, so this weight alone must give the logits their scale.
        return min(MAX_OUTPUT_GAIN, FULL_STEP_FAN_IN / fan_in)
    return gain
