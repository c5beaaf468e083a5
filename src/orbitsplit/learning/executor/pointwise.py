"""Differentiable operations on the elements of strided views, and their sums."""

import functools
import math
from collections.abc import Collection, Sequence

import numpy as np

from orbitsplit.learning.executor.calls import (
    IDENTITY,
    RESULT_FUNCTIONS,
    Activation,
    Call,
    Formula,
    Function,
    Instruction,
    Kernel,
    Term,
    find_divided_buffers,
    list_buffers,
)
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.views import (
    Shape,
    View,
    create_constant,
    create_similar_view,
    create_view,
)


def apply_affine(
    graph: Graph, left: View, right: Term, addend: Term, activation: Activation = IDENTITY
) -> View:
    """Return `activation`(`left` x `right` + `addend`), with broadcasting."""
    views = [term for term in (left, right, addend) if isinstance(term, View)]
    output = _create_output(views)
    left = _align_view(graph, left, output)
    right, addend = (
        _align_view(graph, term, output) if isinstance(term, View) else term
        for term in (right, addend)
    )
    graph.emit_map(output, left, right, addend, activation=activation)

    def differentiate(gradient: View) -> None:
        if function := RESULT_FUNCTIONS.get(activation.function):
            affine = (output, 1.0, 0.0)
            gradient = differentiate_activation(graph, Activation(function), affine, gradient)
        elif activation != IDENTITY:
            # The slope of a clamp follows from its output, which is less to read than two inputs.
            uses_output = activation.function == Function.CLAMP and (
                sum(view.value_count == output.value_count for view in views) > 1
            )
            terms = (output, 1.0, 0.0) if uses_output else (left, right, addend)
            gradient = differentiate_activation(graph, activation, terms, gradient)
        graph.add_gradient(left, gradient, right)
        graph.add_gradient(right, gradient, left)
        graph.add_gradient(addend, gradient)

    result = graph.record_operation(output, views, differentiate)
    if activation == IDENTITY:
        graph.fusions[result] = functools.partial(apply_affine, graph, left, right, addend)
    return result


def divide_views(graph: Graph, left: View, right: View) -> View:
    """Return `left` / `right`, with broadcasting, and rounded once."""
    output = _create_output([left, right])
    left, right = _align_view(graph, left, output), _align_view(graph, right, output)
    graph.emit_map(output, left, 1.0, right, formula=Formula.DIVIDE)

    def differentiate(gradient: View) -> None:
        for view, factor in ((left, 1.0), (right, -1.0)):
            if view.needs_gradient:
                term = create_similar_view(output)
                graph.emit_map(term, gradient, factor, right, formula=Formula.DIVIDE)
                graph.add_gradient(view, term, 1.0 if factor > 0 else output)

    return graph.record_operation(output, [left, right], differentiate)


def _create_output(views: Sequence[View]) -> View:
    shape = np.broadcast_shapes(*(view.shape for view in views))
    leader = max(views, key=lambda view: (view.buffer.is_batched, view.value_count))
    return create_similar_view(leader.broadcast_to(shape))


def _align_view(graph: Graph, view: View, output: View) -> View:
    """Broadcast `view` to `output`, after a copy if its innermost axis is another one."""
    order, broadcast = output.list_axes(), view.broadcast_to(output.shape)
    if all(broadcast.strides[axis] <= 1 for axis in [a for a in order if output.shape[a] > 1][-1:]):
        return broadcast
    padded = view.broadcast_to((1,) * (len(order) - len(view.shape)) + view.shape)
    return graph.arrange_view(padded, order).broadcast_to(output.shape)


def differentiate_activation(
    graph: Graph, activation: Activation, terms: Sequence[Term], gradient: View
) -> View:
    """Return the gradient of the argument of `activation`, which is an affine map of `terms`."""
    target, formula = create_similar_view(gradient), Formula.DIFFERENTIATE
    return graph.emit_map(target, *terms, gradient, formula=formula, activation=activation)


def apply_activation(graph: Graph, inputs: View, activation: Activation) -> View:
    fusion = graph.fusions.get(inputs)
    return fusion(activation) if fusion else apply_affine(graph, inputs, 1.0, 0.0, activation)


def sum_axes(graph: Graph, inputs: View, axes: Collection[int], factor: float) -> View:
    """Return `factor` times the sum over `axes`, which keep a length of 1."""
    shape = tuple(1 if axis in axes else length for axis, length in enumerate(inputs.shape))
    order = inputs.list_axes()
    is_batched = inputs.buffer.is_batched and math.prod(shape) % graph.clip_count == 0
    output = graph.emit_fill(create_view(shape, is_batched, order))
    graph.emit_sum(output.broadcast_to(inputs.shape), inputs, factor)

    def differentiate(gradient: View) -> None:
        graph.add_gradient(inputs, gradient.broadcast_to(inputs.shape), factor)

    return graph.record_operation(output, [inputs], differentiate)


def apply_layer_norm(graph: Graph, inputs: View, axis_count: int, epsilon: float) -> View:
    """Normalize the last `axis_count` axes, without a weight or a bias."""
    axes = range(len(inputs.shape))[-axis_count:]
    factor = 1 / math.prod(inputs.shape[-axis_count:])
    centered = apply_affine(graph, inputs, 1.0, sum_axes(graph, inputs, axes, -factor))
    variance = sum_axes(graph, apply_affine(graph, centered, centered, 0.0), axes, factor)
    inverse = apply_affine(graph, variance, 1.0, epsilon, Activation(Function.INVERSE_ROOT))
    return apply_affine(graph, centered, inverse, 0.0)


def apply_softmax(graph: Graph, inputs: View, axis: int, is_safe: bool) -> View:
    """If `is_safe`, the result is zero where all inputs are -infinity."""
    order = [*(other for other in inputs.list_axes() if other != axis), axis]
    inputs, length = graph.arrange_view(inputs, order), inputs.shape[axis]
    output = create_view(inputs.shape, inputs.buffer.is_batched, order)
    row_count, zeros = output.value_count // length, create_constant(np.zeros(length, np.float32))

    def list_calls(tile_count: int) -> list[Call]:
        parameters = (row_count // tile_count, length, is_safe)
        return [Call(Kernel.APPLY_SOFTMAX, [output, inputs, zeros], parameters)]

    rows = [(row_count, (length, length))]
    divided = find_divided_buffers([output, inputs], rows, graph.clip_count)
    graph.instructions.append(
        Instruction([output.buffer], list_buffers(inputs), divided, list_calls)
    )

    def differentiate(gradient: View) -> None:
        sums = sum_axes(graph, apply_affine(graph, gradient, output, 0.0), [axis], -1)
        graph.add_gradient(inputs, apply_affine(graph, gradient, 1.0, sums), output)

    return graph.record_operation(output, [inputs], differentiate)


def place_views(
    graph: Graph, parts: Sequence[tuple[View, Shape]], shape: Shape, fill_value: float | None = None
) -> View:
    """Return a tensor of `shape` that holds each of the (view, first index) pairs `parts`."""
    views = [view for view, _ in parts]
    leader = max(views, key=lambda view: (view.buffer.is_batched, view.value_count))
    output = create_view(shape, leader.buffer.is_batched, leader.list_axes())
    if fill_value is not None:
        graph.emit_fill(output, fill_value)
    targets = [
        output._replace(shape=view.shape, offset=int(np.dot(start, output.strides)))
        for view, start in parts
    ]
    for target, view in zip(targets, views, strict=True):
        graph.emit_copy(target, view)

    def differentiate(gradient: View) -> None:
        for target, view in zip(targets, views, strict=True):
            graph.add_gradient(view, target._replace(buffer=gradient.buffer))

    return graph.record_operation(output, views, differentiate)


def replace_slice(
    graph: Graph,
    base: View,
    order: Sequence[int],
    source: View,
    start: Sequence[int],
    steps: Sequence[Sequence[int]],
) -> View:
    """Return `base` with `source` from the index `start` on. `steps` has one for each of its axes.

    The result's axes are in `order`.
    """
    is_batched = base.buffer.is_batched or source.buffer.is_batched
    output = graph.emit_copy(create_view(base.shape, is_batched, order), base)
    strides = tuple(int(np.dot(step, output.strides)) for step in steps)
    target = View(output.buffer, source.shape, strides, int(np.dot(start, output.strides)))
    graph.emit_copy(target, source)

    def differentiate(gradient: View) -> None:
        graph.add_gradient(source, target._replace(buffer=gradient.buffer))
        if base.needs_gradient:
            rest = graph.emit_copy(create_similar_view(gradient), gradient)
            graph.emit_fill(target._replace(buffer=rest.buffer))
            graph.add_gradient(base, rest)

    return graph.record_operation(output, [base, source], differentiate)
