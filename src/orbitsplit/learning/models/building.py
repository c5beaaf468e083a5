"""Builds the split model that a scenario describes."""

import dataclasses
import functools
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import safetensors

from orbitsplit.data.clip_array import Images
from orbitsplit.errors import InputError
from orbitsplit.learning import kernels
from orbitsplit.learning.layout import STORED_TYPES, Tensors
from orbitsplit.learning.models.architecture import (
    count_builtin_flops,
    count_front_children,
    draw_initial_tensors,
    list_children,
    split_builtin_model,
)
from orbitsplit.learning.models.output_classes import match_classes
from orbitsplit.learning.models.stages import Division, SplitModel
from orbitsplit.records.layout import omit_broadcast
from orbitsplit.scenario.sections.learning import Model, Training

_DEFAULT_TRAINING = Training()


def build_split_model(
    settings: Model,
    images: Images,
    class_count: int,
    seed: int,
    training: Training = _DEFAULT_TRAINING,
    initial_tensors: Tensors | None = None,
    class_names: Sequence[str] = (),
) -> SplitModel:
    """Return both halves and version 0. PyTorch is imported only if a stage needs it.

    A user's model is compared with plain autograd on some of the training `images`, in batches of
    the sizes that `training` gives. It starts from any `initial_tensors`, because a later call of
    its factory in one process may return other values than the first.
    """
    load_tensors = None
    if settings.initial_weights_path is not None:
        load_tensors = functools.partial(_load_initial_tensors, settings, class_names, images)
    if settings.factory is not None:
        from orbitsplit.learning.models.torch_model import split_user_model

        if initial_tensors:
            load_tensors = functools.partial(_select_other_tensors, initial_tensors)
        return split_user_model(settings, training, images, class_count, seed, load_tensors)
    model = _build_builtin_model(settings, images.shape[1:], class_count, seed)
    return (
        dataclasses.replace(model, initial_tensors=load_tensors(model)) if load_tensors else model
    )


def rebuild_builtin_model(
    settings: Model, input_shape: tuple[int, ...], class_count: int
) -> SplitModel:
    """Return the stages of the built-in model, without its weights."""
    model = _build_builtin_model(settings, input_shape, class_count, 0)
    return dataclasses.replace(model, initial_tensors={})


def _build_builtin_model(
    settings: Model, input_shape: tuple[int, ...], class_count: int, seed: int
) -> SplitModel:
    children = list_children(settings, input_shape, class_count)
    tensors = draw_initial_tensors(children, settings, seed)
    cut = count_front_children(children, settings.cut)
    if kernels.is_available():
        model = split_builtin_model(children, tensors, cut)
    else:
        from orbitsplit.learning.models.torch_model import TracedModel, create_builtin_module

        module = create_builtin_module(children, tensors)
        traced = TracedModel(module, cut, input_shape, class_count)
        model = traced.split(Division())
    return dataclasses.replace(model, flop_counts=count_builtin_flops(children, cut))


def _select_other_tensors(tensors: Tensors, model: SplitModel) -> Tensors:
    """Return `tensors`, or none if `model` has them already."""
    is_equal = all(
        value.tobytes() == tensors[name].tobytes() for name, value in model.initial_tensors.items()
    )
    return {} if is_equal else {name: tensors[name].copy() for name in model.initial_tensors}


def _load_initial_tensors(
    settings: Model, class_names: Sequence[str], images: Images, model: SplitModel
) -> Tensors:
    path, origin = Path(str(settings.initial_weights_path)), settings.initial_origin
    source = f"model.initial_weights_path = '{path}'"
    try:
        entries = safetensors.deserialize(path.read_bytes())  # type: ignore[no-untyped-call]
    except (OSError, safetensors.SafetensorError) as error:
        raise InputError(f"{source} cannot be read as a safetensors file: {error}") from error
    tensors: Tensors = {}
    for name, entry in sorted(entries):
        if entry["dtype"] not in STORED_TYPES:
            raise InputError(
                f"{source}: tensor {name!r} has type {entry['dtype']}, "
                f"expected one of {', '.join(STORED_TYPES)}"
            )
        values = np.frombuffer(entry["data"], STORED_TYPES[entry["dtype"]])
        if entry["dtype"] == "BF16":  # the upper half of a float32
            values = (values.astype(np.uint32) << 16).view(np.float32)
        tensors[name] = values.reshape(entry["shape"])
    tensors = omit_broadcast(tensors)
    for names in model.tied_names:  # `safetensors.torch.save_model` stores one name of each.
        stored_names = [name for name in names if name in tensors]
        for name in names if stored_names else ():
            value = tensors[stored_names[0]]
            if not np.array_equal(tensors.setdefault(name, value), value, equal_nan=True):
                raise InputError(
                    f"{source}: tensors {stored_names[0]!r} and {name!r} differ, "
                    "but the model ties them"
                )
    if origin and origin.class_names is not None:
        tensors = match_classes(tensors, origin.class_names, class_names, model, images)
    expected_tensors = model.initial_tensors
    if tensors.keys() != expected_tensors.keys():
        raise InputError(
            f"{source} does not match the model: missing tensors "
            f"{sorted(expected_tensors.keys() - tensors.keys())}, unknown tensors "
            f"{sorted(tensors.keys() - expected_tensors.keys())}"
        )
    for name, expected in expected_tensors.items():
        if tensors[name].shape != expected.shape:
            raise InputError(
                f"{source}: tensor {name!r} has shape {tensors[name].shape}, expected {expected.shape}"
            )
        with np.errstate(all="ignore"):
            tensors[name] = tensors[name].astype(expected.dtype)
        if np.isfinite(expected).all() and not np.isfinite(tensors[name]).all():
            raise InputError(f"{source}: tensor {name!r} has non-finite values")
    return tensors
