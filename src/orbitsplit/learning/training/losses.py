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


def expand_labels(encoded_labels: Array, class_count: int) -> FloatArray:
    """Return N x classes of 0 and 1, also for class indices."""
    labels = decode_labels(encoded_labels, class_count)
    targets = labels if labels.ndim == 2 else labels[:, None] == np.arange(class_count)
    return targets.astype(np.float32)


def compute_logit_offsets(
    labels: Array, class_count: int, strength: float, smoothing: float
) -> FloatArray:
    """Return `strength` times the logarithm of each class's smoothed count among `labels`.

    Without `smoothing`, absent classes leave the softmax: a batch of one class has no gradient,
    and classes that never share a batch are never told apart. For several labels, the count is
    replaced by the class's odds among `labels`, over its odds among equally frequent classes.
    """
    if is_multilabel(labels):
        counts = decode_labels(labels, class_count).sum(axis=0, dtype=np.int64)
    else:
        counts = np.bincount(labels, minlength=class_count)
    return _compute_offsets(counts, len(labels), is_multilabel(labels), strength, smoothing)


def compute_target_offsets(
    targets: FloatArray, has_several_labels: bool, strength: float, smoothing: float
) -> FloatArray:
    """Like `compute_logit_offsets`, for N x classes of `targets` from 0 to 1."""
    if not len(targets):
        return np.zeros(targets.shape[1], np.float32)
    counts = np.clip(targets.sum(axis=0, dtype=np.float64), 0, len(targets))
    return _compute_offsets(counts, len(targets), has_several_labels, strength, smoothing)


def _compute_offsets(
    counts: Array, clip_count: int, has_several_labels: bool, strength: float, smoothing: float
) -> FloatArray:
    added_count = ABSENT_CLASS_COUNT + smoothing * clip_count / len(counts)
    ratios = counts + added_count
    if has_several_labels:
        ratios /= (clip_count - counts) / (len(counts) - 1) + added_count
    offsets: FloatArray = (strength * np.log(ratios)).astype(np.float32)
    return offsets


def compute_logit_gradient(
    logits: FloatArray, labels: Array, offsets: FloatArray, divisor: int
) -> tuple[FloatArray, float]:
    """Return the gradient of the summed cross-entropy of `logits + offsets` over `divisor`, and that sum."""
    gradient = logits + offsets
    if is_multilabel(labels):
        return compute_target_gradient(gradient, decode_labels(labels, len(offsets)), True, divisor)
    label_indices = np.arange(len(labels)), labels
    loss = -_apply_softmax(gradient, divisor)[label_indices].sum(dtype=np.float64)
    gradient[label_indices] -= 1 / divisor
    return gradient, float(loss)


def compute_target_gradient(
    logits: FloatArray, targets: Array, has_several_labels: bool, divisor: int
) -> tuple[FloatArray, float]:
    """Like `compute_logit_gradient`, for N x classes of `targets`. It overwrites `logits`."""
    if has_several_labels:
        losses = np.maximum(logits, 0) + np.log1p(np.exp(-np.abs(logits))) - logits * targets
        logits[...] = (1 / (1 + np.exp(-np.clip(logits, -40, 40))) - targets) / divisor
    else:
        losses = -_apply_softmax(logits, divisor) * targets
        logits[...] = logits * targets.sum(axis=1, keepdims=True) - targets / divisor
    return logits, float(losses.sum(dtype=np.float64))


def _apply_softmax(logits: FloatArray, divisor: int) -> FloatArray:
    """Replace `logits` by their softmax over `divisor`, and return their log-softmax."""
    shifted: FloatArray = logits - logits.max(axis=1, keepdims=True)
    # Smaller probabilities would become subnormal numbers in the backward pass, which are slow.
    np.exp(np.maximum(shifted, -40, out=logits), out=logits)
    sums = logits.sum(axis=1, keepdims=True)
    logits /= sums * divisor
    shifted -= np.log(sums)
    return shifted
