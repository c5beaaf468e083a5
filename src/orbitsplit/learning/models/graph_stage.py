"""A stage of stages with branches, and the stages that join branches. See layer_stages.py."""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.layer_stages import Shape, order_shape
from orbitsplit.learning.models.stages import Batch, concatenate_batch


class GraphNode(NamedTuple):
    """`sources` index the values: 0 is the graph's input, and i + 1 is the output of node i."""

    stage: Any
    sources: tuple[int, ...]  # A stage with several has the method `backward_to_sources`.
    is_trained: bool


@dataclass
class GraphStage:
    """Stages with shortcuts between them. The output is that of the last node."""

    nodes: list[GraphNode]

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        values: list[Any] = [inputs]
        contexts = []
        for stage, (source, *others), _ in self.nodes:
            operands = [values[index] for index in others]
            output, context = stage.forward(values[source], tensors, seed, *operands)
            values.append(output)
            contexts.append(context)
        return values[-1], contexts

    @np.errstate(all="ignore")
    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> Batch | None:
        is_required = [needs_input_gradient]
        for _, sources, is_trained in self.nodes:
            is_required.append(is_trained or any(is_required[index] for index in sources))
        totals: dict[int, Any] = {len(self.nodes): gradient}
        for stage, sources, _ in reversed(self.nodes):
            index, saved = len(context), context.pop()
            if not is_required[index]:
                continue
            if len(sources) == 1:
                parts = [
                    stage.backward(saved, totals.pop(index), gradients, is_required[sources[0]])
                ]
            else:
                parts = stage.backward_to_sources(saved, totals.pop(index), gradients)
            for source, part in zip(sources, parts, strict=True):
                if is_required[source]:
                    total = totals.get(source)
                    totals[source] = part if total is None else total + part.reshape(total.shape)
        return totals.get(0)

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        values: list[Any] = [inputs]
        for stage, (source, *others), _ in self.nodes:
            operands = [values[index] for index in others]
            values.append(stage.evaluate(values[source], tensors, *operands))
        output: FloatArray = values[-1]
        return output


@dataclass
class JoinStage:
    """The product of two tensors of one rank, with broadcasting, or a concatenation of channels."""

    shapes: list[Shape]
    is_product: bool

    def forward(
        self, inputs: Batch, tensors: Tensors, seed: int, *others: Batch
    ) -> tuple[FloatArray, Any]:
        return self.evaluate(inputs, tensors, *others), (inputs, *others)

    def backward_to_sources(
        self, context: Any, gradient: Batch, gradients: Tensors
    ) -> list[FloatArray]:
        if not self.is_product:
            bounds = np.cumsum([shape[0] for shape in self.shapes])
            joined = concatenate_batch(gradient, (int(bounds[-1]),))
            return [part.copy() for part in np.split(joined, bounds[:-1], axis=1)]
        first, second = self._convert_batches(context)
        joined = concatenate_batch(gradient, np.broadcast_shapes(first.shape, second.shape)[1:])
        return [
            _sum_to_shape(joined * second, first.shape),
            _sum_to_shape(joined * first, second.shape),
        ]

    @np.errstate(all="ignore")
    def evaluate(self, inputs: Batch, tensors: Tensors, *others: Batch) -> FloatArray:
        arrays = self._convert_batches((inputs, *others))
        return arrays[0] * arrays[1] if self.is_product else np.concatenate(arrays, axis=-1)

    def _convert_batches(self, batches: tuple[Batch, ...]) -> list[FloatArray]:
        return [
            concatenate_batch(batch, order_shape(shape))
            for batch, shape in zip(batches, self.shapes, strict=True)
        ]


def _sum_to_shape(values: FloatArray, shape: Shape) -> FloatArray:
    axes = tuple(axis for axis, size in enumerate(shape) if size != values.shape[axis])
    return values.sum(axes) if axes else values
