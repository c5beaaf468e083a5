"""Runs one operator that has no kernel in PyTorch, between the loops of a program."""

import functools
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor

from orbitsplit.errors import JobError, format_user_error
from orbitsplit.learning.executor.calls import Call, Instruction, list_buffers
from orbitsplit.learning.executor.graph import Graph
from orbitsplit.learning.executor.recording import Node, Value, aten, iterate_leaves, map_leaves
from orbitsplit.learning.executor.views import Buffer, View, create_view
from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.models.torch_stage import create_root, get_gradient, propagate_gradient


class TorchOperation:
    """Float32 values are copied from and to their `views`. Others stay in the pass's `state`."""

    def __init__(
        self, graph: Graph, node: Node, views: Mapping[Value, View], order: Buffer
    ) -> None:
        """All operations write the buffer `order`, so that they draw random numbers in order."""
        self._graph, self._node, self._order = graph, node, order
        self._inputs = {value: views[value] for value in node.list_inputs() if value in views}
        is_batched = node.is_random() or any(
            view.buffer.is_batched for view in self._inputs.values()
        )
        self._needs_gradient = any(view.needs_gradient for view in self._inputs.values())
        self._outputs = {
            value: create_recorded_view(value, is_batched)._replace(
                needs_gradient=self._needs_gradient
            )
            for value in node.outputs
            if is_native(value)
        }
        if self._needs_gradient and any(
            value not in self._outputs and (value.dtype.is_floating_point or value.dtype.is_complex)
            for value in node.outputs
            if all(value.shape)
        ):
            raise NotImplementedError(f"{node.operator} needs a gradient that is not float32")

    def __getstate__(self) -> dict[str, Any]:
        """A finished plan needs no graph, and pickle cannot name an operator."""
        operator = self._node.operator
        names = operator.overloadpacket.__name__, operator._overloadname
        return vars(self) | {"_graph": None, "_node": self._node._replace(operator=names)}

    def __setstate__(self, state: dict[str, Any]) -> None:
        operator = functools.reduce(getattr, state["_node"].operator, aten)
        vars(self).update(state, _node=state["_node"]._replace(operator=operator))

    def compute_outputs(self) -> dict[Value, View]:
        self._emit_call(
            self._run_forward, list(self._inputs.values()), list(self._outputs.values())
        )
        if self._needs_gradient:
            self._graph.record_backward(self._differentiate)
        return self._outputs

    def _emit_call(self, function: Any, inputs: list[View], outputs: list[View]) -> None:
        calls, written = [Call(function, inputs + outputs)], [*list_buffers(*outputs), self._order]
        instruction = Instruction(written, list_buffers(*inputs), (), lambda _: calls)
        instruction.is_required = True
        self._graph.instructions.append(instruction)

    def _differentiate(self) -> None:
        gradients = {
            value: self._graph.take_gradient(view) for value, view in self._outputs.items()
        }
        self._output_gradients = {value: view for value, view in gradients.items() if view}
        self._input_gradients = {
            value: create_view(view.shape, view.buffer.is_batched, view.list_axes())
            for value, view in self._inputs.items()
            if view.needs_gradient
        }
        if self._output_gradients:
            sources, results = self._output_gradients.values(), self._input_gradients.values()
            self._emit_call(self._run_backward, list(sources), list(results))
            for value, result in self._input_gradients.items():
                self._graph.add_gradient(self._inputs[value], result)

    def _run_forward(self, state: dict[Any, Any], *arrays: FloatArray) -> None:
        node, leaves = self._node, {}
        for (value, view), array in zip(self._inputs.items(), arrays, strict=False):
            # The operator gets the layout that it has in PyTorch, which orders its random draws.
            leaf = torch.empty_permuted(value.shape, _list_axes(value))
            leaves[value] = leaf.copy_(_view_tensor(array, view)).requires_grad_(
                view.needs_gradient
            )

        def get_tensor(value: Value) -> Any:
            tensor: Any = leaves.get(value, state.get(value, value.constant))
            return tensor.clone() if node.operator._schema.is_mutable else tensor

        with torch.enable_grad():
            arguments = {
                key: map_leaves(Value, get_tensor, item) for key, item in node.arguments.items()
            }
            try:
                result = node.operator(**arguments)
            except Exception as error:
                message = f"the model's operator {node.operator} failed: {format_user_error(error)}"
                raise JobError(message) from error
            outputs = dict(zip(node.outputs, iterate_leaves([result]), strict=True))
            roots = {
                value: create_root(each) for value, each in outputs.items() if each.requires_grad
            }
        for value, output in outputs.items():
            if output.shape != value.shape:
                raise JobError(f"the shape of the model's operator {node.operator} has changed")
            if value not in self._outputs:
                state[value] = output
        for (value, view), array in zip(self._outputs.items(), arrays[len(leaves) :], strict=True):
            _view_tensor(array, view).copy_(outputs[value].detach())
        state[self] = leaves, roots

    def _run_backward(self, state: dict[Any, Any], *arrays: FloatArray) -> None:
        leaves, roots = state.pop(self)
        pairs = [
            (roots[value], _view_tensor(array, view).clone(memory_format=torch.contiguous_format))
            for (value, view), array in zip(self._output_gradients.items(), arrays, strict=False)
            if value in roots
        ]
        propagate_gradient(*pairs)
        results = arrays[len(self._output_gradients) :]
        for (value, view), array in zip(self._input_gradients.items(), results, strict=True):
            _view_tensor(array, view).copy_(get_gradient(leaves[value]))


def is_native(value: Value) -> bool:
    return value.dtype == torch.float32 and all(value.shape)


def _list_axes(value: Value) -> list[int]:
    """Return the axes from the outermost. Those without a stride are in their row-major order."""
    axes = [axis for axis, length in enumerate(value.shape) if length > 1 and value.strides[axis]]
    sorted_axes = iter(sorted(axes, key=lambda axis: -value.strides[axis]))
    return [next(sorted_axes) if axis in axes else axis for axis in range(len(value.shape))]


def create_recorded_view(value: Value, is_batched: bool) -> View:
    """Return a new buffer with the layout that `value` has in PyTorch."""
    return create_view(value.shape, is_batched, _list_axes(value))


def _view_tensor(array: FloatArray, view: View) -> Tensor:
    return torch.from_numpy(array).as_strided(view.shape, view.strides)
