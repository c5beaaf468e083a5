"""Corrects a BatchNorm layer's statistics for the server's step on the layer that feeds it.

An output channel's mean and variance follow from a few sums of its weights and from the input's
moments. All channels share the input, so the relays' statistics give those moments by least squares,
without a further pass or message. journal/running-statistics.md has the measurements.
"""

import numpy as np

from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.learning.merge.step_gains import NormalizedLayer

# The candidates for the share of an input channel's variance that differs among a kernel's positions
INDEPENDENT_SHARES = tuple(1 / 2**exponent for exponent in range(8))
MAX_VARIANCE_RATIO = 16.0


@np.errstate(all="ignore")
def compute_terms(layer: NormalizedLayer, tensors: Tensors) -> Array:
    """Return four float64 values for each output channel, in rows.

    They are its bias, the sum of its weights, the sum of their squares, and the sum of its kernels'
    squared sums.
    """
    weight = tensors[layer.weight_name].astype(np.float64)
    kernels = weight.reshape(*weight.shape[:2], -1)
    sums, squares = kernels.sum(axis=2), (kernels * kernels).sum(axis=2)
    bias = tensors[layer.bias_name] if layer.bias_name else np.zeros(len(weight))
    return np.stack([bias, sums.sum(axis=1), squares.sum(axis=1), (sums * sums).sum(axis=1)])


@np.errstate(all="ignore")
def correct_mean(mean: Array, measured_terms: Array, new_terms: Array) -> Array:
    """Return the mean under `new_terms`, given the `mean` under `measured_terms`."""
    (bias, sums), (bias_change, sum_change) = measured_terms[:2], (new_terms - measured_terms)[:2]
    # Small sums say little about the input. This divisor limits the shift to the norm of mean - bias.
    divisor = max(np.sum(sums * sums), np.sum(sum_change * sum_change))
    input_mean = np.sum(sums * (mean - bias)) / divisor if divisor else 0.0
    return _replace_finite(mean, mean + (input_mean * sum_change + bias_change))


@np.errstate(all="ignore")
def correct_variance(variance: Array, measured_terms: Array, new_terms: Array) -> Array:
    """Return the variance under `new_terms`, given the `variance` under `measured_terms`."""

    def compute_gains(terms: Array, share: float) -> Array:
        """Return each channel's variance over the input's."""
        gains: Array = share * terms[2] + (1 - share) * terms[3]
        return gains

    def compute_agreement(share: float) -> float:
        """This is highest if all channels imply the same variance of the input."""
        implied = variance[has_weights] / compute_gains(measured_terms, share)[has_weights]
        total = np.sum(implied)
        return float(total * total / np.sum(implied * implied)) if total else 0.0

    has_weights = measured_terms[2] > 0
    share = max(INDEPENDENT_SHARES, key=compute_agreement)
    ratios = compute_gains(new_terms, share) / compute_gains(measured_terms, share)
    ratios = np.clip(np.where(has_weights, ratios, 1), 1 / MAX_VARIANCE_RATIO, MAX_VARIANCE_RATIO)
    return _replace_finite(variance, variance * ratios)


def _replace_finite(statistic: Array, corrected: Array) -> Array:
    corrected = corrected.astype(statistic.dtype)
    return np.where(np.isfinite(corrected), corrected, statistic)
