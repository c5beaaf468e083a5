"""Turns a recorded pass into a program of a forward and a backward pass."""

import contextlib
import functools
import math
from collections import Counter
from collections.abc import Container, Mapping
from typing import NamedTuple

import torch

from orbitsplit.learning.executor.calls import create_clip_copy
from orbitsplit.learning.executor.dropout import create_bernoulli, equals_pytorch
from orbitsplit.learning.executor.encoding import encode_program
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.operators import TRANSLATORS, assign_slice
from orbitsplit.learning.executor.program import (
    INPUT,
    INPUT_GRADIENT,
    OUTPUT,
    OUTPUT_GRADIENT,
    Program,
)
from orbitsplit.learning.executor.recording import (
    CustomBackward,
    Node,
    Recording,
    Value,
    aten,
    map_leaves,
)
from orbitsplit.learning.executor.scheduling import Loop, schedule_loops
from orbitsplit.learning.executor.torch_operation import (
    TorchOperation,
    create_recorded_view,
    is_native,
)
from orbitsplit.learning.executor.views import (
    Buffer,
    Region,
    Shape,
    View,
    create_similar_view,
    create_view,
    list_default_axes,
    view_buffer,
    view_constant,
)

MAX_VALUE_COUNT = 2**31  # of a tensor, because the tables hold 32-bit offsets


class Plan(NamedTuple):
    program: Program
    output_shape: Shape  # in the order of its memory
    tensor_regions: list[Region]
    backward_tensor_names: list[str]  # of those that the backward pass reads
    gradient_regions: list[Region]  # of the parameters on which the output depends
    tied_names: list[tuple[str, str]]  # of such a parameter, and another name that it has
    is_random: bool
    has_custom_backward: bool  # which need not be linear in the output's gradient
    may_overwrite_input: bool  # with its gradient
    has_separate_output: bool
    torch_operators: list[str]  # those without a kernel


def plan_pass(
    recording: Recording, trained_names: Mapping[str, list[str]], needs_input_gradient: bool
) -> Plan:
    """Raise `NotImplementedError` if the pass must run in PyTorch as a whole.

    `trained_names` has all names of each trained parameter.
    """
    lowering = _Lowering(recording, trained_names)
    graph, shape = lowering.graph, recording.input.shape
    inputs = _load_batch(graph, INPUT, create_view(shape, True, list_default_axes(len(shape))))
    lowering.views[recording.input] = inputs._replace(needs_gradient=needs_input_gradient)
    for node in recording.nodes:
        lowering.lower_node(node)
    output = lowering.get_view(recording.output)
    output = graph.arrange_view(output, list_default_axes(len(output.shape)))
    _store_batch(graph, OUTPUT, output)
    forward_count = len(graph.instructions)
    if output.needs_gradient:
        graph.add_gradient(output, _load_batch(graph, OUTPUT_GRADIENT, create_similar_view(output)))
        graph.emit_backward_pass()
        for view in lowering.views.values():
            if view.buffer.region:
                graph.take_gradient(view)
        if gradient := graph.take_gradient(inputs):
            _store_batch(graph, INPUT_GRADIENT, gradient)
    if lowering.functions_without_gradient:  # PyTorch calls it with zeros.
        raise NotImplementedError("the backward of a custom autograd function gets no gradient")
    forward, backward = schedule_loops(graph.instructions, forward_count, graph.clip_count)
    program = encode_program(forward, backward, graph.clip_count)
    gradient_regions = [region for region in program.value_counts if region.kind == "gradient"]
    tensor_regions = [region for region in program.value_counts if region.kind == "tensor"]
    backward_regions = {
        buffer.region
        for loop in backward
        for instruction in loop.instructions
        for buffer in instruction.inputs
    }
    return Plan(
        program,
        tuple(output.shape[axis] for axis in list_default_axes(len(output.shape))),
        tensor_regions,
        [region.name for region in tensor_regions if region in backward_regions],
        gradient_regions,
        [
            (name, alias)
            for _, name in gradient_regions
            for alias in trained_names[name]
            if alias != name
        ],
        any(node.is_random() for node in recording.nodes),
        any(node.backward for node in recording.nodes),
        _find_last_loop(backward, INPUT) <= _find_last_loop(backward, INPUT_GRADIENT),
        recording.has_separate_output,
        lowering.torch_operators,
    )


def _load_batch(graph: Graph, region: Region, target: View) -> View:
    source = Buffer(target.value_count, True, region)
    graph.instructions.append(create_clip_copy(target.buffer, source, graph.clip_count))
    return target


def _store_batch(graph: Graph, region: Region, source: View) -> None:
    target = Buffer(source.value_count, True, region)
    graph.instructions.append(create_clip_copy(target, source.buffer, graph.clip_count))


def _find_last_loop(loops: list[Loop], region: Region) -> int:
    indices = (
        index
        for index, loop in enumerate(loops)
        for instruction in loop.instructions
        for buffer in (*instruction.inputs, *instruction.outputs)
        if buffer.region == region
    )
    return max(indices, default=-1)


class _Lowering:
    def __init__(self, recording: Recording, trained_names: Container[str]) -> None:
        self.graph = Graph(recording.input.shape[0])
        self.views: dict[Value, View] = {}
        self._counters: dict[Value, View] = {}
        self._layouts: dict[Value, View] = {}
        self.torch_operators: list[str] = []
        self.functions_without_gradient: set[Value] = set()  # their outputs
        self._trained_names, self._order = trained_names, Buffer(0)
        inputs = [value for node in recording.nodes for value in node.list_inputs()]
        self._used_values = {recording.output, *inputs}
        updates = Counter(name for node in recording.nodes for name in node.list_updated_names())
        if Counter(value.name for value in inputs if value.name in updates) != updates:
            raise NotImplementedError("it reads a tensor that it also updates")

    def get_view(self, value: Value) -> View:
        if value not in self.views and is_native(value):
            if value.constant is not None:
                self.views[value] = view_constant(value.constant.numpy())
            elif value.name:
                buffer = Buffer(math.prod(value.shape), region=Region("tensor", value.name))
                view = view_buffer(buffer, value.shape)
                self.views[value] = view._replace(needs_gradient=value.name in self._trained_names)
        if value not in self.views:
            raise NotImplementedError("a tensor is empty, or not float32")
        return self.views[value]

    def lower_node(self, node: Node) -> None:
        if any(math.prod(value.shape) >= MAX_VALUE_COUNT for value in node.outputs):
            raise NotImplementedError("a tensor is too large")
        if node.backward:
            return self._lower_function(node, node.backward)
        if (names := node.list_updated_names()) and node.operator != aten.native_batch_norm.default:
            return self._lower_counter(node, names)
        if (
            node.operator == aten.bernoulli_.float
            and is_native(node.outputs[0])
            and equals_pytorch()
        ):
            return self._lower_mask(node.outputs[0], node.arguments["p"])
        views = {}
        for value in node.list_inputs():
            if is_native(value) or value.name:
                view = self.get_view(value)
                views[value] = view if node.is_grad_enabled else view._replace(needs_gradient=False)
        with contextlib.suppress(NotImplementedError):
            return self._translate_node(node, views)
        if names:
            raise NotImplementedError(f"{node.operator} updates {names[0]}")
        if node.operator == aten.as_strided_scatter.default and any(
            view.needs_gradient for view in views.values()
        ):
            # PyTorch's derivative of that operator omits the values outside the slice.
            raise NotImplementedError("it assigns to an empty slice")
        views = {value: view for value, view in views.items() if value.constant is None}
        operation = TorchOperation(self.graph, node, views, self._order, self._layouts)
        self.views |= operation.compute_outputs()
        self.torch_operators.append(node.operator.overloadpacket.__name__)

    def _lower_function(self, node: Node, backward: CustomBackward) -> None:
        """The result is a copy, because views of one buffer share their gradient."""

        def differentiate(gradient: View) -> None:
            self.functions_without_gradient.discard(node.outputs[0])
            self.views[backward.output_gradient] = gradient
            for each in backward.nodes:
                self.lower_node(each)
            for source, value in backward.input_gradients:
                term = self.get_view(value)._replace(needs_gradient=False)
                self.graph.add_gradient(self.get_view(source).broadcast_to(term.shape), term)

        result = self.get_view(node.arguments["self"])
        output = self.graph.emit_copy(create_similar_view(result), result)
        sources = [self.get_view(source) for source, _ in backward.input_gradients]
        self.views[node.outputs[0]] = self.graph.record_operation(output, sources, differentiate)
        if backward.is_called and self.views[node.outputs[0]].needs_gradient:
            self.functions_without_gradient.add(node.outputs[0])

    def _lower_mask(self, mask: Value, probability: float) -> None:
        view = self.views[mask] = create_recorded_view(mask, True)
        self.graph.instructions.append(create_bernoulli(view.buffer, probability, self._order))

    def _lower_counter(self, node: Node, names: list[str]) -> None:
        value, *operands = node.arguments.values()
        is_counter = node.operator.overloadpacket == aten.add_ and operands == [1, 1]
        if not is_counter or value.dtype != torch.int64 or node.outputs[0] in self._used_values:
            raise NotImplementedError(f"{node.operator} updates {names[0]}")
        if value not in self._counters:  # A session holds it as float32.
            buffer = Buffer(math.prod(value.shape), region=Region("tensor", value.name))
            self._counters[value] = view_buffer(buffer, value.shape)
        self.graph.emit_map(self._counters[value], self._counters[value], 1.0, 1.0)

    def _translate_node(self, node: Node, views: dict[Value, View]) -> None:
        if not all(value in views for value in node.list_inputs()):
            raise NotImplementedError
        translator = TRANSLATORS.get(node.operator.overloadpacket.__name__.removesuffix("_"))
        if node.operator == aten.as_strided_scatter.default:  # Its strides are PyTorch's.
            translator = functools.partial(assign_slice, node.arguments["self"].strides)
        if not translator or not is_native(node.outputs[0]) or "out" in node.arguments:
            raise NotImplementedError
        shapes = [value.shape for value in node.outputs]
        result = translator(
            self.graph, shapes, *map_leaves(Value, views.get, [*node.arguments.values()])
        )
        outputs = dict(
            zip(node.outputs, [result] if isinstance(result, View) else result, strict=True)
        )
        if any(view is None and value in self._used_values for value, view in outputs.items()):
            raise NotImplementedError
        self.views |= {value: view for value, view in outputs.items() if view}
