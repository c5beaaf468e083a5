"""Finds initial weights without class names whose outputs are in another order than the classes.

A version's file has no class names (journal/class-axes.md), so only its predictions show that.
"""

from collections.abc import Callable

import numpy as np

from orbitsplit.data.clip_array import Images
from orbitsplit.data.datasets import Dataset
from orbitsplit.errors import InputError
from orbitsplit.learning.layout import FloatArray
from orbitsplit.scenario import Scenario

_FIRST_FORMAT = 6  # A stored job has begun with its weights.
_CLIPS_PER_CLASS = 12
_MAX_CLIP_COUNT = 768
_MIN_PROBABILITY = 0.7  # of a prediction, which an untrained layer rarely reaches
_MIN_MATCH_COUNT = 6
_MIN_OTHER_F1, _MAX_OWN_F1 = 0.7, 0.2


def check_output_order(
    scenario: Scenario, dataset: Dataset, compute_logits: Callable[[Images], FloatArray]
) -> None:
    """Raise InputError if an output of version 0 detects another class, and not its own."""
    model = scenario.model
    if (
        model.initial_weights_path is None
        or model.initial_weights_exclude  # Its output layer is probably new.
        or not model.match_initial_weights
        or (model.initial_origin and model.initial_origin.class_names is not None)
        or scenario.runtime.reader_format < _FIRST_FORMAT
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
    logits, labels = compute_logits(dataset.test_images[indices]), labels[indices]
    if dataset.is_multilabel:
        flags, log_sums = labels > 0, np.logaddexp(0, logits)
    else:
        flags, log_sums = labels[:, None] == classes, np.logaddexp.reduce(logits, 1, keepdims=True)
    flags, predictions = flags[:, : len(samples)], logits - log_sums > np.log(_MIN_PROBABILITY)
    counts = flags.T.astype(np.float32) @ predictions  # by class and output
    scores = 2 * counts / np.maximum(flags.sum(0)[:, None] + predictions.sum(0), 1)
    own_scores = np.pad(scores.diagonal(), (0, len(classes) - len(samples)))
    matches = np.argwhere((scores >= _MIN_OTHER_F1) & (counts >= _MIN_MATCH_COUNT))
    for label, output in matches if len(matches) > 1 else ():  # An untrained layer can have one.
        if own_scores[[label, output]].max() <= _MAX_OWN_F1:
            names = dataset.class_names
            raise InputError(
                f"model.initial_weights_path = '{model.initial_weights_path}' has no class names, "
                f"and its output {output} detects the test clips of {names[label]!r} instead of "
                f"{names[output]!r}, so it was trained on other classes or another order. Name the "
                "file in its run's versions/, or list each output's class in "
                "model.initial_origin.class_names. model.match_initial_weights = false loads it "
                "by index"
            )
