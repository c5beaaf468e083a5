"""Assigns the outputs of initial weights to a data set's classes by name (journal/class-axes.md)."""

import itertools
import re
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from orbitsplit.data.clip_array import Images
from orbitsplit.errors import InputError
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.tables.names import normalize_name

_TOLERANCE = 1e-4  # of the change that another order of the classes makes to the logits

ShapeLister = Callable[[int], Mapping[str, tuple[int, ...]] | None]  # given a class count
_Axis = tuple[str, int]  # a tensor's name, and the index of one of its axes


class ClassAxes(NamedTuple):
    """The axes of a model's tensors that have one entry for each class."""

    axes: list[_Axis]
    is_complete: bool  # whether their rotation rotates the logits
    output_names: set[str]  # of the tensors among them that tell the classes apart

    def has_new_output_layer(self, excluded_names: Collection[str]) -> bool:
        return not self.output_names.isdisjoint(excluded_names)


def match_classes(
    tensors: Tensors,
    trained_names: Sequence[str],
    class_names: Sequence[str],
    own_tensors: Tensors,
    class_axes: ClassAxes,
    excluded_names: Collection[str],
) -> Tensors:
    """Return the per-class `tensors` for `class_names`. A new class gets those of `own_tensors`."""
    if not class_axes.is_complete:
        if class_axes.has_new_output_layer(excluded_names):
            return {}
        raise InputError(
            "model.initial_weights_path was trained on other classes, or on another order of them, "
            "and the model's tensors do not have one row for each class; give the data set the "
            "classes of model.initial_origin.class_names, in that order"
        )
    trained_labels = {normalize_name(name): label for label, name in enumerate(trained_names)}
    keys = list(map(normalize_name, class_names))
    labels = [label for label, key in enumerate(keys) if key in trained_labels]
    source_labels = [trained_labels[keys[label]] for label in labels]
    matched = {}
    for name in dict.fromkeys(name for name, _ in class_axes.axes if name not in excluded_names):
        matched[name] = value = own_tensors[name].copy()
        if not labels:
            continue
        axes = [(size, (name, axis) in class_axes.axes) for axis, size in enumerate(value.shape)]
        expected_shape = tuple(len(trained_names) if is_class else size for size, is_class in axes)
        if name not in tensors or tensors[name].shape != expected_shape:
            raise InputError(
                f"model.initial_weights_path has no tensor {name!r} of shape {expected_shape}, "
                f"for the {len(trained_names)} classes of model.initial_origin.class_names"
            )
        target, source = (
            np.ix_(*(each if is_class else range(size) for size, is_class in axes))
            for each in (labels, source_labels)
        )
        value[target] = tensors[name][source]
    return matched


@np.errstate(all="ignore")
def find_class_axes(
    model: SplitModel, tensors: Tensors, class_count: int, images: Images, list_shapes: ShapeLister
) -> ClassAxes:
    """Return the last axes whose rotation rotates the logits, and the others that do not affect them.

    The latter are those of a closed gate's head, of a head for training, or of counts.
    """
    own_tensors = model.initial_tensors
    other_shapes = list_shapes(class_count + 1)
    if other_shapes and other_shapes.keys() != own_tensors.keys():  # A depth can change in steps.
        fewer_shapes = list_shapes(class_count - 1) or {}
        other_shapes = fewer_shapes if fewer_shapes.keys() == own_tensors.keys() else other_shapes
    dependent_axes = _list_dependent_axes(own_tensors, class_count, other_shapes)
    candidates = [each for each in dependent_axes if _get_size(own_tensors, each) == class_count]
    dependent_names = {name for name, _ in dependent_axes}
    probe = _create_probe(model, tensors, dependent_names, images)
    logits = probe(())
    expected = np.roll(logits, 1, 1)
    max_error = _TOLERANCE * np.linalg.norm(logits - expected)

    def is_equivariant(axes: Sequence[_Axis]) -> bool:
        return bool(np.linalg.norm(probe(axes) - expected) < max_error)

    # A hidden layer may be as wide, so the set grows from the last layer, at first by rows alone.
    def get_group(axis: _Axis) -> tuple[str, int]:
        return axis[0].rpartition(".")[0], axis[1]

    layers = list(dict.fromkeys(get_group(each)[0] for each in candidates))[::-1]
    candidates.sort(key=lambda each: (layers.index(get_group(each)[0]), each[1]))
    groups = [list(group) for _, group in itertools.groupby(candidates, get_group)]
    row_groups = [group for group in groups if group[0][1] == 0]
    sets = itertools.chain(
        row_groups, itertools.accumulate(row_groups), itertools.accumulate(groups)
    )
    axes = next(filter(is_equivariant, sets), None)
    if other_shapes and other_shapes.keys() != own_tensors.keys():  # Each class has a submodule.
        parents = {name.partition(".")[0] for name in other_shapes.keys() - own_tensors.keys()}
        dependent_names |= {name for name in own_tensors if name.partition(".")[0] in parents}
        axes = None
    if axes is None:
        return ClassAxes([], False, dependent_names)
    others = [each for each in dependent_axes if each not in axes and is_equivariant([*axes, each])]
    if other_shapes is None and len(axes) + len(others) < len(candidates):
        others = [each for each in others if each[1] == 0]  # A column is probably a feature.
    # A hidden width is that of one layer's rows, and of the columns of a sibling's class rows.
    widths = {
        each: (re.sub(r"\.?[^.]+\.[^.]+$", "", each[0]), _get_size(own_tensors, each))
        for each in set(others).difference(candidates)
    }
    hidden_widths = {width for (_, axis), width in widths.items() if axis == 0}
    hidden_widths &= {width for (name, _), width in widths.items() if (name, 0) in candidates}
    others = [each for each in others if widths.get(each) not in hidden_widths]
    is_complete = set(others).issubset(candidates)
    return ClassAxes([*axes, *others], is_complete, {name for name, _ in axes})


def _get_size(tensors: Tensors, axis: _Axis) -> int:
    return int(tensors[axis[0]].shape[axis[1]])


def _list_dependent_axes(
    tensors: Tensors, class_count: int, other_shapes: Mapping[str, tuple[int, ...]] | None
) -> list[_Axis]:
    """Return those whose size differs for another class count or, if that is unknown, equals it."""
    axes = [(name, axis) for name, value in tensors.items() for axis in range(value.ndim)]
    if other_shapes is None:
        return [each for each in axes if _get_size(tensors, each) == class_count]
    return [
        (name, axis)
        for name, axis in axes
        if other_shapes.get(name, ())[axis : axis + 1] not in ((), (tensors[name].shape[axis],))
    ]


def _create_probe(
    model: SplitModel, trained_tensors: Tensors, varied_names: Collection[str], images: Images
) -> Callable[[Sequence[_Axis]], FloatArray]:
    """Return a function that computes the logits with some axes rotated by one entry."""
    generator, tensors = np.random.default_rng(0), {}
    for name, own_value in model.initial_tensors.items():
        value = trained_tensors.get(name, own_value)
        value = (value if value.shape == own_value.shape else own_value).astype(np.float32)
        # Equal values, as in a bias of zeros, fit any order.
        if name in varied_names and own_value.dtype.kind == "f":
            noise = generator.random(value.shape, np.float32)
            value = value * (0.5 + noise) if value.any() else noise * len(value) / value.size
        tensors[name] = value
    clips = images[[0, -1]]
    clips = clips.transpose(0, 2, 3, 1) if model.has_channels_last_input else clips

    def compute_logits(rotated_axes: Sequence[_Axis]) -> FloatArray:
        state = {name: value.copy() for name, value in tensors.items()}
        for name, axis in rotated_axes:
            state[name] = np.roll(state[name], 1, axis)
        return model.back.evaluate(model.front.evaluate(clips.copy(), state), state).copy()

    return compute_logits
