"""Finds the leading layers of a user's half that are those of the built-in model."""

import itertools
import math
from collections.abc import Sequence
from typing import Any

from torch import nn

from orbitsplit.learning import kernels
from orbitsplit.learning.models.stages import ConvStage, LinearStage, Stage
from orbitsplit.learning.models.torch_stage import Layer, is_custom

Match = tuple[Stage, int]  # a kernel's stage, and the number of layers that it replaces


def match_builtin_layers(layers: Sequence[Layer]) -> tuple[list[Stage], int]:
    """Return the stages of the leading blocks and linear layers, and their number of layers."""
    stages, index = [], 0
    standard_layers = list(itertools.takewhile(_is_standard, layers))
    while match := _match_block(standard_layers[index:]) or _match_linear(standard_layers[index:]):
        stages.append(match[0])
        index += match[1]
    return stages, index


def has_custom_code(layer: Layer) -> bool:
    return any(map(is_custom, layer.module.modules()))


def _is_standard(layer: Layer) -> bool:
    """Return whether `layer` has no hook, and no tensor but a trained weight and bias."""
    module = layer.module
    parameters = dict(module.named_parameters())
    return (
        {len(layer.input_shape), len(layer.output_shape)} <= {1, 3}
        and not has_custom_code(layer)
        and not list(module.buffers())
        and not {"weight", "bias"} & vars(module).keys()
        and parameters.keys() == ({"weight", "bias"} if hasattr(module, "weight") else set())
        and all(parameter.requires_grad for parameter in parameters.values())
        and (not parameters or parameters["bias"].shape == layer.output_shape[:1])
    )


def _match_block(layers: Sequence[Layer]) -> Match | None:
    if not (_starts_with(layers, nn.Conv2d) and _starts_with_pooling(layers[1:])):
        return None
    module: Any = layers[0].module
    if (
        module.weight.shape[2:] != (3, 3)
        or not (_has_size(module.stride, 1) and _has_size(module.dilation, 1))
        or module.padding not in ("same", 1, (1, 1))
        or (module.groups, module.padding_mode) != (1, "zeros")
    ):
        return None
    channel_count, height, width = layers[0].input_shape
    is_flattened = _starts_with(layers[3:], nn.Flatten) and layers[3].output_shape == (
        math.prod(layers[3].input_shape),
    )
    block = kernels.ConvBlock(height, width, channel_count, layers[0].output_shape[0], is_flattened)
    return ConvStage(layers[0].prefix, block), 3 + is_flattened


def _match_linear(layers: Sequence[Layer]) -> Match | None:
    if not _starts_with(layers, nn.Linear) or len(layers[0].input_shape) != 1:
        return None
    has_relu = _starts_with(layers[1:], nn.ReLU)
    kernel = kernels.Linear(layers[0].input_shape[0], layers[0].output_shape[0], has_relu)
    return LinearStage(layers[0].prefix, kernel), 1 + has_relu


def _starts_with(layers: Sequence[Layer], module_type: type[nn.Module]) -> bool:
    return bool(layers) and type(layers[0].module) is module_type


def _has_size(size: Any, expected: int) -> bool:
    return size in (expected, (expected, expected))


def _starts_with_pooling(layers: Sequence[Layer]) -> bool:
    """Return whether the first layers are `ReLU` and `MaxPool2d(2)`, in either order."""
    pair = sorted(layers[:2], key=lambda layer: type(layer.module) is nn.MaxPool2d)
    if not (_starts_with(pair, nn.ReLU) and _starts_with(pair[1:], nn.MaxPool2d)):
        return False
    pooling: Any = pair[1].module
    sizes = (pooling.kernel_size, pooling.stride, pooling.padding, pooling.dilation)
    return all(map(_has_size, sizes, (2, 2, 0, 1))) and not (
        pooling.ceil_mode or pooling.return_indices
    )
