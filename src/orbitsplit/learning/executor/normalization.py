"""Batch and group normalization, with the kernels of kernels/native/normalization.h."""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass

from orbitsplit.learning.executor.calls import (
    IDENTITY,
    LANE_COUNT,
    Activation,
    Call,
    Formula,
    Instruction,
    Kernel,
    Operand,
    create_scalars,
    list_buffers,
)
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.pointwise import differentiate_activation
from orbitsplit.learning.executor.views import (
    View,
    create_similar_view,
    create_view,
    list_channels_last_axes,
    view_buffer,
)


@dataclass
class Normalization:
    """Normalizes `inputs`: each channel over the batch or, with a `group_count`, each clip.

    The tensors have one adjacent value for each channel.
    """

    graph: Graph
    inputs: View
    weight: View | None
    bias: View | None
    epsilon: float
    group_count: int | None = None
    running_statistics: Sequence[View | None] = (None, None)
    momentum: float = 0

    def compute_output(self) -> View:
        order = list_channels_last_axes(len(self.inputs.shape))
        self.inputs = inputs = self.graph.arrange_view(self.inputs, order)
        count, channel_count = inputs.shape[:2]
        # A row of several pixels fills whole vectors.
        width = math.lcm(channel_count, LANE_COUNT)
        width = channel_count if inputs.value_count // count % width else width
        segment_count = count if self.group_count else 1
        self._shape = (segment_count, inputs.value_count // segment_count // width, width)
        self._is_tiled = (
            inputs.buffer.is_batched
            and count % self.graph.clip_count == 0
            and not any(buffer.is_batched for buffer in list_buffers(self.weight, self.bias))
        )
        self._statistics = self._create_rows(4)
        operands = [self._statistics, self._sum_moments(None), self.weight, self.bias]
        operands += self.running_statistics
        constants = create_scalars(self.epsilon, self.momentum)
        self._emit_kernel(Kernel.FINISH_MOMENTS, [*operands, constants], (0, 4, 5))
        output = self._apply_statistics(IDENTITY)
        self.graph.fusions[output] = self._apply_statistics
        return output

    def _apply_statistics(self, activation: Activation) -> View:
        output = create_similar_view(self.inputs)
        terms = self._list_affine_terms()
        self.graph.emit_map(self._view_rows(output), *terms, activation=activation)
        sources = [self.inputs, self.weight, self.bias]
        differentiate = functools.partial(self._differentiate, activation)
        return self.graph.record_operation(output, sources, differentiate)

    def _differentiate(self, activation: Activation, gradient: View) -> None:
        graph, terms, gradient = self.graph, self._list_affine_terms(), self._view_rows(gradient)
        if activation != IDENTITY:
            gradient = differentiate_activation(graph, activation, terms, gradient)
        corrections = self._create_rows(2)
        operands: list[Operand] = [corrections, self._sum_moments(gradient), self._statistics]
        for tensor in (self.weight, self.bias):
            operands.append(
                graph.get_accumulator(tensor) if tensor and tensor.needs_gradient else None
            )
        self._emit_kernel(Kernel.FINISH_MOMENT_GRADIENTS, operands, (0, 3, 4))
        result = create_similar_view(self.inputs)
        slope, offset = (self._select_row(corrections, index) for index in range(2))
        terms = [gradient, terms[1], offset, terms[0], slope]
        graph.emit_map(self._view_rows(result), *terms, formula=Formula.COMBINE)
        graph.add_gradient(self.inputs, result)

    def _sum_moments(self, gradient: View | None) -> View:
        sums = self.graph.emit_fill(self._create_rows(4))  # two rows of float64 values
        operands = [sums, self.inputs, gradient, gradient and self._statistics]
        self._emit_kernel(Kernel.SUM_MOMENTS, operands, (0,))
        return sums

    def _emit_kernel(
        self, kernel: Kernel, operands: Sequence[Operand], output_indices: Sequence[int]
    ) -> None:
        segment_count, row_count, width = self._shape
        channel_count = self.inputs.shape[1]
        group_size = channel_count // (self.group_count or channel_count)

        def list_calls(tile_count: int) -> list[Call]:
            counts = (segment_count // tile_count, row_count)
            counts = counts if self.group_count else (1, row_count // tile_count)
            return [Call(kernel, operands, (*counts, width, channel_count, group_size))]

        buffers = list_buffers(*operands)
        outputs = list_buffers(*(operands[index] for index in output_indices))
        inputs = [buffer for buffer in buffers if buffer not in outputs]
        divided = {buffer for buffer in buffers if buffer.is_batched and self._is_tiled}
        self.graph.instructions.append(Instruction(outputs, inputs, divided, list_calls))

    def _create_rows(self, row_count: int) -> View:
        is_batched = self._is_tiled and bool(self.group_count)
        return create_view((self._shape[0], row_count, self._shape[2]), is_batched)

    def _select_row(self, rows: View, index: int) -> View:
        return rows.slice_axis(1, index, 1).broadcast_to(self._shape)

    def _view_rows(self, view: View) -> View:
        return view_buffer(view.buffer, self._shape)

    def _list_affine_terms(self) -> list[View]:
        scale, shift = (self._select_row(self._statistics, index) for index in range(2))
        return [self._view_rows(self.inputs), scale, shift]
