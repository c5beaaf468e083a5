"""The definition of the built-in model, and its stages.

It does not import PyTorch: with the native kernels a job then forks smaller processes.
`torch_model.create_builtin_module` turns the same definition into an `nn.Sequential`.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning import kernels
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.models.flops import FlopCount
from orbitsplit.learning.models.stages import (
    Chain,
    ConvStage,
    CopyStage,
    CrossingStage,
    Division,
    LinearStage,
    ReluStage,
    SplitModel,
    Stage,
)
from orbitsplit.scenario.keys import format_value
from orbitsplit.scenario.sections.learning import Model

MAX_VALUE_COUNT = 2**28
OUTPUT_LAYER_GAIN = 0.3  # Initial logits near zero; see journal/default-strategy.md.


@dataclass(frozen=True)
class Child:
    """A child of the built-in `nn.Sequential`. Shapes are of one clip, channels first."""

    index: int
    kind: Literal["block", "flatten", "linear", "relu"]
    input_shape: tuple[int, ...]
    output_shape: tuple[int, ...]

    def get_prefix(self) -> str:
        """Return the prefix of this child's names in the `state_dict`."""
        return f"{self.index}.0" if self.kind == "block" else str(self.index)

    def get_weight_shape(self) -> tuple[int, ...]:
        return (
            self.output_shape[0],
            self.input_shape[0],
            *((3, 3) if self.kind == "block" else ()),
        )

    def list_tensor_sizes(self) -> dict[str, int]:
        """Return the number of values, by the name in the `state_dict`."""
        sizes = {"weight": math.prod(self.get_weight_shape()), "bias": self.output_shape[0]}
        names = sizes if self.has_parameters() else ()
        return {f"{self.get_prefix()}.{name}": sizes[name] for name in names}

    def has_parameters(self) -> bool:
        return self.kind in ("block", "linear")


def list_children(settings: Model, input_shape: tuple[int, ...], class_count: int) -> list[Child]:
    """Return the children of the built-in model."""
    children: list[Child] = []

    def append_child(kind: Literal["block", "flatten", "linear", "relu"], *shape: int) -> None:
        previous_shape = children[-1].output_shape if children else input_shape
        children.append(Child(len(children), kind, previous_shape, shape))

    channel_count, height, width = input_shape
    for channel_count in settings.conv_channels:
        height, width = height // 2, width // 2
        append_child("block", channel_count, height, width)
    if height == 0 or width == 0:
        raise InputError(
            f"model.conv_channels = {list(settings.conv_channels)} halves the "
            f"{input_shape[1]} x {input_shape[2]} input to {height} x {width}; use fewer blocks"
        )
    append_child("flatten", channel_count * height * width)
    for unit_count in settings.hidden_units:
        append_child("linear", unit_count)
        append_child("relu", unit_count)
    append_child("linear", class_count)
    value_count = sum(
        math.prod(child.get_weight_shape()) for child in children if child.has_parameters()
    )
    if value_count > MAX_VALUE_COUNT:
        raise InputError(
            f"model.conv_channels = {list(settings.conv_channels)} and model.hidden_units = "
            f"{list(settings.hidden_units)} give {value_count} weights; the limit is {MAX_VALUE_COUNT}"
        )
    return children


def draw_initial_tensors(children: list[Child], settings: Model, seed: int) -> Tensors:
    """Return the initial `state_dict`."""
    generator = np.random.default_rng([seed % 2**64, *b"initial weights"])
    tensors: Tensors = {}
    for child in filter(Child.has_parameters, children):
        shape = child.get_weight_shape()
        bound = math.prod(shape[1:]) ** -0.5
        weight = generator.uniform(-bound, bound, shape)
        bias = generator.uniform(-bound, bound, shape[0])
        if settings.initialization == "lecun":
            weight *= OUTPUT_LAYER_GAIN if child is children[-1] else math.sqrt(3)
        tensors[f"{child.get_prefix()}.weight"] = weight.astype(np.float32)
        tensors[f"{child.get_prefix()}.bias"] = bias.astype(np.float32)
    return tensors


def describe_cut(cut: int | str) -> str:
    return f"model.cut = {format_value(cut)}"


def check_cut(cut: int, child_count: int) -> None:
    if cut > child_count:
        raise InputError(
            f"{describe_cut(cut)} must be from 0 to {child_count}: "
            f"the model has {child_count} children"
        )


def count_front_children(children: list[Child], cut: int | str) -> int:
    """Return the number of the built-in model's children that `cut` puts on the sensor."""
    counts: dict[int | str, int] = {str(child.index): child.index + 1 for child in children}
    if isinstance(count := (counts | {"": len(children)}).get(cut, cut), str):
        raise InputError(
            f"{describe_cut(cut)}: the built-in model is cut between its children; give their "
            f"number, from 0 to {len(children)}"
        )
    check_cut(count, len(children))
    return count


def split_builtin_model(
    children: list[Child],
    tensors: Tensors,
    cut: int,
    frozen_names: Collection[str],
    buffer_names: Collection[str],
) -> SplitModel:
    """Return the built-in model on the native kernels. It trains all other tensors than those."""
    node_tensors = {name: value for name, value in tensors.items() if name not in frozen_names}
    shapes = [children[0].input_shape, *(child.output_shape for child in children)]
    return SplitModel(
        front=_build_chain(children, range(cut), node_tensors, buffer_names),
        back=_build_chain(children, range(cut, len(children)), node_tensors, buffer_names),
        initial_tensors=tensors,
        buffer_names=list(buffer_names),
        untrained_parameter_names=[*frozen_names, *buffer_names],
        division=Division(frozen_names=tuple(frozen_names)) if frozen_names else None,
        activation_shape=shapes[cut],
        child_count=len(children),
        has_channels_last_input=children[0].kind == "block",
        batch_norm_momenta={},
        has_channels_last_activations=cut < len(children) and children[cut].kind == "block",
    )


def build_crossing_front(
    children: list[Child], model: SplitModel, cut: int, crossing_cut: int
) -> Chain:
    """Return the front of `model`, which has `cut` children, with a crossing after `crossing_cut`."""
    frozen_names = model.division.frozen_names if model.division else ()
    tensors = {key: item for key, item in model.initial_tensors.items() if key not in frozen_names}
    return _build_chain(children, range(cut), tensors, model.buffer_names, crossing_cut)


def _build_chain(
    children: list[Child],
    indices: range,
    tensors: Tensors,
    buffer_names: Collection[str],
    crossing_cut: int | None = None,
) -> Chain:
    stages: list[Stage] = []
    first_trained_index = min(int(name.split(".")[0]) for name in tensors.keys() - buffer_names)
    frozen_count = 0 if first_trained_index >= indices.start else None
    for index in indices:
        child, input_count = children[index], children[index].input_shape[0]
        if index == crossing_cut:
            stages.append(CrossingStage(child.input_shape))
            frozen_count = len(stages) if index <= first_trained_index else frozen_count
        if child.kind == "block":
            # The last block writes channels first, so that `flatten` needs no stage.
            is_last_block = children[index + 1].kind == "flatten"
            _, height, width = child.input_shape
            block = kernels.ConvBlock(
                height, width, input_count, child.output_shape[0], is_last_block
            )
            stages.append(ConvStage(child.get_prefix(), block))
        elif child.kind == "linear":
            has_relu = index + 1 in indices and index + 1 != crossing_cut
            linear = kernels.Linear(input_count, child.output_shape[0], has_relu=has_relu)
            stages.append(LinearStage(child.get_prefix(), linear))
        elif child.kind == "relu" and index in (indices[0], crossing_cut):
            stages.append(ReluStage(input_count))
        frozen_count = len(stages) if index < first_trained_index else frozen_count
    own_tensors = {
        name: value for name, value in tensors.items() if int(name.split(".")[0]) in indices
    }
    if not stages:
        shape = children[-1].output_shape if indices.start else children[0].input_shape
        stages.append(CopyStage(shape))
    return Chain(stages, own_tensors, buffer_names, frozen_count)


def count_builtin_flops(
    children: list[Child], cut: int, frozen_names: Collection[str] = ()
) -> tuple[FlopCount, FlopCount]:
    """Return what `torch_flops.FlopCounter` counts for each half of the same layers in PyTorch."""
    product_counts, other_counts, needs_input_gradient = [0, 0], [0, 0], False
    for child in children:
        half, output_count = int(child.index >= cut), math.prod(child.output_shape)
        if child.kind == "relu":
            other_counts[half] += (1 + needs_input_gradient) * output_count
        elif child.has_parameters():
            trains_weight, trains_bias = (
                name not in frozen_names for name in child.list_tensor_sizes()
            )
            position_count = math.prod(child.input_shape[1:])
            forward_count = 2 * math.prod(child.get_weight_shape()) * position_count
            product_counts[half] += forward_count * (1 + trains_weight + needs_input_gradient)
            value_count = child.output_shape[0] * position_count
            other_counts[half] += (1 + trains_bias) * value_count  # the bias and its gradient
            needs_input_gradient = needs_input_gradient or trains_weight or trains_bias
            if child.kind == "block":  # ReLU and pooling, and their gradients
                other_counts[half] += (
                    1 + 2 * needs_input_gradient
                ) * value_count + 4 * output_count
    front, back = map(FlopCount, product_counts, other_counts)
    return front, back
