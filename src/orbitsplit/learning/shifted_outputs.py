"""Finds initial weights without class names whose outputs are in another order than the classes.

A version's file has no class names (journal/class-axes.md), so only its predictions show that.
"""

from collections.abc import Callable

import numpy as np

from orbitsplit.data.clip_array import Images
from orbitsplit.data.datasets import Dataset
from orbitsplit.errors import InputError
from orbitsplit.learning.layout import Array, FloatArray, Tensors
from orbitsplit.scenario import Scenario

_FIRST_FORMAT = 6  # A stored job has begun with its weights.
_CLIPS_PER_CLASS = 12
_MAX_CLIP_COUNT = 768
_MIN_PROBABILITY = 0.7  # of a prediction, which an untrained layer rarely reaches
_MIN_MATCH_COUNT = 6
_MIN_OTHER_F1, _MAX_OWN_F1 = 0.7, 0.2
_SHUFFLE_COUNT = 24
_MIN_GAIN = (
    1.5  # of a trained layer's distance between the classes, over that of every shuffled one
)


def check_output_order(
    scenario: Scenario,
    dataset: Dataset,
    parse_tensors: Callable[[], Tensors],
    compute_logits: Callable[[Tensors, Images], FloatArray],
) -> None:
    """Raise InputError if a trained output of version 0 detects another class, and not its own."""
    model = scenario.model
    if (
        model.initial_weights_path is None
        or model.initial_weights_exclude  # Its output layer is probably new.
        or not model.match_initial_weights
        or (model.initial_origin and model.initial_origin.class_names is not None)
        or scenario.runtime.learning_format < _FIRST_FORMAT
    ):
        return
    labels, classes = dataset.test_labels, np.arange(dataset.class_count)
    samples = [
        np.flatnonzero(labels[:, each] if dataset.is_multilabel else labels == each)
        for each in classes[: _MAX_CLIP_COUNT // _CLIPS_PER_CLASS]
    ]
    indices = np.unique(np.concatenate([each[:_CLIPS_PER_CLASS] for each in samples]))
    if not len(indices):
        return
    tensors, images, labels = parse_tensors(), dataset.test_images[indices], labels[indices]
    logits = compute_logits(tensors, images)
    if dataset.is_multilabel:
        flags, log_sums = labels > 0, np.logaddexp(0, logits)
    else:
        flags, log_sums = labels[:, None] == classes, np.logaddexp.reduce(logits, 1, keepdims=True)
    flags, predictions = flags[:, : len(samples)], logits - log_sums > np.log(_MIN_PROBABILITY)
    counts = flags.T.astype(np.float32) @ predictions  # by class and output
    scores = 2 * counts / np.maximum(flags.sum(0)[:, None] + predictions.sum(0), 1)
    own_scores = np.pad(scores.diagonal(), (0, len(classes) - len(samples)))
    matches = np.argwhere((scores >= _MIN_OTHER_F1) & (counts >= _MIN_MATCH_COUNT))
    shifts = [pair for pair in matches if own_scores[pair].max() <= _MAX_OWN_F1]
    if (
        shifts
        and 2 * len(matches) > len(samples)  # A layer from other classes detects a few by chance.
        and _has_trained_outputs(tensors, flags, lambda each: compute_logits(each, images))
    ):
        (label, output), names = shifts[0], dataset.class_names
        raise InputError(
            f"model.initial_weights_path = '{model.initial_weights_path}' has no class names, "
            f"and its output {output} detects the test clips of {names[label]!r} instead of "
            f"{names[output]!r}, so it was trained on other classes or another order. Name the "
            "file in its run's versions/, or list each output's class in "
            "model.initial_origin.class_names. model.match_initial_weights = false loads it "
            "by index"
        )


def _has_trained_outputs(
    tensors: Tensors, flags: Array, compute_logits: Callable[[Tensors], FloatArray]
) -> bool:
    """Return whether the output layer separates the classes better than with its values shuffled.

    A new layer can separate them too, if its features are pretrained, but a shuffled one does as well.
    """

    def measure_distance(changes: Tensors) -> float:
        means = (flags / np.maximum(flags.sum(0), 1)).T @ compute_logits(tensors | changes)
        return float(np.linalg.norm(means - means.mean(0)))

    class_count, generator = compute_logits(tensors).shape[1], np.random.default_rng(0)
    names = [name for name, each in tensors.items() if each.ndim > 1 and len(each) == class_count]
    max_distance = measure_distance({}) / _MIN_GAIN
    return bool(names) and all(
        measure_distance({name: generator.permuted(tensors[name])}) < max_distance
        for name in names
        for _ in range(_SHUFFLE_COUNT)
    )
