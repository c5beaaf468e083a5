"""Cross-entropy with logit adjustment, and the evaluation metrics.

kernels/native/back.h computes the same offsets and gradient within a fused step.
"""

from dataclasses import dataclass

import numpy as np

from orbitsplit.learning.layout import Array, FloatArray

ABSENT_CLASS_COUNT = 1e-8


@dataclass(frozen=True)
class Evaluation:
    """Test-set metrics. A class without test clips has recall NaN and is not in the macro mean."""

    accuracy: float
    macro_recall: float
    recalls: list[float]
    loss: float


def compute_logit_offsets(
    labels: Array, class_count: int, strength: float, smoothing: float
) -> FloatArray:
    """Return `strength` times the logarithm of each class's smoothed count among `labels`.

    Without `smoothing`, absent classes leave the softmax: a batch of one class has no gradient,
    and classes that never share a batch are never told apart.
    """
    added_count = ABSENT_CLASS_COUNT + smoothing * len(labels) / class_count
    counts = np.bincount(labels, minlength=class_count)
    offsets: FloatArray = (strength * np.log(counts + added_count)).astype(np.float32)
    return offsets


def compute_logit_gradient(
    logits: FloatArray, labels: Array, offsets: FloatArray, divisor: int
) -> FloatArray:
    """Return the gradient of the summed cross-entropy of `logits + offsets`, over `divisor`."""
    gradient = logits + offsets
    gradient -= gradient.max(axis=1, keepdims=True)
    # Smaller probabilities would become subnormal numbers in the backward pass, which are slow.
    np.maximum(gradient, -40, out=gradient)
    np.exp(gradient, out=gradient)
    gradient /= gradient.sum(axis=1, keepdims=True) * divisor
    gradient[np.arange(len(labels)), labels] -= 1 / divisor
    return gradient


def compute_evaluation(logits: FloatArray, labels: Array) -> Evaluation:
    """Return the metrics of `logits`. A clip with a non-finite logit counts as misclassified."""
    class_count = logits.shape[1]
    is_correct = (logits.argmax(axis=1) == labels) & np.isfinite(logits).all(axis=1)
    recalls = np.bincount(labels, is_correct, class_count) / np.bincount(labels, None, class_count)
    shifted = logits.astype(np.float64) - logits.max(axis=1, keepdims=True)
    losses = np.log(np.exp(shifted).sum(axis=1)) - shifted[np.arange(len(labels)), labels]
    return Evaluation(
        float(is_correct.mean()), float(np.nanmean(recalls)), recalls.tolist(), float(losses.mean())
    )
