"""Describes PyTorch's standard layers to the general kernels. Each function returns None for a
layer, or a setting of one, that they do not compute."""

import math
from typing import Any

from torch import nn
from torch.nn.modules.utils import _pair

from orbitsplit.learning.models.layer_stages import (
    Activation,
    ConvolutionStage,
    Function,
    Normalization,
    Statistics,
    Window,
    WindowStage,
)
from orbitsplit.learning.models.torch_stage import LargeConvolutionStage, Layer

# The kernel reorders the weights in every pass. Beyond this, PyTorch's convolution is faster.
MAX_WEIGHT_COUNT = 200_000

_PLAIN_ACTIVATIONS = {
    nn.Identity: Activation(),
    nn.ReLU: Activation(Function.CLAMP, (0, math.inf)),
    nn.Sigmoid: Activation(Function.SIGMOID),
    nn.Tanh: Activation(Function.TANH),
    nn.SiLU: Activation(Function.SILU),
    nn.Mish: Activation(Function.MISH),
    nn.Hardsigmoid: Activation(Function.HARDSIGMOID),
    nn.Hardswish: Activation(Function.HARDSWISH),
}


def describe_activation(layer: Layer) -> Activation | None:
    module: Any = layer.module
    kind = type(module)
    if kind in (nn.ReLU6, nn.Hardtanh):
        return Activation(Function.CLAMP, (module.min_val, module.max_val))
    if kind is nn.LeakyReLU:
        return Activation(Function.LEAKY_RELU, (module.negative_slope, 0))
    if kind is nn.ELU:
        return Activation(Function.ELU, (module.alpha, 0))
    if kind is nn.GELU:
        return Activation(Function.GELU_TANH if module.approximate == "tanh" else Function.GELU)
    return _PLAIN_ACTIVATIONS.get(kind)


def describe_normalization(layer: Layer) -> Normalization | None:
    """The module must be in the mode that the model's `train` leaves it in."""
    module: Any = layer.module
    kind, prefix, channel_count = type(module), layer.prefix, layer.input_shape[0]
    is_image = len(layer.input_shape) == 3
    if kind is nn.GroupNorm:
        group_size = channel_count // module.num_groups
        return Normalization(prefix, Statistics.SAMPLE, group_size, module.eps)
    if kind is nn.LayerNorm and not is_image:
        return Normalization(prefix, Statistics.SAMPLE, channel_count, module.eps)
    if kind is nn.InstanceNorm2d and is_image and module.running_mean is None:
        return Normalization(prefix, Statistics.SAMPLE, 1, module.eps)
    if kind not in (nn.BatchNorm1d, nn.BatchNorm2d) or module.momentum is None:
        return None
    if module.track_running_stats != (module.running_mean is not None):
        return None
    is_constant = module.track_running_stats and not module.training
    statistics = Statistics.RUNNING if is_constant else Statistics.BATCH
    return Normalization(prefix, statistics, 1, module.eps, module.momentum)


def create_convolution(layer: Layer) -> ConvolutionStage | LargeConvolutionStage | None:
    prefix, _, input_shape, output_shape = layer
    module: Any = layer.module
    expected_type: Any = nn.Conv2d if len(layer.input_shape) == 3 else nn.Linear
    if type(module) is not expected_type:
        return None
    is_large = module.weight.numel() > MAX_WEIGHT_COUNT
    if expected_type is nn.Linear:
        return None if is_large else ConvolutionStage(prefix, input_shape, output_shape)
    if module.padding_mode != "zeros":
        return None
    if is_large and not isinstance(module.padding, str):
        return LargeConvolutionStage(layer)
    left, _, top, _ = module._reversed_padding_repeated_twice
    geometry = (module.kernel_size, module.stride, module.dilation, (top, left), module.groups)
    return ConvolutionStage(prefix, input_shape, output_shape, *geometry)


def create_pooling(layer: Layer) -> WindowStage | None:
    module: Any = layer.module
    kind, sizes = type(module), zip(layer.input_shape[1:], layer.output_shape[1:], strict=False)
    if len(layer.input_shape) != 3:
        return None
    if kind in (nn.AdaptiveAvgPool2d, nn.AdaptiveMaxPool2d):
        windows = [_list_adaptive_windows(*pair) for pair in sizes]
    elif (kind is nn.MaxPool2d and _pair(module.dilation) == (1, 1)) or (
        kind is nn.AvgPool2d and module.divisor_override is None
    ):
        windows = [_list_sliding_windows(module, axis, *pair) for axis, pair in enumerate(sizes)]
    else:
        return None
    return WindowStage(layer.input_shape, windows, kind in (nn.MaxPool2d, nn.AdaptiveMaxPool2d))


def _list_adaptive_windows(input_size: int, output_size: int) -> list[Window]:
    bounds = [
        (index * input_size // output_size, -(-(index + 1) * input_size // output_size))
        for index in range(output_size)
    ]
    return [(start, stop, stop - start) for start, stop in bounds]


def _list_sliding_windows(
    module: Any, axis: int, input_size: int, output_size: int
) -> list[Window]:
    size, stride, padding = (
        (2 * _pair(value))[axis]
        for value in (module.kernel_size, module.stride or module.kernel_size, module.padding)
    )
    windows = []
    for index in range(output_size):
        padded_start = index * stride - padding
        padded_stop = min(padded_start + size, input_size + padding)
        start, stop = max(padded_start, 0), min(padded_stop, input_size)
        counts_padding = getattr(module, "count_include_pad", False)
        windows.append(
            (start, stop, padded_stop - padded_start if counts_padding else stop - start)
        )
    return windows
