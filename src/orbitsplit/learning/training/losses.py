"""Cross-entropy with logit adjustment: over a softmax, or for several labels over each sigmoid.

kernels/native/back.h computes the softmax's offsets and gradient within a fused step.
"""

import numpy as np

from orbitsplit.learning.layout import Array, FloatArray

ABSENT_CLASS_COUNT = 1e-8


def encode_labels(labels: Array, class_count: int) -> Array:
    """Return one item for each clip, as sensors send it: a class index, or a bit for each class."""
    if labels.ndim == 1:
        return labels.astype(np.min_scalar_type(class_count))
    bits = np.packbits(labels, axis=1)
    return bits.view(f"V{bits.shape[1]}").reshape(-1)


def is_multilabel(encoded_labels: Array) -> bool:
    return encoded_labels.dtype.kind == "V"


def decode_labels(encoded_labels: Array, class_count: int) -> Array:
    """Return N class indices, or N x classes of 0 and 1."""
    if not is_multilabel(encoded_labels):
        return encoded_labels
    return np.unpackbits(encoded_labels[:, None].view(np.uint8), axis=1, count=class_count)


def compute_logit_offsets(
    labels: Array, class_count: int, strength: float, smoothing: float
) -> FloatArray:
    """Return `strength` times the logarithm of each class's smoothed count among `labels`.

    Without `smoothing`, absent classes leave the softmax: a batch of one class has no gradient,
    and classes that never share a batch are never told apart. For several labels, the count is
    replaced by the class's odds among `labels`, over its odds among equally frequent classes.
    """
    added_count = ABSENT_CLASS_COUNT + smoothing * len(labels) / class_count
    if is_multilabel(labels):
        counts = decode_labels(labels, class_count).sum(axis=0, dtype=np.int64)
        ratios = (counts + added_count) / ((len(labels) - counts) / (class_count - 1) + added_count)
    else:
        ratios = np.bincount(labels, minlength=class_count) + added_count
    offsets: FloatArray = (strength * np.log(ratios)).astype(np.float32)
    return offsets


def compute_logit_gradient(
    logits: FloatArray, labels: Array, offsets: FloatArray, divisor: int
) -> FloatArray:
    """Return the gradient of the summed cross-entropy of `logits + offsets`, over `divisor`."""
    gradient = logits + offsets
    if is_multilabel(labels):
        scores = 1 / (1 + np.exp(-np.clip(gradient, -40, 40)))
        gradient[...] = (scores - decode_labels(labels, logits.shape[1])) / divisor
        return gradient
    gradient -= gradient.max(axis=1, keepdims=True)
    # Smaller probabilities would become subnormal numbers in the backward pass, which are slow.
    np.maximum(gradient, -40, out=gradient)
    np.exp(gradient, out=gradient)
    gradient /= gradient.sum(axis=1, keepdims=True) * divisor
    gradient[np.arange(len(labels)), labels] -= 1 / divisor
    return gradient
