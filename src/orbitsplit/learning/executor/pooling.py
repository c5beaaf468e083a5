"""Maximum and average pooling."""

from collections.abc import Sequence

import numpy as np

from orbitsplit.learning.executor.calls import LANE_COUNT, Call, Instruction, Kernel, list_buffers
from orbitsplit.learning.executor.convolution import Geometry, convolve_images
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.pointwise import apply_affine
from orbitsplit.learning.executor.views import (
    View,
    create_constant,
    create_similar_view,
    create_view,
    list_default_axes,
    view_constant,
)


def select_maxima(graph: Graph, inputs: View, windows: Sequence[Sequence[Sequence[int]]]) -> View:
    """`windows` has the input rows of each output row, and likewise the columns."""
    order = list_default_axes(4)
    inputs = graph.arrange_view(inputs, order)
    count, channel_count, height, width = inputs.shape
    output = create_view(
        (count, channel_count, *map(len, windows)), inputs.buffer.is_batched, order
    )
    rows, columns = map(_pad_windows, windows)
    pixels = rows[:, None, :, None] * width + columns[None, :, None, :]
    table = create_constant((pixels * channel_count).astype(np.int32))
    is_partition = pixels.size == len(np.unique(pixels)) == height * width
    is_tiled = inputs.buffer.is_batched and count % graph.clip_count == 0
    sizes = (
        inputs.value_count // count,
        len(rows) * len(columns),
        pixels[0, 0].size,
        channel_count,
    )

    def emit_kernel(result: View, gradient: View | None) -> None:
        def list_calls(tile_count: int) -> list[Call]:
            parameters = (count // tile_count, *sizes, not is_partition)
            return [Call(Kernel.SELECT_MAXIMA, [result, inputs, gradient, table], parameters)]

        sources = list_buffers(inputs, gradient)
        divided = {result.buffer, *sources} if is_tiled else set()
        cycle_count = output.value_count / LANE_COUNT * sizes[2] * (4 if gradient else 2)
        graph.instructions.append(
            Instruction([result.buffer], sources, divided, list_calls, cycle_count)
        )

    def differentiate(gradient: View) -> None:
        result = create_similar_view(inputs)
        emit_kernel(result if is_partition else graph.emit_fill(result), gradient)
        graph.add_gradient(inputs, result)

    emit_kernel(output, None)
    return graph.record_operation(output, [inputs], differentiate)


def average_windows(
    graph: Graph, inputs: View, geometries: Sequence[Geometry], counts_padding: bool
) -> View:
    """The sums are a depthwise convolution with ones."""
    channel_count, counts = inputs.shape[1], []
    for axis in geometries:
        if counts_padding:
            axis = axis._replace(input_size=axis.input_size + 2 * axis.padding, padding=0)
        counts.append((axis.map_outputs() >= 0).sum(1))
    ones = view_constant(np.ones((channel_count, 1, *(axis.tap_count for axis in geometries))))
    sums = convolve_images(graph, inputs, ones, None, geometries, channel_count)
    return apply_affine(graph, sums, view_constant(1 / np.outer(*counts)), 0.0)


def _pad_windows(windows: Sequence[Sequence[int]]) -> np.ndarray:
    """Repeat each window's last index up to one length. Only a maximum's first occurrence counts."""
    length = max(map(len, windows))
    return np.array([[*window, *[window[-1]] * (length - len(window))] for window in windows])
