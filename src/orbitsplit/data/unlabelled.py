"""Training clips without a label: those that the data set marks, and those that a job hides."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

NO_LABEL = -1  # in place of a class index, or of every flag of a multi-label row


def find_labelled_clips(labels: NDArray[Any]) -> NDArray[np.bool_]:
    is_labelled: NDArray[np.bool_] = (labels if labels.ndim == 1 else labels[:, 0]) >= 0
    return is_labelled


def draw_labelled_clips(
    labels: NDArray[Any], fraction: float, world_seed: int
) -> NDArray[np.bool_] | None:
    """Return by clip whether it has a label after `data.labelled_fraction`, or None if all have.

    A clip's draw depends only on its index, so a larger fraction keeps the labels of a smaller one.
    """
    is_labelled = find_labelled_clips(labels)
    if fraction < 1:
        generator = np.random.default_rng([world_seed, *b"labels"])
        is_labelled &= generator.random(len(labels)) < fraction
    return None if is_labelled.all() else is_labelled


def replace_labels(
    labels: NDArray[Any], is_kept: NDArray[np.bool_] | None, value: int
) -> NDArray[Any]:
    """Return `labels` with `value` for each clip that is not kept."""
    if is_kept is None:
        return labels
    result = labels.astype(np.int64 if labels.ndim == 1 else np.int8)
    result[~is_kept] = value
    return result
