"""Translates PyTorch's operators into the operations of a `Graph`.

Each function takes the graph, the recorded output shapes and the operator's arguments in the order of
its schema, with views for tensors. It returns a view or None for each output. Before it emits anything,
it may raise `NotImplementedError`, and that operator then runs in PyTorch.
"""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from orbitsplit.learning.executor.calls import Activation, Function, Term
from orbitsplit.learning.executor.convolution import Geometry, convolve_images
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.normalization import Normalization
from orbitsplit.learning.executor.pointwise import (
    apply_activation,
    apply_affine,
    apply_layer_norm,
    apply_softmax,
    divide_views,
    place_views,
    replace_slice,
    sum_axes,
)
from orbitsplit.learning.executor.pooling import average_windows, select_maxima
from orbitsplit.learning.executor.products import multiply_matrices
from orbitsplit.learning.executor.views import Shape, View, view_constant

Shapes = Sequence[Shape]
Outputs = View | Sequence[View | None]

TRANSLATORS: dict[str, Callable[..., Outputs]] = {}  # by the operator's name, without a final "_"


def _translate(*names: str) -> Callable[[Callable[..., Outputs]], Callable[..., Outputs]]:
    def register_function(function: Callable[..., Outputs]) -> Callable[..., Outputs]:
        TRANSLATORS.update(dict.fromkeys(names, function))
        return function

    return register_function


def _require(condition: object) -> None:
    if not condition:
        raise NotImplementedError


def _arrange_vector(graph: Graph, vector: View | None) -> View | None:
    return vector and graph.arrange_view(vector, [0])


@_translate("view", "_unsafe_view", "_reshape_alias", "squeeze", "unsqueeze", "clone", "alias")
def _reshape(graph: Graph, shapes: Shapes, inputs: View, *_: Any) -> Outputs:
    return inputs if inputs.shape == shapes[0] else graph.reshape_view(inputs, shapes[0])


TRANSLATORS["_to_copy"] = _reshape  # Its input and its output are float32.


@_translate("detach")
def _detach(graph: Graph, shapes: Shapes, inputs: View) -> Outputs:
    return inputs._replace(needs_gradient=False)


@_translate("permute")
def _permute(graph: Graph, shapes: Shapes, inputs: View, order: list[int]) -> Outputs:
    return inputs.permute_axes(order)


@_translate("t", "transpose")
def _transpose(
    graph: Graph, shapes: Shapes, inputs: View, first: int = 0, second: int = -1
) -> Outputs:
    return inputs.swap_axes(first, second) if inputs.shape else inputs


@_translate("expand")
def _expand(graph: Graph, shapes: Shapes, inputs: View, *_: Any) -> Outputs:
    return inputs.broadcast_to(shapes[0])


@_translate("slice")
def _slice(graph: Graph, shapes: Shapes, inputs: View, axis: int, *bounds: int | None) -> Outputs:
    indices = range(inputs.shape[axis])[slice(*bounds)]
    return inputs.slice_axis(axis, indices.start, len(indices), indices.step)


@_translate("select")
def _select(graph: Graph, shapes: Shapes, inputs: View, axis: int, index: int) -> Outputs:
    return graph.reshape_view(inputs.slice_axis(axis, index % inputs.shape[axis], 1), shapes[0])


@_translate("unbind")
def _unbind(graph: Graph, shapes: Shapes, inputs: View, axis: int) -> Outputs:
    parts = (inputs.slice_axis(axis, index, 1) for index in range(len(shapes)))
    return [graph.reshape_view(part, shapes[0]) for part in parts]


@_translate("split", "unsafe_split", "split_with_sizes", "unsafe_split_with_sizes")
def _split(graph: Graph, shapes: Shapes, inputs: View, _: Any, axis: int) -> Outputs:
    lengths = [shape[axis] for shape in shapes]
    _require(all(lengths))
    starts = itertools.accumulate(lengths, initial=0)
    return [inputs.slice_axis(axis, *pair) for pair in zip(starts, lengths, strict=False)]


def _concatenate(graph: Graph, shapes: Shapes, views: list[View], axis: int) -> View:
    axis %= len(shapes[0])
    starts = itertools.accumulate((view.shape[axis] for view in views), initial=0)
    indices = [tuple(start * (each == axis) for each in range(len(shapes[0]))) for start in starts]
    return place_views(graph, list(zip(views, indices, strict=False)), shapes[0])


TRANSLATORS["cat"] = _concatenate


@_translate("stack")
def _stack(graph: Graph, shapes: Shapes, views: list[View], axis: int) -> Outputs:
    shape = list(shapes[0])
    shape[axis] = 1
    return _concatenate(
        graph, shapes, [graph.reshape_view(each, tuple(shape)) for each in views], axis
    )


@_translate("constant_pad_nd")
def _pad(graph: Graph, shapes: Shapes, inputs: View, padding: list[int], value: float) -> Outputs:
    _require(min(padding, default=0) >= 0)
    start = (*[0] * len(inputs.shape), *padding[::2][::-1])[-len(inputs.shape) :]
    return place_views(graph, [(inputs, start)], shapes[0], value)


def _pad_with_pixels(
    is_reflected: bool, graph: Graph, shapes: Shapes, inputs: View, padding: list[int]
) -> Outputs:
    _require(min(padding) >= 0)
    for index, (before, after) in enumerate(zip(padding[::2], padding[1::2], strict=True), 1):
        length, shape = inputs.shape[-index], list(inputs.shape)
        shape[-index] += before + after
        starts = [before - each if is_reflected else 0 for each in range(before)]
        starts += [length - 1 - (each + 1) * is_reflected for each in range(after)]
        parts = [inputs.slice_axis(-index, start, 1) for start in starts]
        parts.insert(before, inputs)
        inputs = _concatenate(graph, [tuple(shape)], parts, -index) if starts else inputs
    return inputs


TRANSLATORS |= {
    f"{kind}_pad{rank}d": functools.partial(_pad_with_pixels, kind == "reflection")
    for kind in ("reflection", "replication")
    for rank in (1, 2, 3)
}


@_translate("copy")
def _copy(graph: Graph, shapes: Shapes, target: View, source: View, *_: Any) -> Outputs:
    return source.broadcast_to(target.shape)


@_translate("fill", "zero")
def _fill(graph: Graph, shapes: Shapes, target: View, value: Term = 0.0) -> Outputs:
    source = value if isinstance(value, View) else view_constant(np.array(value))
    return _copy(graph, shapes, target, source)


def assign_slice(
    base_strides: Shape, graph: Graph, shapes: Shapes, base: View, source: View, *geometry: Any
) -> Outputs:
    """`geometry` is a view's shape, strides and offset, if `base` has `base_strides`."""
    _, strides, offset = geometry
    default_order = sorted(range(len(base.shape)), key=lambda axis: -base_strides[axis])

    def convert_to_indices(distance: int) -> list[int]:
        indices = [0] * len(base.shape)
        for axis in default_order:
            if base.shape[axis] > 1:
                indices[axis], distance = divmod(distance, base_strides[axis])
        return indices

    start = convert_to_indices(offset)
    steps = [convert_to_indices(stride) for stride in strides]
    last = sum(map(np.multiply, np.subtract(source.shape, 1), steps), np.array(start))
    # If an axis of the view spans several of `base`, the result needs PyTorch's layout.
    order = base.list_axes() if all(last < base.shape) else default_order
    return replace_slice(graph, base, order, source, start, steps)


@_translate("add")
def _add(graph: Graph, shapes: Shapes, left: View, right: Term, alpha: float) -> Outputs:
    if isinstance(right, View):
        return apply_affine(graph, right, alpha, left)
    return apply_affine(graph, left, 1.0, alpha * right)


@_translate("sub")
def _subtract(graph: Graph, shapes: Shapes, left: View, right: Term, alpha: float) -> Outputs:
    return _add(graph, shapes, left, right, -alpha)


@_translate("rsub")
def _subtract_from(graph: Graph, shapes: Shapes, left: View, right: Term, alpha: float) -> Outputs:
    return apply_affine(graph, left, -alpha, right)


@_translate("mul", "neg")
def _multiply(graph: Graph, shapes: Shapes, left: Any, right: Any = -1.0) -> Outputs:
    left, right = (left, right) if isinstance(left, View) else (right, left)
    return apply_affine(graph, left, right, 0.0)


@_translate("div")
def _divide(
    graph: Graph, shapes: Shapes, left: View, right: Any, mode: str | None = None
) -> Outputs:
    _require(isinstance(left, View) and mode is None)
    if isinstance(right, View):
        return divide_views(graph, left, right)
    _require(isinstance(right, int | float) and 1e-30 < abs(right) < 1e30)
    return apply_affine(graph, left, 1 / right, 0.0)


@_translate("pow")
def _square(graph: Graph, shapes: Shapes, inputs: Term, exponent: Term) -> Outputs:
    _require(exponent == 2)
    assert isinstance(inputs, View)
    return apply_affine(graph, inputs, inputs, 0.0)


def _activate(
    function: Function, graph: Graph, shapes: Shapes, inputs: View, *constants: float
) -> Outputs:
    first, second, *_ = *constants, 0, 0
    return apply_activation(graph, inputs, Activation(function, (first, second)))


TRANSLATORS |= {
    name: functools.partial(_activate, Function[name.upper()])
    for name in ("leaky_relu", "sigmoid", "tanh", "silu", "mish", "hardsigmoid", "hardswish")
}
TRANSLATORS["sqrt"] = functools.partial(_activate, Function.ROOT)
TRANSLATORS["rsqrt"] = functools.partial(_activate, Function.INVERSE_ROOT)


@_translate("_prelu_kernel")
def _apply_prelu(graph: Graph, shapes: Shapes, inputs: View, weight: View) -> Outputs:
    positive = apply_activation(graph, inputs, Activation(Function.CLAMP, (0, math.inf)))
    return apply_affine(graph, apply_affine(graph, positive, -1.0, inputs), weight, positive)


@_translate("relu", "hardtanh")
def _clamp(
    graph: Graph, shapes: Shapes, inputs: View, low: float = 0, high: float = math.inf
) -> Outputs:
    return _activate(Function.CLAMP, graph, shapes, inputs, low, high)


@_translate("gelu")
def _apply_gelu(graph: Graph, shapes: Shapes, inputs: View, approximation: str) -> Outputs:
    function = Function.GELU_TANH if approximation == "tanh" else Function.GELU
    return _activate(function, graph, shapes, inputs)


@_translate("elu")
def _apply_elu(graph: Graph, shapes: Shapes, inputs: View, alpha: float, *scales: float) -> Outputs:
    _require(scales == (1, 1))
    return _activate(Function.ELU, graph, shapes, inputs, alpha)


def _reduce_axes(
    is_mean: bool, graph: Graph, shapes: Shapes, inputs: View, axes: Any = None, *_: Any
) -> Outputs:
    rank = len(inputs.shape)
    _require(rank)
    axes = {axis % rank for axis in axes} if isinstance(axes, list) and axes else range(rank)
    factor = math.prod(shapes[0]) / inputs.value_count if is_mean else 1.0
    return graph.reshape_view(sum_axes(graph, inputs, axes, factor), shapes[0])


TRANSLATORS |= {name: functools.partial(_reduce_axes, name == "mean") for name in ("sum", "mean")}


@_translate("var")
def _compute_variance(
    graph: Graph, shapes: Shapes, inputs: View, axes: Any, correction: Any, *_: Any
) -> Outputs:
    rank, count = len(inputs.shape), inputs.value_count // math.prod(shapes[0])
    divisor = count - (1 if correction is None else correction)
    _require(rank and divisor > 0)
    axes = {axis % rank for axis in axes} if axes else range(rank)
    # The mean of equal values may round. After this shift their variance is 0, as in PyTorch.
    first = functools.reduce(lambda view, axis: view.slice_axis(axis, 0, 1), axes, inputs)
    shifted = apply_affine(graph, first._replace(needs_gradient=False), -1.0, inputs)
    centered = apply_affine(graph, shifted, 1.0, sum_axes(graph, shifted, axes, -1 / count))
    squares = apply_affine(graph, centered, centered, 0.0)
    return graph.reshape_view(sum_axes(graph, squares, axes, 1 / divisor), shapes[0])


@_translate("std")
def _compute_deviation(graph: Graph, shapes: Shapes, *arguments: Any) -> Outputs:
    """As in PyTorch, a deviation of 0 passes on no gradient. The clamp does that."""
    variance = _compute_variance(graph, shapes, *arguments)
    assert isinstance(variance, View)
    variance = apply_activation(graph, variance, Activation(Function.CLAMP, (0, math.inf)))
    return apply_activation(graph, variance, Activation(Function.ROOT))


def _apply_softmax(
    is_safe: bool, graph: Graph, shapes: Shapes, inputs: View, axis: int, _: Any
) -> Outputs:
    _require(inputs.shape)
    return apply_softmax(graph, inputs, axis % len(inputs.shape), is_safe)


TRANSLATORS["_softmax"] = functools.partial(_apply_softmax, False)
TRANSLATORS["_safe_softmax"] = functools.partial(_apply_softmax, True)


@_translate("mm", "bmm")
def _multiply_matrices(
    graph: Graph, shapes: Shapes, left: View, right: View, bias: View | None = None
) -> Outputs:
    left, right = (graph.reshape_view(view, (1, *view.shape)[-3:]) for view in (left, right))
    return graph.reshape_view(multiply_matrices(graph, left, right, bias), shapes[0])


@_translate("addmm", "baddbmm")
def _add_product(
    graph: Graph, shapes: Shapes, addend: View, left: View, right: View, beta: float, alpha: float
) -> Outputs:
    _require(beta == 1)
    if addend.shape == shapes[0][-1:] and alpha == 1:
        return _multiply_matrices(graph, shapes, left, right, _arrange_vector(graph, addend))
    product = _multiply_matrices(graph, shapes, left, right)
    assert isinstance(product, View)
    return apply_affine(graph, product, alpha, addend)


@_translate("_scaled_dot_product_flash_attention_for_cpu")
def _apply_attention(
    graph: Graph, shapes: Shapes, query: View, key: View, value: View, *options: Any
) -> Outputs:
    dropout, is_causal, mask, scale = options
    _require(not dropout and query.shape[:2] == key.shape[:2])
    shape = (*query.shape[:3], key.shape[2])
    if is_causal:
        mask = view_constant(np.where(np.tri(shape[2], shape[3]), 0, -np.inf))
    scale = query.shape[-1] ** -0.5 if scale is None else scale
    query, key, value = (
        graph.reshape_view(view, (math.prod(shape[:2]), *view.shape[2:]))
        for view in (query, key, value)
    )
    logits = graph.reshape_view(multiply_matrices(graph, query, key.swap_axes(1, 2)), shape)
    weights = apply_softmax(graph, apply_affine(graph, logits, scale, mask or 0.0), 3, True)
    weights = graph.reshape_view(weights, (query.shape[0], *shape[2:]))
    return [graph.reshape_view(multiply_matrices(graph, weights, value), shapes[0]), None]


@_translate("convolution")
def _convolve(
    graph: Graph, shapes: Shapes, inputs: View, weight: View, bias: View | None, *options: Any
) -> Outputs:
    *settings, is_transposed, _, group_count = options
    rank = len(inputs.shape) - 2
    _require(rank <= 2 and not is_transposed)
    strides, paddings, dilations = ((values * rank)[:rank] for values in settings)
    sizes = (inputs.shape[2:], shapes[0][2:], weight.shape[2:], strides, dilations, paddings)
    geometries = [Geometry(1, 1, 1, 1, 1, 0), *map(Geometry, *sizes)][-2:]
    inputs, weight = (
        graph.reshape_view(view, (*view.shape[:2], *(1, *view.shape[2:])[-2:]))
        for view in (inputs, weight)
    )
    bias = _arrange_vector(graph, bias)
    output = convolve_images(graph, inputs, weight, bias, geometries, group_count)
    return graph.reshape_view(output, shapes[0])


@_translate("native_batch_norm")
def _apply_batch_norm(graph: Graph, shapes: Shapes, inputs: View, *arguments: Any) -> Outputs:
    weight, bias, mean, variance = (_arrange_vector(graph, view) for view in arguments[:4])
    is_training, momentum, epsilon = arguments[4:]
    if is_training:
        layer = Normalization(
            graph, inputs, weight, bias, epsilon, None, (mean, variance), momentum
        )
        return [layer.compute_output(), None, None]
    assert mean is not None and variance is not None
    scale = apply_affine(graph, variance, 1.0, epsilon, Activation(Function.INVERSE_ROOT))
    scale = apply_affine(graph, scale, weight, 0.0) if weight else scale
    shift = apply_affine(graph, apply_affine(graph, mean, -1.0, 0.0), scale, bias or 0.0)
    shape = (inputs.shape[1], *[1] * len(inputs.shape[2:]))
    scale, shift = graph.reshape_view(scale, shape), graph.reshape_view(shift, shape)
    return [apply_affine(graph, inputs, scale, shift), None, None]


@_translate("native_group_norm")
def _apply_group_norm(graph: Graph, shapes: Shapes, inputs: View, *arguments: Any) -> Outputs:
    weight, bias = (_arrange_vector(graph, view) for view in arguments[:2])
    group_count, epsilon = arguments[-2:]
    layer = Normalization(graph, inputs, weight, bias, epsilon, group_count)
    return [layer.compute_output(), None, None]


@_translate("native_layer_norm")
def _apply_layer_norm(graph: Graph, shapes: Shapes, inputs: View, *arguments: Any) -> Outputs:
    shape, weight, bias, epsilon = arguments
    output = apply_layer_norm(graph, inputs, len(shape), epsilon)
    if weight or bias:
        output = apply_affine(graph, output, weight or 1.0, bias or 0.0)
    return [output, None, None]


def _list_sliding_geometries(shapes: Shapes, inputs: View, *settings: list[int]) -> list[Geometry]:
    """`settings` are the kernel's size, the stride, the padding and the dilation."""
    _require(len(inputs.shape) == 4)
    sizes, strides, paddings, dilations = ((values * 2)[:2] for values in settings)
    return list(
        map(Geometry, inputs.shape[2:], shapes[0][2:], sizes, strides or sizes, dilations, paddings)
    )


@_translate("max_pool2d_with_indices")
def _select_sliding_maxima(graph: Graph, shapes: Shapes, inputs: View, *settings: Any) -> Outputs:
    windows = [
        [window[window >= 0].tolist() for window in geometry.map_outputs()]
        for geometry in _list_sliding_geometries(shapes, inputs, *settings[:4])
    ]
    _require(all(map(all, windows)))
    return [select_maxima(graph, inputs, windows), None]


@_translate("adaptive_max_pool2d")
def _select_adaptive_maxima(graph: Graph, shapes: Shapes, inputs: View, _: Any) -> Outputs:
    _require(len(inputs.shape) == 4)
    windows = [
        [range(index * size // count, -(-(index + 1) * size // count)) for index in range(count)]
        for size, count in zip(inputs.shape[2:], shapes[0][2:], strict=True)
    ]
    return [select_maxima(graph, inputs, windows), None]


@_translate("max")
def _select_axis_maxima(
    graph: Graph, shapes: Shapes, inputs: View, axis: Any = None, *_: Any
) -> Outputs:
    rank = len(inputs.shape)
    _require(isinstance(axis, int) and rank in (3, 4) and axis % rank >= 2)
    image = graph.reshape_view(inputs, (*inputs.shape, 1)[:4])
    windows = [
        [range(size)] if index == axis % rank else [range(each, each + 1) for each in range(size)]
        for index, size in enumerate(image.shape[2:], start=2)
    ]
    return [graph.reshape_view(select_maxima(graph, image, windows), shapes[0]), None]


@_translate("_adaptive_avg_pool2d")
def _average_blocks(graph: Graph, shapes: Shapes, inputs: View, _: Any) -> Outputs:
    """Average windows that divide the image evenly."""
    *outer_sizes, height, width = inputs.shape
    row_count, column_count = shapes[0][-2:]
    _require(len(outer_sizes) == 2 and height % row_count == width % column_count == 0)
    shape = (*outer_sizes, row_count, height // row_count, column_count, width // column_count)
    factor = row_count * column_count / (height * width)
    sums = sum_axes(graph, graph.reshape_view(inputs, shape), (3, 5), factor)
    return graph.reshape_view(sums, shapes[0])


@_translate("avg_pool2d")
def _average_windows(graph: Graph, shapes: Shapes, inputs: View, *settings: Any) -> Outputs:
    geometries = _list_sliding_geometries(shapes, inputs, *settings[:3], [1])
    counts_padding, divisor = settings[4:]
    _require(divisor is None)
    if all(
        (axis.stride, axis.padding) == (axis.tap_count, 0)
        and axis.output_size * axis.stride <= axis.input_size
        for axis in geometries
    ):
        for index, axis in enumerate(geometries, start=2):
            inputs = inputs.slice_axis(index, 0, axis.output_size * axis.stride)
        return _average_blocks(graph, shapes, inputs, None)
    return average_windows(graph, inputs, geometries, counts_padding)
