"""Batches of matrix products, as in linear layers and attention."""

from orbitsplit.learning.executor.calls import (
    Call,
    Instruction,
    create_product_call,
    estimate_product_cycles,
    find_divided_buffers,
    list_buffers,
    list_offsets,
)
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.views import Axis, Buffer, View, create_view


def multiply_matrices(graph: Graph, left: View, right: View, bias: View | None = None) -> View:
    """Return `left` @ `right` + `bias`. The factors have three axes, and `bias` one."""
    transposed = right.swap_axes(1, 2)
    left, right = _arrange_rows(graph, left), _arrange_rows(graph, right)
    is_batched = left.buffer.is_batched or right.buffer.is_batched
    output = create_view((*left.shape[:2], right.shape[2]), is_batched)
    _emit_product(graph, output, left, right, bias)

    def differentiate(gradient: View) -> None:
        if left.needs_gradient:
            result = create_view(left.shape, left.buffer.is_batched)
            factor = _arrange_rows(graph, transposed._replace(needs_gradient=False))
            _emit_product(graph, result, gradient, factor, None)
            graph.add_gradient(left, result)
        if right.needs_gradient and _has_rows(transposed) and not right.buffer.is_batched:
            target = graph.get_accumulator(transposed)  # as a linear layer stores its weight
            _emit_product(graph, target, gradient.swap_axes(1, 2), left, target)
        elif right.needs_gradient:
            target = graph.get_accumulator(right)
            _emit_product(graph, target, left.swap_axes(1, 2), gradient, target)
        graph.add_gradient(bias and bias.broadcast_to(output.shape), gradient)

    return graph.record_operation(output, [left, right, bias], differentiate)


def _has_rows(view: View) -> bool:
    """Return whether the rows are distinct, and their values adjacent."""
    return (view.strides[2] == 1 or view.shape[2] == 1) and not view.is_broadcast()


def _arrange_rows(graph: Graph, view: View) -> View:
    return view if _has_rows(view) else graph.arrange_view(view, range(3))


def _emit_product(
    graph: Graph, output: View, left: View, right: View, initial: View | None
) -> None:
    views = [output, left, right]
    axes: list[Axis] = [  # those of the batch, the rows, the terms and the columns
        (output.shape[0], (output.strides[0], left.strides[0], right.strides[0])),
        (output.shape[1], (output.strides[1], left.strides[1], 0)),
        (left.shape[2], (0, left.strides[2], right.strides[1])),
        (output.shape[2], (1, 0, 1)),
    ]
    divided: set[Buffer] = set()
    for tiled_index in range(3 if initial is output else 2):
        ordered_axes = [axes[tiled_index], *axes[:tiled_index], *axes[tiled_index + 1 :]]
        if axes[tiled_index][0] > 1 and (
            divided := find_divided_buffers(views, ordered_axes, graph.clip_count)
        ):
            break

    def list_calls(tile_count: int) -> list[Call]:
        counts = [length for length, _ in axes]
        counts[tiled_index] //= tile_count
        rows = list_offsets(counts[1], left.strides[1], output.strides[1])
        terms = list_offsets(counts[2], left.strides[2], right.strides[1])
        batch = (counts[0], (*axes[0][1], output.strides[0] if initial is output else 0))
        return [create_product_call([*views, initial], rows, terms, counts[3], batch)]

    inputs = list_buffers(left, right, None if initial is output else initial)
    cycle_count = estimate_product_cycles(output.value_count, left.shape[2])
    value_count = max((view.value_count for view in views if view.buffer in divided), default=0)
    graph.instructions.append(
        Instruction([output.buffer], inputs, divided, list_calls, cycle_count, value_count)
    )
