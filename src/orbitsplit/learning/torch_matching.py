"""Finds the runs of a user's layers that a native kernel computes exactly."""

import math
from collections.abc import Callable, Sequence
from typing import Any

from torch import nn

from orbitsplit.learning import kernels
from orbitsplit.learning.stages import ConvStage, InputConvStage, LinearStage, PoolingStage, Stage
from orbitsplit.learning.torch_stage import Layer, TorchStage, is_customized

# With more input channels, PyTorch's convolution is at least as fast.
MAX_INPUT_CONV_CHANNELS = 4

Match = tuple[Stage, int]  # a kernel's stage, and the number of layers that it replaces


def build_stages(
    layers: list[Layer],
    create_torch_stage: Callable[[list[Layer]], TorchStage],
    is_front: bool,
    uses_kernels: bool,
) -> list[Stage]:
    """Return a kernel for each run of `layers` that has one, and PyTorch stages for the rest."""
    stages: list[Stage] = []
    torch_stages: list[TorchStage] = []

    def append_torch_stage(run: list[Layer]) -> None:
        if run:
            stage = create_torch_stage(run)
            stage.needs_input_gradient = bool(stages) or not is_front
            if torch_stages:
                stage.seeds_forward = torch_stages[-1].seeds_backward = False
            stages.append(stage)
            torch_stages.append(stage)

    start = index = 0
    while uses_kernels and index < len(layers):
        remaining = layers[index:]
        match = _match_block(remaining) or _match_pooling(remaining)
        if not match and is_front and index == 0:
            match = _match_input_conv(remaining)
        if not match and index == start:  # A linear kernel saves less than a split costs.
            match = _match_linear(remaining)
        if not match:
            index += 1
            continue
        append_torch_stage(layers[start:index])
        stages.append(match[0])
        start = index = index + match[1]
    append_torch_stage(layers[start:])
    return stages


def _match_block(layers: Sequence[Layer]) -> Match | None:
    if _get_conv_geometry(layers) != (3, 1, 1) or not _starts_with_pooling(layers[1:]):
        return None
    if layers[0].module.bias is None:
        return None
    channel_count, height, width = layers[0].input_shape
    is_flattened = _starts_with_flatten(layers[3:])
    block = kernels.ConvBlock(height, width, channel_count, layers[0].output_shape[0], is_flattened)
    return ConvStage(layers[0].prefix, block), 3 + is_flattened


def _match_pooling(layers: Sequence[Layer]) -> Match | None:
    if not _starts_with_pooling(layers):
        return None
    channel_count, height, width = layers[0].input_shape
    is_flattened = _starts_with_flatten(layers[2:])
    pooling = kernels.Pooling(height, width, channel_count, is_flattened)
    return PoolingStage(pooling), 2 + is_flattened


def _match_input_conv(layers: Sequence[Layer]) -> Match | None:
    geometry = _get_conv_geometry(layers)
    if geometry is None or layers[0].input_shape[0] > MAX_INPUT_CONV_CHANNELS:
        return None
    layer = layers[0]
    channel_count, height, width = layer.input_shape
    has_relu = _starts_with(layers[1:], nn.ReLU) and not _starts_with_pooling(layers[1:])
    kernel = kernels.InputConv(
        height, width, channel_count, layer.output_shape[0], *geometry, has_relu
    )
    return InputConvStage(layer.prefix, kernel, layer.module.bias is not None), 1 + has_relu


def _match_linear(layers: Sequence[Layer]) -> Match | None:
    layer = layers[0]
    if not _starts_with(layers, nn.Linear) or len(layer.input_shape) != 1:
        return None
    if layer.module.bias is None:
        return None
    has_relu = _starts_with(layers[1:], nn.ReLU)
    kernel = kernels.Linear(layer.input_shape[0], layer.output_shape[0], has_relu)
    return LinearStage(layer.prefix, kernel), 1 + has_relu


def _starts_with(layers: Sequence[Layer], module_type: type[nn.Module]) -> bool:
    """Return whether the first layer is an unmodified `module_type`, with nothing frozen."""
    if not layers or type(module := layers[0].module) is not module_type:
        return False
    return (
        not is_customized(module)
        and not list(module.buffers())
        and all(
            name in ("weight", "bias") and parameter.requires_grad
            for name, parameter in module.named_parameters()
        )
    )


def _starts_with_flatten(layers: Sequence[Layer]) -> bool:
    return _starts_with(layers, nn.Flatten) and layers[0].output_shape == (
        math.prod(layers[0].input_shape),
    )


def _starts_with_pooling(layers: Sequence[Layer]) -> bool:
    """Return whether the first layers are `ReLU` and `MaxPool2d(2)`, in either order."""
    pair = sorted(layers[:2], key=lambda layer: type(layer.module) is nn.MaxPool2d)
    if not (_starts_with(pair, nn.ReLU) and _starts_with(pair[1:], nn.MaxPool2d)):
        return False
    pooling: Any = pair[1].module
    sizes = (pooling.kernel_size, pooling.stride, pooling.padding, pooling.dilation)
    return (
        len(layers[0].input_shape) == 3
        and all(
            size in (expected, (expected, expected))
            for size, expected in zip(sizes, (2, 2, 0, 1), strict=True)
        )
        and not (pooling.ceil_mode or pooling.return_indices)
    )


def _get_conv_geometry(layers: Sequence[Layer]) -> tuple[int, int, int] | None:
    """Return the size, stride and padding of a first layer that is a plain square convolution."""
    if not _starts_with(layers, nn.Conv2d) or len(layers[0].input_shape) != 3:
        return None
    module: Any = layers[0].module
    if (module.groups, module.padding_mode, module.dilation) != (1, "zeros", (1, 1)):
        return None
    size, stride = module.kernel_size[0], module.stride[0]
    paddings = {"valid": (0, 0), "same": ((size - 1) // 2, size // 2)}.get(
        module.padding, module.padding
    )
    if any(len(set(pair)) != 1 for pair in (module.kernel_size, module.stride, paddings)):
        return None
    return size, stride, paddings[0]
