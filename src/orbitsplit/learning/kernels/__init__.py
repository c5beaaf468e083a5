"""Native float32 kernels for the built-in model, and for common layers of a user's.

Parameters and their gradients are C-contiguous float32 arrays in PyTorch's layout, typically
views of one flat vector. Images are channels-last (N x H x W x C); with one channel this is the
same memory layout as N x C x H x W.

A `Batch` is one C-contiguous buffer of float32 values, or a list of them, each holding a whole
number of samples. A buffer may be read-only, unaligned and of byte format. Results are
deterministic and depend neither on alignment nor on how a batch is divided into buffers. They
differ between instruction sets by rounding.

The kernels keep no state between calls and start no threads. A buffer of the wrong size raises
`ValueError`. Everything except `is_available` and the queries for instruction sets requires
`is_available()`. `learning/training/fused.py` wraps the functions of `native` that run whole steps.
"""

import importlib
import math
import os
from typing import Any

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float32]
# A mask value is the argmax in the window (2 * row + column), or 4 where the output is zero.
MaskArray = NDArray[np.uint8]
Buffer = FloatArray | memoryview | bytes | bytearray
Batch = Buffer | list[Any]

try:
    native: Any = importlib.import_module(f"{__name__}._native")
except ImportError:
    native = None
else:
    # The launcher sets it for its own processes, from `runtime.instruction_set`.
    if _limit := os.environ.get("ORBITSPLIT_INSTRUCTION_SET"):
        native.set_instruction_set(_limit)


def is_available() -> bool:
    """Return whether the native module was compiled when the package was installed."""
    return native is not None


def list_instruction_sets() -> list[str]:
    """Return those of `avx512`, `avx2` and `portable` that this CPU supports, fastest first."""
    return [] if native is None else list(native.list_instruction_sets())


def get_instruction_set() -> str | None:
    """Return the instruction set in use, or None without the native module."""
    return None if native is None else str(native.get_instruction_set())


def set_instruction_set(name: str) -> None:
    """Select one of `list_instruction_sets()` for the process. The default is the fastest."""
    native.set_instruction_set(name)


def apply_sgd(
    parameters: FloatArray, gradient: FloatArray, scale: float, learning_rate: float
) -> None:
    """Subtract `gradient * scale * learning_rate` from `parameters`, in one pass."""
    native.apply_sgd(parameters, gradient, scale, learning_rate)


def allocate_array(*shape: int) -> FloatArray:
    """Return an uninitialised array that is aligned to a cache line, which kernels read faster."""
    return np.ndarray(shape, np.float32, native.allocate_bytes(4 * math.prod(shape)))


def transpose_samples(inputs: Batch, row_count: int, column_count: int) -> FloatArray:
    """Return a new array with the transpose of each of the matrices `inputs`."""
    sample_count = native.count_samples(inputs, 4 * row_count * column_count)
    output = allocate_array(sample_count, column_count, row_count)
    native.transpose_samples(inputs, row_count, column_count, output)
    return output


def add_weighted_values(sums: Buffer, values: Buffer, weight: int) -> None:
    """Add `weight` times int32 `values` to int64 `sums`."""
    native.add_weighted_values(sums, values, weight)


class ConvBlock:
    """`Conv2d(kernel_size=3, padding=1)`, `ReLU` and `MaxPool2d(2)` as one operation.

    The weight is `output_channels x input_channels x 3 x 3`. With `channels_first_output`, the
    output and its gradient are N x C x H x W, which is the order that `nn.Flatten` expects.
    `input_shape` and `output_shape` are the shapes of one sample in memory.

    Of equal maxima the first is selected, but the rounding of the Winograd transform can separate
    outputs that PyTorch computes as equal. With four or more input channels, a non-finite input
    also makes the other outputs of its 4x4 tile NaN.
    """

    def __init__(
        self,
        height: int,
        width: int,
        input_channels: int,
        output_channels: int,
        channels_first_output: bool = False,
    ) -> None:
        self.shape = (height, width, input_channels, output_channels, channels_first_output)
        self.input_shape = (height, width, input_channels)
        self._mask_shape = (height // 2, width // 2, output_channels)
        self.output_shape = (
            (output_channels, height // 2, width // 2)
            if channels_first_output
            else self._mask_shape
        )
        self._input_byte_count = 4 * height * width * input_channels

    def allocate_outputs(
        self, inputs: Batch, output: FloatArray | None = None
    ) -> tuple[FloatArray, MaskArray]:
        """Return an uninitialised output, unless `output` is given, and a mask for `inputs`."""
        sample_count = native.count_samples(inputs, self._input_byte_count)
        if output is None:
            output = allocate_array(sample_count, *self.output_shape)
        return output, np.empty((sample_count, *self._mask_shape), np.uint8)

    def forward(
        self, inputs: Batch, weight: FloatArray, bias: FloatArray, output: FloatArray | None = None
    ) -> tuple[FloatArray, MaskArray]:
        """Return the output, in `output` if given, and the argmax mask that `backward` requires."""
        output, mask = self.allocate_outputs(inputs, output)
        native.forward_conv(self.shape, inputs, weight, bias, output, mask)
        return output, mask

    def evaluate(self, inputs: Batch, weight: FloatArray, bias: FloatArray) -> FloatArray:
        """Return the output of `forward` without computing a mask."""
        sample_count = native.count_samples(inputs, self._input_byte_count)
        output = allocate_array(sample_count, *self.output_shape)
        native.forward_conv(self.shape, inputs, weight, bias, output, None)
        return output

    def backward(
        self,
        inputs: Batch,
        weight: FloatArray,
        mask: MaskArray,
        output_gradient: Batch,
        weight_gradient: FloatArray,
        bias_gradient: FloatArray,
        needs_input_gradient: bool = True,
        overwrites_inputs: bool = False,
    ) -> Any:
        """Overwrite `weight_gradient` and `bias_gradient`, and return the input's gradient.

        The result is one new array for the whole batch (its slices along the first axis are
        contiguous), or `inputs` if `overwrites_inputs`, or None unless `needs_input_gradient`.
        """
        input_gradient = None
        if needs_input_gradient and overwrites_inputs:
            input_gradient = inputs
        elif needs_input_gradient:
            input_gradient = allocate_array(len(mask), *self.input_shape)
        native.backward_conv(
            self.shape,
            inputs,
            weight,
            mask,
            output_gradient,
            weight_gradient,
            bias_gradient,
            input_gradient,
        )
        return input_gradient


class Linear:
    """`nn.Linear`, followed by `ReLU` if `has_relu`.

    The weight is `output_features x input_features`.
    """

    def __init__(self, input_features: int, output_features: int, has_relu: bool = False) -> None:
        self.shape = (input_features, output_features, has_relu)

    def forward(self, inputs: Batch, weight: FloatArray, bias: FloatArray) -> FloatArray:
        """Return the output, `sample_count x output_features`."""
        input_features, output_features, _ = self.shape
        sample_count = native.count_samples(inputs, 4 * input_features)
        output = allocate_array(sample_count, output_features)
        native.forward_linear(self.shape, inputs, weight, bias, output)
        return output

    def backward(
        self,
        inputs: Batch,
        weight: FloatArray,
        output: FloatArray,
        output_gradient: Batch,
        weight_gradient: FloatArray,
        bias_gradient: FloatArray,
        needs_input_gradient: bool = True,
    ) -> FloatArray | None:
        """Overwrite `weight_gradient` and `bias_gradient`, and return the input's gradient.

        `output` is the result of `forward`; its values are read only if `has_relu`. The result is
        None unless `needs_input_gradient`.
        """
        input_gradient = (
            allocate_array(len(output), self.shape[0]) if needs_input_gradient else None
        )
        native.backward_linear(
            self.shape,
            inputs,
            weight,
            output,
            output_gradient,
            weight_gradient,
            bias_gradient,
            input_gradient,
        )
        return input_gradient
