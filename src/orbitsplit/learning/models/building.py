"""Builds the split model that a scenario describes."""

import dataclasses
import functools
from collections.abc import Callable, Collection, Sequence

import numpy as np
from msgspec.structs import replace

from orbitsplit.data.clip_array import Images
from orbitsplit.errors import InputError
from orbitsplit.learning import kernels
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.models.architecture import (
    Child,
    build_crossing_front,
    count_builtin_flops,
    count_front_children,
    describe_cut,
    draw_initial_tensors,
    list_children,
    split_builtin_model,
)
from orbitsplit.learning.models.cut_costs import CutCost, list_builtin_cuts
from orbitsplit.learning.models.initial_weights import load_initial_tensors
from orbitsplit.learning.models.name_patterns import select_names
from orbitsplit.learning.models.stages import Cut, Division, SplitModel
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
    crossing_cuts: tuple[Cut | None, ...] = (),
) -> SplitModel:
    """Return both halves and version 0. PyTorch is imported only if a stage needs it.

    A user's model is compared with plain autograd on some of the training `images`, in batches of
    the sizes that `training` gives. It starts from any `initial_tensors`, because a later call of
    its factory in one process may return other values than the first. Each of `crossing_cuts` gets
    an item of `crossing_fronts`, and None stands for `settings.cut`.
    """
    load_tensors = None
    if settings.initial_weights_path is not None:
        list_shapes = functools.partial(_list_shapes, settings, images.shape[1:], seed)
        load_tensors = functools.partial(
            load_initial_tensors, settings, class_names, images, list_shapes
        )
    if settings.factory is not None:
        from orbitsplit.learning.models.torch_checks import split_user_model

        if initial_tensors:
            load_tensors = functools.partial(_select_other_tensors, initial_tensors)
        return split_user_model(
            settings, training, images, class_count, seed, load_tensors, crossing_cuts
        )
    model = _build_builtin_model(settings, images.shape[1:], class_count, seed, crossing_cuts)
    return (
        dataclasses.replace(model, initial_tensors=load_tensors(model)) if load_tensors else model
    )


def list_cut_costs(
    settings: Model,
    images: Images,
    class_count: int,
    seed: int,
    batch_size: int,
    frozen_names: Collection[str],
) -> list[CutCost]:
    """Return those of all valid cuts. No link carries the tensors `frozen_names`."""
    input_shape = images.shape[1:]
    if settings.factory is None:
        children = list_children(settings, input_shape, class_count)
        untrained_names = _select_frozen_names(settings, children)
        return list_builtin_cuts(children, batch_size, untrained_names, frozen_names)
    from orbitsplit.learning.models.torch_cut_costs import list_module_cuts
    from orbitsplit.learning.models.torch_model import create_user_module

    module = create_user_module(settings, input_shape, class_count, seed)
    return list_module_cuts(module, images[np.arange(batch_size) % len(images)], frozen_names)


def measure_cut_cost(
    settings: Model,
    images: Images,
    class_count: int,
    seed: int,
    batch_size: int,
) -> CutCost:
    """Return the item of `list_cut_costs` for `settings.cut`, which may have another spelling."""
    costs = list_cut_costs(settings, images, class_count, seed, batch_size, ())
    matches = [cost for cost in costs if cost.cut == settings.cut]
    if not matches:
        rank_cut = rank_cuts(settings, images.shape[1:], class_count, seed)
        matches = [cost for cost in costs if rank_cut(cost.cut) == rank_cut(settings.cut)]
    if not matches:
        raise InputError(
            f"the memory at {describe_cut(settings.cut)} cannot be measured; choose a cut that "
            "`orbitsplit plan` lists, or remove memory_bytes"
        )
    return matches[0]


def rank_cuts(
    settings: Model, input_shape: tuple[int, ...], class_count: int, seed: int
) -> Callable[[Cut], float]:
    """Return a function that is larger for a deeper cut, and equal for two spellings of one."""
    if settings.factory is None:
        children = list_children(settings, input_shape, class_count)
        return functools.partial(count_front_children, children)
    from orbitsplit.learning.models.torch_crossings import rank_module_cuts
    from orbitsplit.learning.models.torch_model import create_user_module

    module = create_user_module(replace(settings, cut=0), input_shape, class_count, seed)
    return rank_module_cuts(module, input_shape)


def rebuild_builtin_model(
    settings: Model,
    input_shape: tuple[int, ...],
    class_count: int,
    crossing_cuts: tuple[Cut | None, ...] = (),
) -> SplitModel:
    """Return the stages of the built-in model, without its weights."""
    model = _build_builtin_model(settings, input_shape, class_count, 0, crossing_cuts)
    return dataclasses.replace(model, initial_tensors={})


def _build_builtin_model(
    settings: Model,
    input_shape: tuple[int, ...],
    class_count: int,
    seed: int,
    crossing_cuts: tuple[Cut | None, ...] = (),
) -> SplitModel:
    children = list_children(settings, input_shape, class_count)
    tensors = draw_initial_tensors(children, settings, seed)
    cut = count_front_children(children, settings.cut)
    names = sorted(_select_frozen_names(settings, children))
    if len(names) == len(tensors):
        raise InputError("model.frozen leaves no trainable parameter")
    frozen_names, buffer_names = (names, []) if settings.omit_frozen_parameters else ([], names)
    counts = [
        None if item is None else count_front_children(children, item) for item in crossing_cuts
    ]
    if kernels.is_available():
        model = split_builtin_model(children, tensors, cut, frozen_names, buffer_names)
        fronts = tuple(
            model.append_crossing()
            if count is None
            else build_crossing_front(children, model, cut, count)
            for count in counts
        )
    else:
        from orbitsplit.learning.models.torch_crossings import build_crossing_fronts
        from orbitsplit.learning.models.torch_model import (
            TracedModel,
            create_builtin_module,
            keep_channels_last,
        )

        module = create_builtin_module(children, tensors)
        for name in names:
            module.get_parameter(name).requires_grad = False
        traced = TracedModel(module, cut, input_shape, class_count)
        model = traced.split(Division(frozen_names=tuple(frozen_names)))
        keep_channels_last(model)
        fronts = build_crossing_fronts(traced, model, input_shape, tuple(counts))
    flop_counts = count_builtin_flops(children, cut, names)
    return dataclasses.replace(model, flop_counts=flop_counts, crossing_fronts=fronts)


def _list_shapes(
    settings: Model, input_shape: tuple[int, ...], seed: int, class_count: int
) -> dict[str, tuple[int, ...]] | None:
    """Return those of the model for `class_count` classes, or None if its factory has no such model."""
    if settings.factory is None:
        tensors = _build_builtin_model(settings, input_shape, class_count, seed).initial_tensors
        return {name: value.shape for name, value in tensors.items()}
    from orbitsplit.learning.models.torch_model import TracedModel, create_user_module

    try:
        module = create_user_module(settings, input_shape, class_count, seed)
        TracedModel(module, 0, input_shape, class_count)  # It checks the logits' shape.
    except InputError:
        return None
    return {name: tuple(value.shape) for name, value in module.state_dict().items()}


def _select_frozen_names(settings: Model, children: list[Child]) -> set[str]:
    names = [name for child in children for name in child.list_tensor_sizes()]
    return select_names("model.frozen", settings.frozen or (), names)


def _select_other_tensors(tensors: Tensors, model: SplitModel) -> Tensors:
    """Return `tensors`, or none if `model` has them already."""
    is_equal = all(
        value.tobytes() == tensors[name].tobytes() for name, value in model.initial_tensors.items()
    )
    return {} if is_equal else {name: tensors[name].copy() for name in model.initial_tensors}
