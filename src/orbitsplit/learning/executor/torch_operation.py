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
from orbitsplit.learning.models.torch_stage import (
    copy_to_default_layout,
    create_root,
    get_gradient,
    propagate_gradient,
)

# Like pointwise operators, these accept any strides, and compute the same values for all.
_STRIDED_PREFIXES = (
    *("_to_copy", "amax", "amin", "var_mean", "std_mean", "linalg_vector_norm", "logsumexp"),
    *("upsample_", "softplus", "masked_fill"),
)


class TorchOperation:
    """Float32 values come from and go to their `views`. Others stay in the pass's `state`."""

    def __init__(
        self,
        graph: Graph,
        node: Node,
        views: Mapping[Value, View],
        order: Buffer,
        layouts: dict[Value, View],
    ) -> None:
        """All operations write the buffer `order`, so that they draw random numbers in order.

        They share `layouts`, which has a view with the axes' order of each strided result.
        """
        self._graph, self._node, self._order = graph, node, order
        self._inputs = {value: views[value] for value in node.list_inputs() if value in views}
        is_batched = node.is_random() or any(
            view.buffer.is_batched for view in self._inputs.values()
        )
        self._needs_gradient = any(view.needs_gradient for view in self._inputs.values())
        self._is_strided = not node.is_random() and (
            torch.Tag.pointwise in node.operator.tags
            or node.operator.overloadpacket.__name__.startswith(_STRIDED_PREFIXES)
        )
        sources = filter(None, (views.get(each, layouts.get(each)) for each in node.list_inputs()))
        leader = max(sources, key=lambda view: view.value_count, default=None)
        self._outputs: dict[Value, View] = {}
        for value in node.outputs:
            view = create_recorded_view(value, is_batched)
            if self._is_strided and leader and len(leader.shape) == len(value.shape):
                layouts[value] = view = create_view(value.shape, is_batched, leader.list_axes())
            if is_native(value):
                self._outputs[value] = view._replace(needs_gradient=self._needs_gradient)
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
        # Autograd may have saved the memory of a strided operator's inputs.
        saved = self._inputs.values() if self._is_strided else ()
        calls, written = [Call(function, inputs + outputs)], [*list_buffers(*outputs), self._order]
        instruction = Instruction(written, list_buffers(*inputs, *saved), (), lambda _: calls)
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
            leaf = _view_tensor(array, view)
            if not self._is_strided:  # PyTorch's own layout orders the random draws.
                leaf = torch.empty_permuted(value.shape, _list_axes(value)).copy_(leaf)
            leaves[value] = leaf.detach().requires_grad_(view.needs_gradient)

        def get_tensor(value: Value) -> Any:
            tensor: Any = leaves.get(value, state.get(value, value.constant))
            if value in state and not self._is_strided and 0 not in value.strides:
                tensor = _restore_strides(tensor, value)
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
        copy_gradient = Tensor.detach if self._is_strided else copy_to_default_layout
        pairs = [
            (roots[value], copy_gradient(_view_tensor(array, view)))
            for (value, view), array in zip(self._output_gradients.items(), arrays, strict=False)
            if value in roots
        ]
        propagate_gradient(*pairs)
        results = arrays[len(self._output_gradients) :]
        for (value, view), array in zip(self._input_gradients.items(), results, strict=True):
            _view_tensor(array, view).copy_(get_gradient(leaves[value]))


def _restore_strides(tensor: Tensor, value: Value) -> Tensor:
    """A strided operator may have returned other strides than it does in PyTorch."""
    if tensor.stride() == value.strides:
        return tensor
    return tensor.new_empty_strided(value.shape, value.strides).copy_(tensor)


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
