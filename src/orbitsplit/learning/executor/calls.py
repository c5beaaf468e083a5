"""Instructions, and the calls of kernels/native/program_calls.h that they consist of."""

import enum
import functools
import itertools
import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.learning.executor.views import Axis, Buffer, View, create_constant, merge_axes
from orbitsplit.learning.layout import Array

LANE_COUNT = 16  # of the widest vector. No plan depends on the instruction set.
_RANK = 5
_REPLICATED = -1
_BLOCK_ROW_COUNT = 32
_MIN_ROW_COUNT = 4

Kernel = enum.IntEnum(
    "Kernel",
    "COPY_CLIPS COPY_STRIDED MAP_VALUES SUM_PRODUCTS APPLY_SOFTMAX MULTIPLY_TABLES SELECT_MAXIMA "
    "SUM_MOMENTS FINISH_MOMENTS FINISH_MOMENT_GRADIENTS TRANSFORM_WEIGHT CONVOLVE_PATCHES "
    "DRAW_BERNOULLI",
    start=0,
)
Formula = enum.IntEnum("Formula", "ACTIVATE DIFFERENTIATE COMBINE DIVIDE", start=0)
Function = enum.IntEnum(
    "Function",
    "IDENTITY CLAMP LEAKY_RELU SIGMOID TANH SILU GELU GELU_TANH ELU MISH HARDSIGMOID HARDSWISH "
    "INVERSE_ROOT ROOT SIGMOID_RESULT TANH_RESULT",
    start=0,
)
# Their slopes are cheaper to compute from their results.
RESULT_FUNCTIONS = {Function.SIGMOID: Function.SIGMOID_RESULT, Function.TANH: Function.TANH_RESULT}
_CHEAP_FUNCTIONS = {
    *(Function.IDENTITY, Function.CLAMP, Function.LEAKY_RELU, Function.HARDSIGMOID),
    *(Function.HARDSWISH, *RESULT_FUNCTIONS.values()),
}
_STORED_FUNCTIONS = {Function.GELU, *RESULT_FUNCTIONS}  # They cost more than a store and a load.


class Activation(NamedTuple):
    function: Function = Function.IDENTITY
    constants: tuple[float, float] = (0, 0)


IDENTITY = Activation()
Term = View | float
Operand = View | Buffer | None  # Of a view, a call uses only the buffer and the offset.


class Call(NamedTuple):
    """A `kernel` that is a function gets the pass's dictionary, and an array for each operand."""

    kernel: Kernel | Callable[..., None]
    operands: Sequence[Operand]
    parameters: Sequence[int] = ()


@dataclass(eq=False)
class Instruction:
    """An operation on the whole batch. Constants are omitted from its `inputs`.

    If it has `divided` buffers, it can run tile by tile: each tile accesses only its own part of
    those, reads all of the other inputs, and adds to the other outputs. `list_calls` takes the
    number of tiles, and returns the calls of the first one.
    """

    outputs: list[Buffer]
    inputs: list[Buffer]
    divided: Collection[Buffer]
    list_calls: Callable[[int], list[Call]]
    cycle_count: float = math.inf  # an estimate, to choose between storing and recomputing
    value_count: int | None = None  # the most that it uses of a divided buffer, if not all
    is_required: bool = False  # even if nothing reads its outputs


def list_buffers(*operands: Any) -> list[Buffer]:
    """Return the buffers of those `operands` that are views or buffers, without constants."""
    buffers = [item.buffer if isinstance(item, View) else item for item in operands]
    return [item for item in buffers if isinstance(item, Buffer) and item.constant is None]


@functools.lru_cache(maxsize=256)
def create_scalars(*values: float) -> Buffer:
    with np.errstate(over="ignore"):
        return create_constant(np.array(values, np.float32))


def find_divided_buffers(
    views: Sequence[View], axes: Sequence[Axis], clip_count: int
) -> set[Buffer]:
    """Return the buffers that tiles of the first of `axes` divide, or none if one is not aligned."""
    if not axes or axes[0][0] % clip_count or not any(view.buffer.is_batched for view in views):
        return set()
    length, outer_strides = axes[0]
    divided, shared = set(), set()
    for index, (view, stride) in enumerate(zip(views, outer_strides, strict=True)):
        last_offset = view.offset + sum((size - 1) * strides[index] for size, strides in axes[1:])
        if not stride:
            shared.add(view.buffer)
        elif stride * length == view.buffer.value_count and last_offset < stride:
            divided.add(view.buffer)
        else:
            return set()
    return divided if divided.isdisjoint(shared) else set()


def _create_strided_instruction(
    header: tuple[Kernel, Formula, Activation],
    terms: Sequence[Term],
    order: Sequence[int],
    arrange_axes: Callable[[list[Axis]], list[Axis]],
    clip_count: int,
) -> Instruction:
    """`terms` are the operands, from the target on. `arrange_axes` selects the last two axes."""
    kernel, formula, activation = header
    shape = next(term.shape for term in terms if isinstance(term, View))
    views = [
        term
        if isinstance(term, View)
        else View(create_scalars(*[term] * LANE_COUNT), shape, (0,) * len(shape))
        for term in terms
    ]
    whole_axes, unit_axis = merge_axes(views, order), (1, (0,) * len(views))

    def list_calls(tile_count: int) -> list[Call]:
        axes = [(length // tile_count, strides) for length, strides in whole_axes[:1]]
        axes = arrange_axes([axis for axis in axes if axis[0] > 1] + whole_axes[1:] or [unit_axis])
        outer_axes, axes = axes[:-_RANK], ([unit_axis] * _RANK + axes)[-_RANK:]
        parameters = [formula, activation.function, len(views), *(length for length, _ in axes)]
        for index, term in enumerate(terms):
            parameters += [strides[index] for _, strides in axes]
            parameters[-1] = parameters[-1] if isinstance(term, View) else _REPLICATED
        offsets = [[view.offset for view in views]]
        for length, strides in outer_axes:
            offsets = [
                [offset + step * stride for offset, stride in zip(row, strides, strict=True)]
                for row, step in itertools.product(offsets, range(length))
            ]
        constants = create_scalars(*activation.constants)
        return [
            Call(kernel, [*map(_move_view, views, row), constants], parameters) for row in offsets
        ]

    divided = find_divided_buffers(views, whole_axes, clip_count)
    cycle_count = math.prod(shape) / LANE_COUNT * 3
    is_cheap = activation.function in _CHEAP_FUNCTIONS and formula != Formula.DIVIDE
    if kernel == Kernel.COPY_STRIDED or not is_cheap:
        cycle_count *= 6 if activation.function in _STORED_FUNCTIONS else 5
    inputs = list_buffers(*views[1:])
    return Instruction(
        [views[0].buffer], inputs, divided, list_calls, cycle_count, math.prod(shape)
    )


def _move_view(view: View, offset: int) -> View:
    return view if offset == view.offset else view._replace(offset=offset)


def _add_column_axis(axes: list[Axis]) -> list[Axis]:
    """Append an axis of one value, unless the operands are vectors or scalars along the last one."""
    strides = axes[-1][1]
    return axes if max(strides) == 1 else [*axes, (1, (1,) * len(strides))]


def create_map(
    formula: Formula, activation: Activation, terms: Sequence[Term], clip_count: int
) -> Instruction:
    """Compute `formula` of kernels/native/maps.h. The first of `terms` is the target."""

    def arrange_axes(axes: list[Axis]) -> list[Axis]:
        *outer_axes, (column_count, column_strides) = _add_column_axis(axes)
        # The kernel is entered once for each matrix, so its rows should not be a pooling window's.
        long_indices = [i for i, axis in enumerate(outer_axes) if axis[0] >= _MIN_ROW_COUNT]
        if long_indices and column_count < _MIN_ROW_COUNT * LANE_COUNT:
            outer_axes.append(outer_axes.pop(long_indices[-1]))
        # Narrow rows are visited one vector at a time, so in blocks that stay in the cache.
        if outer_axes and column_count > LANE_COUNT and outer_axes[-1][0] % _BLOCK_ROW_COUNT == 0:
            row_count, strides = outer_axes.pop()
            block_strides = tuple(_BLOCK_ROW_COUNT * stride for stride in strides)
            outer_axes.append((row_count // _BLOCK_ROW_COUNT, block_strides))
            outer_axes.append((_BLOCK_ROW_COUNT, strides))
        return [*outer_axes, (column_count, column_strides)]

    assert isinstance(terms[0], View)
    header = (Kernel.MAP_VALUES, formula, activation)
    return _create_strided_instruction(
        header, terms, terms[0].list_axes(), arrange_axes, clip_count
    )


def create_sum(target: View, left: View, right: Term, clip_count: int) -> Instruction:
    """Add `left` x `right` to `target`, which is broadcast along the axes of the sum."""

    def arrange_axes(axes: list[Axis]) -> list[Axis]:
        *outer_axes, columns = _add_column_axis(axes)
        if columns[1][0]:  # The kernel sums the rows in registers.
            outer_axes.sort(key=lambda axis: not axis[1][0])
        return [*outer_axes, columns]

    header = (Kernel.SUM_PRODUCTS, Formula.ACTIVATE, IDENTITY)
    terms = [target, left, right]
    return _create_strided_instruction(header, terms, left.list_axes(), arrange_axes, clip_count)


def create_copy(target: View, source: View, clip_count: int) -> Instruction:
    def arrange_axes(axes: list[Axis]) -> list[Axis]:
        return [*sorted(axes[:-1], key=lambda axis: axis[1][1] == 1), axes[-1]]

    order = target.list_axes()
    if all(max(strides) == 1 for _, strides in merge_axes([target, source], order)[-1:]):
        return create_map(Formula.ACTIVATE, IDENTITY, [target, source, 1.0, 0.0], clip_count)
    header = (Kernel.COPY_STRIDED, Formula.ACTIVATE, IDENTITY)
    return _create_strided_instruction(header, [target, source], order, arrange_axes, clip_count)


def create_clip_copy(target: Buffer, source: Buffer, clip_count: int) -> Instruction:
    """Copy from or to the region of a batch."""
    is_store = target.region is not None
    operands, value_count = [source, target] if is_store else [target, source], target.value_count

    def list_calls(tile_count: int) -> list[Call]:
        parameters = (clip_count // tile_count, value_count // clip_count, is_store)
        return [Call(Kernel.COPY_CLIPS, operands, parameters)]

    cycle_count = value_count / LANE_COUNT * 2
    return Instruction([target], list_buffers(source), set(operands), list_calls, cycle_count)


def combine_offsets(*axes: Array) -> Array:
    """Return each sum of one row of each of `axes`, with those of the last varying fastest."""
    offsets = axes[0]
    for axis in axes[1:]:
        offsets = (offsets[:, None] + axis).reshape(-1, 2)
    return offsets


def list_offsets(count: int, left_stride: int, other_stride: int) -> Array:
    return np.arange(count)[:, None] * (left_stride, other_stride)


def create_product_call(
    operands: Sequence[Operand],
    rows: Array,
    terms: Array,
    column_count: int,
    batch: Axis,
    is_depthwise: bool = False,
) -> Call:
    """Return a call of kernels/native/products.h. `operands` are its first four."""
    tables = [create_constant(table.astype(np.int32)) for table in (rows, terms)]
    parameters = (len(rows), len(terms), column_count, is_depthwise, batch[0], *batch[1])
    return Call(Kernel.MULTIPLY_TABLES, [*operands, *tables], parameters)


def estimate_product_cycles(output_count: int, term_count: float) -> float:
    return output_count / LANE_COUNT * (3 + 0.6 * term_count)
