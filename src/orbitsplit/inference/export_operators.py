"""Translations to ONNX of the operators that PyTorch's exporter lacks or gets wrong.

Each function has its ATen operator's arguments. Only the first axis of a clip's tensor is dynamic.
"""

import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import onnx_ir
import torch
from numpy.typing import ArrayLike, NDArray
from onnxscript import opset18
from onnxscript.function_libs.torch_lib.ops import core, nn
from onnxscript.onnx_types import TensorType
from torch.nn import functional

op: Any = opset18


def _create_constant(values: ArrayLike, like: Any = None) -> Any:
    """Return a constant in the type of `like`, or else in that of `values`."""
    constant = op.Constant(value=onnx_ir.tensor(np.asarray(values)))
    return constant if like is None else op.CastLike(constant, like)


def _get_shape(tensor: Any) -> list[Any]:
    return list(tensor.shape)


def _translate_scalar(
    value: TensorType,
    dtype: int = -1,
    layout: str = "",
    device: str = "",
    pin_memory: bool = False,
) -> Any:
    """PyTorch's own translation rounds a float64 scalar to float32."""
    if isinstance(value, float) and dtype == onnx_ir.DataType.DOUBLE:
        return _create_constant(value)
    return core.aten_scalar_tensor(value, dtype)


def _create_average_pooling(axis_count: int) -> Callable[..., Any]:
    translate = getattr(nn, f"aten_avg_pool{axis_count}d")
    pool = getattr(functional, f"avg_pool{axis_count}d")

    def translate_pooling(
        inputs: TensorType,
        kernel_size: Sequence[int],
        stride: Sequence[int] = (),
        padding: Sequence[int] = (0,) * axis_count,
        ceil_mode: bool = False,
        count_include_pad: bool = True,
        divisor_override: int | None = None,
    ) -> Any:
        options = (kernel_size, stride, padding, ceil_mode, count_include_pad)
        means = translate(inputs, *options)
        if divisor_override is None:
            return means
        ones = torch.ones(1, *_get_shape(inputs)[-axis_count:], dtype=torch.float64)
        factors = pool(ones, *options, divisor_override) / pool(ones, *options)
        means.shape = onnx_ir.Shape([*_get_shape(inputs)[:-axis_count], *factors.shape[1:]])
        return op.Mul(means, _create_constant(factors[0].numpy(), inputs))

    return translate_pooling


def _gather_windows(inputs: Any, output_size: Sequence[int]) -> tuple[Any, NDArray[np.int64]]:
    """Return the values of adaptive pooling's windows along a new last axis, and their flat indices.

    A shorter window repeats its last index.
    """
    shape = _get_shape(inputs)[-len(output_size) :]
    ranges = [
        [slice(index * size // count, -(-(index + 1) * size // count)) for index in range(count)]
        for size, count in zip(shape, output_size, strict=True)
    ]
    positions = np.arange(math.prod(shape)).reshape(shape)
    windows = [positions[window].ravel() for window in itertools.product(*ranges)]
    length = max(map(len, windows))
    indices = np.array([np.pad(window, (0, length - len(window)), "edge") for window in windows])
    indices = indices.reshape(*output_size, length)
    flat_shape = [0] * (len(inputs.shape) - len(shape)) + [positions.size]
    values = op.Reshape(inputs, _create_constant(flat_shape))
    return op.Gather(values, _create_constant(indices), axis=-1), indices


def _translate_adaptive_maximum(inputs: TensorType, output_size: Sequence[int]) -> Any:
    values, indices = _gather_windows(inputs, output_size)
    starts = np.arange(0, indices.size, indices.shape[-1]).reshape(output_size)
    selected = op.Add(op.ArgMax(values, axis=-1, keepdims=False), _create_constant(starts))
    maxima = op.ReduceMax(values, [-1], keepdims=False)
    return maxima, op.Gather(_create_constant(indices.ravel()), selected)


def _translate_adaptive_mean(inputs: TensorType, output_size: Sequence[int]) -> Any:
    values, indices = _gather_windows(inputs, output_size)
    is_distinct = np.diff(indices, prepend=-1) != 0
    weights = _create_constant(is_distinct / is_distinct.sum(axis=-1, keepdims=True), inputs)
    return op.ReduceSum(op.Mul(values, weights), [-1], keepdims=False)


def _translate_conv3d(
    inputs: TensorType,
    weight: TensorType,
    bias: TensorType | None = None,
    stride: Sequence[int] = (1, 1, 1),
    padding: Sequence[int] = (0, 0, 0),
    dilation: Sequence[int] = (1, 1, 1),
    groups: int = 1,
) -> Any:
    """PyTorch's own translation gives an absent bias two axes."""
    if bias is None:
        bias = _create_constant(np.zeros(_get_shape(weight)[0]), inputs)
    return core.aten_conv3d(inputs, weight, bias, stride, padding, dilation, groups)


def _translate_attention(
    query: TensorType,
    key: TensorType,
    value: TensorType,
    attn_mask: TensorType | None = None,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    scale: float | None = None,
    enable_gqa: bool = False,
) -> Any:
    """PyTorch's own translation needs an axis of heads."""

    def add_axes(tensor: Any) -> Any:
        if (count := 4 - len(tensor.shape)) <= 0:
            return tensor
        result = op.Unsqueeze(tensor, list(range(count)))
        result.shape, result.dtype = onnx_ir.Shape([1] * count + _get_shape(tensor)), tensor.dtype
        return result

    tensors, options = (query, key, value), (attn_mask, dropout_p, is_causal, scale, enable_gqa)
    translate: Any = nn.aten_scaled_dot_product_attention
    result = translate(*map(add_axes, tensors), *options)
    added_axes = list(range(4 - max(len(_get_shape(tensor)) for tensor in tensors)))
    return op.Squeeze(result, added_axes) if added_axes else result


def _translate_kthvalue(inputs: TensorType, k: int, dim: int = -1, keepdim: bool = False) -> Any:
    index = _create_constant([k - 1] if keepdim else k - 1)
    results = op.TopK(inputs, [k], axis=dim, largest=False)
    return tuple(op.Gather(result, index, axis=dim) for result in results)


def _translate_median(inputs: TensorType, dim: int, keepdim: bool = False) -> Any:
    return _translate_kthvalue(inputs, (_get_shape(inputs)[dim] + 1) // 2, dim, keepdim)


def _create_extremum(reduce: Any) -> Callable[..., Any]:
    def translate_extremum(
        inputs: TensorType, dim: Sequence[int] = (), keepdim: bool = False
    ) -> Any:
        """PyTorch's own translation fails without `dim`."""
        return reduce(inputs, list(dim) or None, keepdims=keepdim)

    return translate_extremum


def _translate_product(inputs: TensorType, dims: Sequence[int]) -> Any:
    return op.ReduceProd(inputs, list(dims), keepdims=False)


def _translate_rrelu(
    inputs: TensorType, lower: float = 1 / 8, upper: float = 1 / 3, training: bool = False
) -> Any:
    """The comparison with the model refuses one that is random in evaluation mode."""
    return op.LeakyRelu(inputs, alpha=(lower + upper) / 2)


def _translate_log_sigmoid(inputs: TensorType) -> Any:
    """log(sigmoid(x)) is infinite for a large negative x."""
    return op.Neg(op.Softplus(op.Neg(inputs)))


def _translate_log1p(inputs: TensorType) -> Any:
    """Correct log(1 + x) for the rounding of the sum, which loses a small x."""
    one = _create_constant(1, inputs)
    sums = op.Add(inputs, one)
    correction = op.Div(op.Sub(inputs, op.Sub(sums, one)), sums)
    return op.Where(op.Less(op.Abs(inputs), one), op.Add(op.Log(sums), correction), op.Log(sums))


def _translate_expm1(inputs: TensorType) -> Any:
    """exp(x) - 1 loses a small x."""
    half, one = _create_constant(0.5, inputs), _create_constant(1, inputs)
    return op.Mul(op.Tanh(op.Mul(inputs, half)), op.Add(op.Exp(inputs), one))


def _translate_hypot(first: TensorType, second: TensorType) -> Any:
    return op.Sqrt(op.Add(op.Mul(first, first), op.Mul(second, second)))


def _translate_distances(
    first: TensorType, second: TensorType, p: float = 2.0, compute_mode: int | None = None
) -> Any:
    lengths = op.Abs(op.Sub(op.Unsqueeze(first, [-2]), op.Unsqueeze(second, [-3])))
    if p == math.inf:
        return op.ReduceMax(lengths, [-1], keepdims=False)
    if p == 0:
        return op.ReduceSum(op.Sign(lengths), [-1], keepdims=False)
    sums = op.ReduceSum(op.Pow(lengths, _create_constant(p, first)), [-1], keepdims=False)
    return op.Pow(sums, _create_constant(1 / p, first))


_aten, _prims = torch.ops.aten, torch.ops.prims
TRANSLATIONS: dict[Any, Any] = {
    _aten.scalar_tensor.default: _translate_scalar,
    _aten.avg_pool2d.default: _create_average_pooling(2),
    _aten.avg_pool3d.default: _create_average_pooling(3),
    _aten.adaptive_max_pool2d.default: _translate_adaptive_maximum,
    _aten.adaptive_max_pool3d.default: _translate_adaptive_maximum,
    _aten._adaptive_avg_pool3d.default: _translate_adaptive_mean,
    _aten.conv3d.default: _translate_conv3d,
    _aten.scaled_dot_product_attention.default: _translate_attention,
    _aten.kthvalue.default: _translate_kthvalue,
    _aten.median.dim: _translate_median,
    _aten.amax.default: _create_extremum(op.ReduceMax),
    _aten.amin.default: _create_extremum(op.ReduceMin),
    _prims.prod.default: _translate_product,
    _aten.rrelu.default: _translate_rrelu,
    _aten.log_sigmoid.default: _translate_log_sigmoid,
    _aten.log1p.default: _translate_log1p,
    _aten.expm1.default: _translate_expm1,
    _aten.hypot.default: _translate_hypot,
    _aten._cdist_forward.default: _translate_distances,
}
