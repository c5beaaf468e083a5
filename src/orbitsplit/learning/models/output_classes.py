"""Assigns the outputs of initial weights to a data set's classes by name."""

from collections.abc import Collection, Sequence

import numpy as np

from orbitsplit.data.clip_array import Images
from orbitsplit.errors import InputError
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.tables.names import normalize_name

_TOLERANCE = 1e-2  # of the change that another order of the classes makes to the logits


def match_classes(
    tensors: Tensors,
    trained_names: Sequence[str],
    class_names: Sequence[str],
    model: SplitModel,
    images: Images,
) -> Tensors:
    """Return `tensors` with one output for each of `class_names`. A new class gets `model`'s."""
    trained_keys, keys = (list(map(normalize_name, each)) for each in (trained_names, class_names))
    if trained_keys == keys:
        return tensors
    trained_labels, matched = {key: label for label, key in enumerate(trained_keys)}, dict(tensors)
    labels = [label for label, key in enumerate(keys) if key in trained_labels]
    for name in _find_class_tensors(model, len(keys), images):
        matched[name] = value = model.initial_tensors[name].copy()
        if labels:
            expected_shape = (len(trained_keys), *value.shape[1:])
            if name not in tensors or tensors[name].shape != expected_shape:
                raise InputError(
                    f"model.initial_weights_path has no tensor {name!r} of shape {expected_shape}, "
                    f"for the {len(trained_keys)} classes of model.initial_origin.class_names"
                )
            value[labels] = tensors[name][[trained_labels[keys[label]] for label in labels]]
    return matched


def has_output_layer(
    names: Collection[str], model: SplitModel, class_count: int, images: Images
) -> bool:
    """Return whether `names` include the tensors that tell the classes apart."""
    try:
        return set(_find_class_tensors(model, class_count, images)).issubset(names)
    except InputError:  # They have no row for each class, but some other axis.
        return any(class_count in model.initial_tensors[name].shape for name in names)


@np.errstate(all="ignore")
def _find_class_tensors(model: SplitModel, class_count: int, images: Images) -> list[str]:
    """Return the last tensors with a row for each class, whose rotation rotates the logits."""
    tensors = {name: value.astype(np.float32) for name, value in model.initial_tensors.items()}
    candidates = [name for name, value in tensors.items() if value.shape[:1] == (class_count,)]
    generator, clips = np.random.default_rng(0), images[[0, -1]].transpose(0, 2, 3, 1)
    for name, value in tensors.items():  # Equal values, as in a bias of zeros, fit any order.
        if class_count in value.shape and model.initial_tensors[name].dtype.kind == "f":
            value += generator.random(value.shape, np.float32) * class_count / value.size

    def compute_logits(rotated_names: Sequence[str]) -> FloatArray:
        state = {
            name: np.roll(value, 1, 0) if name in rotated_names else value.copy()
            for name, value in tensors.items()
        }
        batch = clips.copy() if model.has_channels_last_input else images[[0, -1]]
        return model.back.evaluate(model.front.evaluate(batch, state), state).copy()

    logits = compute_logits(())
    expected = np.roll(logits, 1, 1)
    layers = [name.rpartition(".")[0] for name in candidates]
    for layer in reversed(dict.fromkeys(layers)):
        names = candidates[layers.index(layer) :]
        error = np.linalg.norm(compute_logits(names) - expected)
        if error < _TOLERANCE * np.linalg.norm(logits - expected):
            return names
    raise InputError(
        "model.initial_weights_path was trained on other classes, or on another order of them, and "
        "the model's last tensors do not have one row for each class; give the data set the "
        "classes of model.initial_origin.class_names, in that order"
    )
