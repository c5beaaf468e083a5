"""Traces a user's own module to a graph of standard layers, if it is nothing more than that."""

import copy
import math
import operator
import pickle
import random
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import fx, nn
from torch.nn import functional

from orbitsplit.learning.models.layer_stages import Shape
from orbitsplit.learning.models.torch_stage import Layer, is_customized

_PROBE_CLIP_COUNT = 3


class Sum(nn.Module):
    """Stands for the sum of two tensors of one shape."""


class Join(nn.Module):
    """Stands for a product of tensors of `shapes`, or for their concatenation along the channels."""

    def __init__(self, shapes: list[Shape], is_product: bool) -> None:
        super().__init__()
        self.shapes, self.is_product = shapes, is_product


class TracedLayer(NamedTuple):
    """`sources` index the values: 0 is the module's input, and i + 1 is the output of layer i."""

    layer: Layer
    sources: tuple[int, ...]


# By function or method name: the module whose constructor takes the function's other arguments.
_MODULE_TYPES: dict[Any, Callable[..., nn.Module]] = {
    **dict.fromkeys((functional.relu, torch.relu, "relu"), nn.ReLU),
    **dict.fromkeys((torch.sigmoid, "sigmoid"), nn.Sigmoid),
    **dict.fromkeys((torch.tanh, "tanh"), nn.Tanh),
    functional.relu6: nn.ReLU6,
    functional.leaky_relu: nn.LeakyReLU,
    functional.silu: nn.SiLU,
    functional.gelu: nn.GELU,
    functional.elu: nn.ELU,
    functional.mish: nn.Mish,
    functional.hardsigmoid: nn.Hardsigmoid,
    functional.hardswish: nn.Hardswish,
    functional.max_pool2d: nn.MaxPool2d,
    functional.avg_pool2d: nn.AvgPool2d,
    functional.adaptive_avg_pool2d: nn.AdaptiveAvgPool2d,
}
_SUMS = (operator.add, torch.add, "add")
_PRODUCTS = (operator.mul, torch.mul, "mul")
_RESHAPES = (torch.flatten, torch.reshape, "flatten", "reshape", "view")


class _Tracer(fx.Tracer):
    proxy_buffer_attributes = True  # Otherwise a buffer's current value would become a constant.


def trace_module(layer: Layer) -> list[TracedLayer] | None:
    """Return what `layer.module` computes, in order, or None unless that is a fixed graph.

    The module is in training mode. It is not called: tracing could leave proxies in its state.
    """
    if any(is_customized(inner) for inner in layer.module.modules()):
        return None
    if _Tracer().is_leaf_module(layer.module, ""):
        return None
    try:
        return _trace_copy(layer)
    except Exception:  # The user's code fails on proxies in any way, and then runs in PyTorch.
        return None


def _trace_copy(layer: Layer) -> list[TracedLayer] | None:
    shared = {id(parameter): parameter for parameter in layer.module.parameters()}
    module = copy.deepcopy(layer.module, shared)
    state = _describe_state(module)
    graph = _Tracer().trace(module)
    if _describe_state(module) != state:
        return None
    with torch.no_grad():
        expected = str(graph).replace("training: True", "training: False")  # of dropout
        if str(_Tracer().trace(module.eval())) != expected:
            return None
        if any(node.op == "get_attr" for node in graph.nodes):
            return None
        interpreter = fx.Interpreter(module, garbage_collect_values=False, graph=graph)
        interpreter.run(torch.zeros(_PROBE_CLIP_COUNT, *layer.input_shape))
    return _convert_graph(layer, graph, interpreter.env)


def _describe_state(module: nn.Module) -> list[Any]:
    """Return what changes if a forward pass draws a random number or assigns an attribute."""
    return [
        pickle.dumps((random.getstate(), np.random.get_state(), torch.get_rng_state().numpy())),
        [{key: id(value) for key, value in vars(inner).items()} for inner in module.modules()],
    ]


def _convert_graph(
    layer: Layer, graph: fx.Graph, values: dict[Any, Any]
) -> list[TracedLayer] | None:
    def list_tensors(arguments: Any) -> list[fx.Node]:
        nodes: list[fx.Node] = []
        fx.map_arg(tuple(arguments), nodes.append)
        return [node for node in nodes if torch.is_tensor(values[node])]

    for node in graph.find_nodes(op="call_method", target="expand_as"):
        if all(user.target in _PRODUCTS for user in node.users):  # which broadcast anyway
            node.replace_all_uses_with(node.all_input_nodes[0])
            graph.erase_node(node)
    first, *nodes, last = graph.nodes
    indices, called_targets = {first: 0}, set()
    layers: list[TracedLayer] = []
    for node in list_tensors(nodes):
        inputs, shape = list_tensors(node.args), tuple(values[node].shape[1:])
        shapes = [tuple(values[source].shape[1:]) for source in inputs]
        if node.op == "call_module":
            prefix = f"{layer.prefix}.{node.target}"
            modules = [layer.module.get_submodule(str(node.target))]
            if node.kwargs or (node.target in called_targets and modules[0].state_dict()):
                return None  # A stage overwrites its gradients, so it can run only once.
            called_targets.add(node.target)
        else:
            prefix, modules = "", _convert_function(node, shapes, shape)
        is_aliased = len(list_tensors(inputs[0].users)) > 1 or values[inputs[0]]._is_view()
        if (
            (getattr(modules[0], "inplace", False) and is_aliased)
            or not node.users
            or len(values[node]) != _PROBE_CLIP_COUNT
            or values[node].dtype != torch.float32
            or (len(inputs) > 1) != isinstance(modules[0], Sum | Join)
        ):
            return None
        sources, input_shape = tuple(indices[source] for source in inputs), shapes[0]
        for module in modules:
            output_shape = shape if module is modules[-1] else (*shape, 1, 1)
            layers.append(TracedLayer(Layer(prefix, module, input_shape, output_shape), sources))
            sources, input_shape = (len(layers),), output_shape
        indices[node] = len(layers)
    return layers if layers and indices[last.args[0]] == len(layers) else None


def _convert_function(node: Any, shapes: list[Shape], output_shape: Shape) -> list[nn.Module]:
    """Return the modules that equal a call. Raises `KeyError` or `TypeError` if none does."""
    target, input_shape = node.target, shapes[0]
    if target in _RESHAPES and output_shape == (math.prod(input_shape),):
        return [nn.Flatten()]
    if target in _RESHAPES and output_shape == (*input_shape, 1, 1):
        return [nn.Identity()]
    if target in (torch.mean, "mean") and len(input_shape) == 3:
        if {axis % 4 for axis in _get_axes(node)} == {2, 3}:
            pooling = nn.AdaptiveAvgPool2d(1)
            return [pooling, nn.Flatten()] if len(output_shape) == 1 else [pooling]
    elif target in _SUMS and shapes == [output_shape] * 2 and not node.kwargs:
        return [Sum()]
    elif target in _PRODUCTS and set(map(len, shapes)) == {len(output_shape)}:
        return [Join(shapes, is_product=True)]
    elif target is torch.cat and _get_axes(node) == 1:
        return [Join(shapes, is_product=False)]
    elif target is functional.dropout:
        return [nn.Dropout(node.kwargs["p"]) if node.kwargs["training"] else nn.Identity()]
    return [_MODULE_TYPES[target](*node.args[1:], **node.kwargs)]


def _get_axes(node: fx.Node) -> Any:
    return node.args[1] if len(node.args) > 1 else node.kwargs["dim"]
