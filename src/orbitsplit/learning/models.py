"""Builds the split model that a scenario describes."""

import dataclasses
from pathlib import Path

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning import kernels
from orbitsplit.learning.architecture import (
    draw_initial_tensors,
    list_children,
    split_builtin_model,
)
from orbitsplit.learning.layout import Tensors, parse_tensors
from orbitsplit.learning.stages import SplitModel
from orbitsplit.scenario.sections.learning import Model


def build_split_model(
    settings: Model, input_shape: tuple[int, ...], class_count: int, seed: int
) -> SplitModel:
    """Return both halves and version 0. PyTorch is imported only if a stage needs it."""
    if settings.factory is None:
        model = _build_builtin_model(settings, input_shape, class_count, seed)
    else:
        from orbitsplit.learning.torch_model import create_user_module, split_module

        module = create_user_module(settings.factory, input_shape, class_count, seed)
        model = split_module(module, settings.cut, input_shape, class_count)
    if settings.initial_weights_path is None:
        return model
    tensors = _load_initial_tensors(Path(settings.initial_weights_path), model)
    return dataclasses.replace(model, initial_tensors=tensors)


def _build_builtin_model(
    settings: Model, input_shape: tuple[int, ...], class_count: int, seed: int
) -> SplitModel:
    children = list_children(settings, input_shape, class_count)
    tensors = draw_initial_tensors(children, settings, seed)
    if kernels.is_available():
        return split_builtin_model(children, tensors, settings.cut)
    from orbitsplit.learning.torch_model import create_builtin_module, split_module

    module = create_builtin_module(children, tensors)
    return split_module(module, settings.cut, input_shape, class_count)


def _load_initial_tensors(path: Path, model: SplitModel) -> Tensors:
    source = f"model.initial_weights_path = '{path}'"
    try:
        tensors = parse_tensors(path.read_bytes())
    except Exception as error:
        raise InputError(
            f"{source} cannot be read as a safetensors file of NumPy types: {type(error).__name__}: {error}"
        ) from error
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
