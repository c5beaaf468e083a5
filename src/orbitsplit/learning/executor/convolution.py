"""Two-dimensional convolutions as products through tables of offsets, or by Winograd's method.

Pixels are grouped by the taps that meet the image, so no product is with padding.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from orbitsplit.learning.executor.calls import (
    LANE_COUNT,
    Call,
    Instruction,
    Kernel,
    Operand,
    combine_offsets,
    create_product_call,
    estimate_product_cycles,
    list_buffers,
    list_offsets,
)
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.pointwise import place_views
from orbitsplit.learning.executor.products import multiply_matrices
from orbitsplit.learning.executor.views import (
    Buffer,
    Shape,
    View,
    create_similar_view,
    create_view,
    list_default_axes,
    view_buffer,
)
from orbitsplit.learning.layout import Array
from orbitsplit.units import round_up

PANEL_WIDTH = 64  # A wider weight is packed in panels, each of which stays in the cache.
MIN_LINEAR_VALUE_COUNT = 8192  # of a pointwise weight that runs as a linear layer's
MIN_UNPADDED_CHANNEL_COUNT = 8  # With fewer inputs, one tap is too few rows for a product.
# The costs of Winograd's method, in vector multiplications: of transforming one vector of a patch's
# inputs, of its outputs, and a clip's share of transforming one vector of the filters
TRANSFORM_COSTS = (300, 200, 1)
_PATCH_GROUP_SIZE = 16  # as in kernels/native/winograd_passes.h
_IMAGE_ORDER = list_default_axes(4)


class Geometry(NamedTuple):
    """Along one axis. `padding` is that before the first pixel."""

    input_size: int
    output_size: int
    tap_count: int
    stride: int
    dilation: int
    padding: int

    def map_outputs(self) -> Array:
        """Return the input that each output meets at each tap, or -1."""
        starts = np.arange(self.output_size) * self.stride - self.padding
        sources = starts[:, None] + np.arange(self.tap_count) * self.dilation
        return np.where((sources >= 0) & (sources < self.input_size), sources, -1)

    def map_inputs(self) -> Array:
        """Return the output that each input meets at each tap, or -1."""
        sources, targets = self.map_outputs(), np.full((self.input_size, self.tap_count), -1)
        outputs, taps = np.nonzero(sources >= 0)
        targets[sources[outputs, taps], taps] = outputs
        return targets


def convolve_images(
    graph: Graph,
    inputs: View,
    weight: View,
    bias: View | None,
    geometries: Sequence[Geometry],
    group_count: int,
) -> View:
    """The values of `bias` must be adjacent."""
    trimmed = list(geometries)
    for axis, geometry in enumerate(geometries):  # Omit the outer taps that meet only padding.
        if len(taps := np.flatnonzero((geometry.map_outputs() >= 0).any(0)).tolist()):
            tap_count, padding = (
                taps[-1] + 1 - taps[0],
                geometry.padding - taps[0] * geometry.dilation,
            )
            weight = weight.slice_axis(2 + axis, taps[0], tap_count)
            trimmed[axis] = geometry._replace(tap_count=tap_count, padding=padding)
    is_depthwise = inputs.shape[1] == weight.shape[0] == group_count > 1
    if weight.shape[1] < MIN_UNPADDED_CHANNEL_COUNT and not is_depthwise:
        inputs, trimmed = _pad_images(graph, inputs, trimmed)
    inputs = graph.arrange_view(inputs, _IMAGE_ORDER)
    is_pointwise = all(
        axis == (axis.input_size, axis.input_size, 1, 1, axis.dilation, 0) for axis in trimmed
    )
    if is_pointwise and group_count == 1 and weight.value_count >= MIN_LINEAR_VALUE_COUNT:
        return _multiply_pixels(graph, inputs, weight, bias)
    count = math.gcd(LANE_COUNT // weight.shape[0] or 1, trimmed[1].output_size)
    if count > 1 and group_count == trimmed[1].dilation == 1:
        return _convolve_column_groups(graph, inputs, weight, bias, trimmed, count)
    kind = (
        _WinogradConvolution if _is_winograd_faster(weight, trimmed, group_count) else _Convolution
    )
    return kind(graph, inputs, weight, bias, trimmed, group_count).compute_output()


def _multiply_pixels(graph: Graph, inputs: View, weight: View, bias: View | None) -> View:
    """A linear layer transposes its weight once in a step, and a convolution three times."""
    pixels = graph.reshape_view(
        inputs.permute_axes(_IMAGE_ORDER),
        (1, inputs.value_count // inputs.shape[1], inputs.shape[1]),
    )
    matrix = graph.reshape_view(weight, (1, *weight.shape[:2])).swap_axes(1, 2)
    return _view_images(
        multiply_matrices(graph, pixels, matrix, bias),
        (inputs.shape[0], weight.shape[0], *inputs.shape[2:]),
    )


def _view_images(output: View, shape: Shape) -> View:
    """Return the whole buffer of `output` as channels-last images."""
    return output._replace(
        shape=shape, strides=view_buffer(output.buffer, shape, _IMAGE_ORDER).strides
    )


def _convolve_column_groups(
    graph: Graph, inputs: View, weight: View, bias: View | None, axes: list[Geometry], count: int
) -> View:
    """Fill the vectors of few output channels: `count` adjacent outputs count as one pixel."""
    rows, columns = axes
    channel_count, tap_count = weight.shape[0], columns.tap_count + (count - 1) * columns.stride
    parts = [
        (weight, (index * channel_count, 0, 0, index * columns.stride)) for index in range(count)
    ]
    weight = place_views(graph, parts, (count * channel_count, *weight.shape[1:3], tap_count), 0)
    if bias:
        bias = graph.arrange_view(
            graph.reshape_view(bias.broadcast_to((count, channel_count)), weight.shape[:1]), [0]
        )
    groups = columns._replace(
        output_size=columns.output_size // count, tap_count=tap_count, stride=columns.stride * count
    )
    output = _Convolution(graph, inputs, weight, bias, [rows, groups], 1).compute_output()
    return _view_images(
        output, (inputs.shape[0], channel_count, rows.output_size, columns.output_size)
    )


def _pad_images(graph: Graph, inputs: View, axes: list[Geometry]) -> tuple[View, list[Geometry]]:
    starts = [max(axis.padding, 0) for axis in axes]
    padded_axes = []
    for axis, start in zip(axes, starts, strict=True):
        reach = (axis.output_size - 1) * axis.stride + (axis.tap_count - 1) * axis.dilation + 1
        size = start + max(axis.input_size, reach - axis.padding)
        padded_axes.append(axis._replace(input_size=size, padding=axis.padding - start))
    shape = (*inputs.shape[:2], *(axis.input_size for axis in padded_axes))
    if shape != inputs.shape:
        inputs = place_views(graph, [(inputs, (0, 0, *starts))], shape, 0)
    return inputs, padded_axes


def _is_winograd_faster(weight: View, axes: Sequence[Geometry], group_count: int) -> bool:
    """It must not depend on the clip count, so that a clip's output does not."""
    tap_count = axes[0].tap_count
    if (
        group_count > 1
        or tap_count not in (3, 5)
        or any(axis[2:5] != (tap_count, 1, 1) for axis in axes)
    ):
        return False
    patch_count = math.prod(-(-axis.output_size // (7 - tap_count)) for axis in axes)
    output_count, input_count = (-(-count // LANE_COUNT) for count in weight.shape[:2])
    filter_count = 36 * input_count * LANE_COUNT * output_count
    counts = (patch_count * input_count, patch_count * output_count, filter_count)
    cost = patch_count * filter_count + np.dot(counts, TRANSFORM_COSTS)
    return bool(cost < _count_products(axes) * weight.shape[1] * output_count)


def _count_products(axes: Sequence[Geometry]) -> int:
    return math.prod(int((axis.map_outputs() >= 0).sum()) for axis in axes)


def _group_rows(sources: Array) -> Iterator[tuple[Array, Array]]:
    """Group the rows of `sources` by the columns that are not -1, and yield each group's tables.

    The first has (source, row) pairs, and the second (difference of the source, column) pairs.
    """
    groups = defaultdict(list)
    for row, is_valid in enumerate(sources >= 0):
        groups[is_valid.tobytes()].append(row)
    for rows in groups.values():
        columns = np.flatnonzero(sources[rows[0]] >= 0)
        starts = sources[rows, columns[0] if len(columns) else 0]
        differences = sources[rows[0], columns] - starts[0]
        yield np.array([starts, rows]).T, np.array([differences, columns]).T


def _group_pixels(sources: Sequence[Array], source_width: int) -> Iterator[tuple[Array, Array]]:
    """Yield the tables of `_group_rows` for both axes, with row-major indices."""
    row_count, column_count = sources[1].shape
    for outer, inner in itertools.product(*map(_group_rows, sources)):
        yield (
            combine_offsets(outer[0] * (source_width, row_count), inner[0]),
            combine_offsets(outer[1] * (source_width, column_count), inner[1]),
        )


def _count_panels(channel_count: int) -> int:
    return 1 if channel_count % PANEL_WIDTH else channel_count // PANEL_WIDTH


class _Convolution:
    """The packed weight is block x input x tap x output. A block is a group or a panel.

    A depthwise one is a single block of one input.
    """

    def __init__(
        self,
        graph: Graph,
        inputs: View,
        weight: View,
        bias: View | None,
        axes: Sequence[Geometry],
        group_count: int,
    ) -> None:
        self._graph, self._inputs, self._bias, self._axes = graph, inputs, bias, axes
        self._output_count, self._group_inputs = weight.shape[:2]
        self._count, self._input_count = inputs.shape[:2]
        self._tap_count = math.prod(weight.shape[2:])
        self._is_depthwise = self._input_count == self._output_count == group_count > 1
        self._is_grouped = group_count > 1 and not self._is_depthwise
        self._block_count = group_count if self._is_grouped else self._count_panels(weight.shape[0])
        self._block_outputs = self._output_count // self._block_count
        shape = (self._block_count, self._block_outputs, *weight.shape[1:])
        self._packed = graph.arrange_view(graph.reshape_view(weight, shape), (0, 2, 3, 4, 1))
        shape = (self._count, self._output_count, *(axis.output_size for axis in axes))
        self._output = create_view(shape, inputs.buffer.is_batched, _IMAGE_ORDER)

    def compute_output(self) -> View:
        self._emit_output()
        sources = [self._inputs, self._packed, self._bias]
        return self._graph.record_operation(self._output, sources, self._differentiate)

    def _count_panels(self, channel_count: int) -> int:
        return 1 if self._is_depthwise else _count_panels(channel_count)

    def _differentiate(self, gradient: View) -> None:
        graph = self._graph
        if self._bias:
            bias = graph.reshape_view(self._bias, (self._output_count, 1, 1))
            graph.add_gradient(bias.broadcast_to(gradient.shape), gradient)
        if self._packed.needs_gradient:
            self._emit_weight_gradient(gradient, graph.get_accumulator(self._packed))
        if self._inputs.needs_gradient:
            self._emit_input_gradient(gradient, result := create_similar_view(self._inputs))
            graph.add_gradient(self._inputs, result)

    def _emit_calls(
        self,
        operands: Sequence[Operand],
        list_calls: Callable[[int], list[Call]],
        scratch: Sequence[Buffer] = (),
    ) -> None:
        """The first of `operands` is the output. `list_calls` takes a tile's number of images."""
        output, *inputs = list_buffers(*operands)
        is_tiled = self._count % self._graph.clip_count == 0 and not any(
            buffer.is_batched for buffer in list_buffers(self._packed, self._bias)
        )
        is_tiled = is_tiled and self._inputs.buffer.is_batched
        divided = {buffer for buffer in (output, *inputs) if buffer.is_batched and is_tiled}
        term_count = self._group_inputs * self._tap_count
        instruction = Instruction(
            [output, *scratch],
            inputs,
            divided,
            lambda tile_count: list_calls(self._count // tile_count),
            estimate_product_cycles(self._output.value_count, term_count),
        )
        self._graph.instructions.append(instruction)

    def _list_pixel_offsets(self, pixels: Array, count: int, left: View, other: View) -> Array:
        clips = list_offsets(
            count, left.value_count // self._count, other.value_count // self._count
        )
        return combine_offsets(clips, pixels * (left.shape[1], other.shape[1]))

    def _list_tap_offsets(self, taps: Array) -> Array:
        """Return the offsets in the input and in a block of the packed weight."""
        channels = list_offsets(self._group_inputs, 1, self._tap_count * self._block_outputs)
        return combine_offsets(taps * (self._input_count, self._block_outputs), channels)

    def _get_block_strides(self) -> Shape:
        """Return those of the output, the input and the packed weight."""
        block_size = self._packed.value_count // self._block_count
        return self._block_outputs, self._group_inputs * self._is_grouped, block_size

    def _emit_output(self) -> None:
        inputs, output = self._inputs, self._output
        operands = [output, inputs, self._packed, self._bias]
        batch = (self._block_count, (*self._get_block_strides(), self._block_outputs))
        sources = [axis.map_outputs() for axis in self._axes]

        def list_calls(count: int) -> list[Call]:
            return [
                create_product_call(
                    operands,
                    self._list_pixel_offsets(pixels, count, inputs, output),
                    self._list_tap_offsets(taps),
                    self._block_outputs,
                    batch,
                    self._is_depthwise,
                )
                for pixels, taps in _group_pixels(sources, inputs.shape[3])
            ]

        self._emit_calls(operands, list_calls)

    def _emit_weight_gradient(self, gradient: View, target: View) -> None:
        """The taps are the rows of this product, and the pixels its terms."""
        inputs, strides = self._inputs, self._get_block_strides()
        batch = (self._block_count, (*strides[::-1], strides[2]))
        sources = [axis.map_outputs() for axis in self._axes]

        def list_calls(count: int) -> list[Call]:
            # A depthwise tap is one row, too few for a product of its own.
            tables = [each if self._is_depthwise else each.T for each in sources]
            groups = _group_pixels(tables, inputs.shape[3])
            return [
                create_product_call(
                    [target, inputs, gradient, target],
                    self._list_tap_offsets(taps),
                    self._list_pixel_offsets(pixels, count, inputs, gradient),
                    self._block_outputs,
                    batch,
                    self._is_depthwise,
                )
                for pixels, taps in (pair if self._is_depthwise else pair[::-1] for pair in groups)
            ]

        self._emit_calls([target, inputs, gradient], list_calls)

    def _transpose_weight(self) -> View:
        """Return the weight as block of inputs x block of outputs x tap x output x input."""
        panel_count = 1 if self._is_grouped else self._count_panels(self._group_inputs)
        shape = (self._block_count, self._block_outputs, panel_count, -1, self._tap_count)
        shape = (*shape[:3], self._group_inputs // panel_count, shape[4])
        weight = self._graph.reshape_view(self._packed._replace(needs_gradient=False), shape)
        return self._graph.arrange_view(weight, (2, 0, 4, 1, 3))

    def _emit_input_gradient(self, gradient: View, result: View) -> None:
        weight = self._transpose_weight()
        block_count, block_outputs, panel_count, width, tap_count = weight.shape
        block_size = tap_count * block_outputs * width
        outputs = list_offsets(block_outputs, 1, width)
        if self._is_depthwise:
            outputs, batch = outputs[:1], (1, (0, 0, 0, 0))
        elif self._is_grouped:
            batch = (block_count, (width, block_outputs, block_size, 0))
        else:
            outputs = combine_offsets(list_offsets(block_count, block_outputs, block_size), outputs)
            batch = (panel_count, (width, 0, block_count * block_size, 0))
        targets = [axis.map_inputs() for axis in self._axes]

        def list_calls(count: int) -> list[Call]:
            return [
                create_product_call(
                    [result, gradient, weight, None],
                    self._list_pixel_offsets(pixels, count, gradient, result),
                    combine_offsets(taps * (self._output_count, block_outputs * width), outputs),
                    self._input_count // batch[0],
                    batch,
                    self._is_depthwise,
                )
                for pixels, taps in _group_pixels(targets, gradient.shape[3])
            ]

        self._emit_calls([result, gradient, weight], list_calls)


class _WinogradConvolution(_Convolution):
    def _count_panels(self, channel_count: int) -> int:
        return 1

    def _emit_output(self) -> None:
        filters = _create_elements(round_up(self._input_count, LANE_COUNT), self._output_count)
        strides = (self._output_count, self._tap_count * self._output_count)
        self._emit_transform(filters, self._packed, self._inputs, self._output, strides)
        padding = [axis.padding for axis in self._axes]
        self._emit_patches(self._output, self._inputs, filters, self._bias, padding)

    def _emit_weight_gradient(self, gradient: View, target: View) -> None:
        filters = _create_elements(round_up(self._input_count, LANE_COUNT), self._output_count)
        self._graph.emit_fill(filters)
        padding = [axis.padding for axis in self._axes]
        self._emit_patches(gradient, self._inputs, filters, None, padding, is_gradient=True)
        strides = (self._output_count, self._tap_count * self._output_count)
        self._emit_transform(filters, target, self._inputs, gradient, strides, is_gradient=True)

    def _emit_input_gradient(self, gradient: View, result: View) -> None:
        filters = _create_elements(round_up(self._output_count, LANE_COUNT), self._input_count)
        tap_stride = self._input_count * self._output_count
        last_tap = self._transpose_weight()._replace(offset=(self._tap_count - 1) * tap_stride)
        self._emit_transform(filters, last_tap, gradient, result, (-tap_stride, self._input_count))
        padding = [axis.tap_count - 1 - axis.padding for axis in self._axes]
        self._emit_patches(result, gradient, filters, None, padding)

    def _emit_transform(
        self,
        filters: View,
        weight: View,
        inputs: View,
        output: View,
        strides: Shape,
        is_gradient: bool = False,
    ) -> None:
        parameters = (
            self._axes[0].tap_count,
            inputs.shape[1],
            output.shape[1],
            *strides,
            is_gradient,
        )
        call = Call(Kernel.TRANSFORM_WEIGHT, [filters, weight], parameters)
        target, source = (weight, filters) if is_gradient else (filters, weight)
        instruction = Instruction([target.buffer], list_buffers(source), (), lambda _: [call])
        self._graph.instructions.append(instruction)

    def _emit_patches(
        self,
        output: View,
        inputs: View,
        filters: View,
        bias: View | None,
        padding: Sequence[int],
        is_gradient: bool = False,
    ) -> None:
        scratch = [
            _create_elements(_PATCH_GROUP_SIZE, view.shape[1]).buffer for view in (inputs, output)
        ]
        sizes = [size for view in (inputs, output) for size in (*view.shape[2:], view.shape[1])]

        def list_calls(count: int) -> list[Call]:
            operands = [output, inputs, filters, *scratch, bias]
            parameters = (self._axes[0].tap_count, count, *sizes, *padding, is_gradient)
            return [Call(Kernel.CONVOLVE_PATCHES, operands, parameters)]

        ordered = [filters, inputs, output] if is_gradient else [output, inputs, filters, bias]
        self._emit_calls(ordered, list_calls, scratch)


def _create_elements(row_count: int, channel_count: int) -> View:
    """Return the memory of a transformed operand of kernels/native/winograd_passes.h."""
    return create_view(
        (36 * (row_count * round_up(channel_count, LANE_COUNT) + LANE_COUNT),), False
    )
