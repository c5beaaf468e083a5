"""Finds a model's running statistics, and the parameters on which they depend."""

from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack
from typing import Any

import numpy as np
import torch
from torch import nn

from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.merge.step_gains import NormalizedLayer, ParameterRoles

_MOMENTUM_TOLERANCE = 1e-5


def find_parameter_roles(
    module: nn.Module, statistic_names: Collection[str], compute_logits: Callable[[], torch.Tensor]
) -> ParameterRoles:
    """Return the roles in the autograd graph of `compute_logits`, a training pass of `module`."""
    input_nodes: list[Any] = []

    def record_inputs(_: nn.Module, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> None:
        values = (*arguments, *keywords.values())
        input_nodes.extend(value.grad_fn for value in values if isinstance(value, torch.Tensor))

    # The hooks find a layer that computes its own statistics. The graph has each `batch_norm` call.
    with ExitStack() as hooks:
        for name in statistic_names:
            layer = module.get_submodule(name.rpartition(".")[0])
            if not isinstance(layer, torch.jit.ScriptModule):
                hook = layer.register_forward_pre_hook(record_inputs, with_kwargs=True)
                hooks.enter_context(hook)
        output_node = compute_logits().grad_fn
    batch_norm_nodes = [
        node
        for node in iterate_nodes([output_node])
        if getattr(node, "_saved_training", False)
        and getattr(node, "_saved_running_mean", None) is not None
    ]
    input_nodes += [node.next_functions[0][0] for node in batch_norm_nodes]
    upstream = _list_leaves(input_nodes)
    output = [leaf for leaf in _list_leaves([output_node]) if leaf.ndim >= 2][:1]
    upstream_names = _list_names(module, upstream)
    output_names = [name for name in _list_names(module, output) if name not in upstream_names]
    return ParameterRoles(
        tuple(upstream_names),
        tuple(output_names if upstream_names else ()),
        tuple(_iterate_normalized_layers(module, statistic_names, batch_norm_nodes)),
    )


def _iterate_normalized_layers(
    module: nn.Module, statistic_names: Collection[str], batch_norm_nodes: list[Any]
) -> Iterator[NormalizedLayer]:
    """Omit statistics that several calls update, whose inputs they mix, or that have several names."""
    buffers = dict(module.named_buffers(remove_duplicate=False))
    addresses = {name: buffers[name].data_ptr() for name in statistic_names if name in buffers}
    name_counts = Counter(addresses.values())
    buffer_names = {value: name for name, value in addresses.items() if name_counts[value] == 1}
    call_counts = Counter(node._saved_running_mean.data_ptr() for node in batch_norm_nodes)
    for node in batch_norm_nodes:
        mean_address = node._saved_running_mean.data_ptr()
        mean_name = buffer_names.get(mean_address)
        variance_name = buffer_names.get(node._saved_running_var.data_ptr())
        sources = _list_parameter_nodes(node.next_functions[0][0])
        names = [_list_names(module, [getattr(item, "variable", None)]) for item in sources]
        if mean_name and variance_name and call_counts[mean_address] == 1 and names and all(names):
            yield NormalizedLayer(mean_name, variance_name, *(aliases[0] for aliases in names))


def _list_parameter_nodes(node: Any) -> list[Any]:
    """Return the nodes of the weight and any bias, if `node` is a convolution or a linear layer."""
    kind, sources = type(node).__name__, [item for item, _ in getattr(node, "next_functions", ())]
    if kind == "ConvolutionBackward0" and not node._saved_transposed:
        return sources[1:] if any(node._saved_bias_sym_sizes_opt or ()) else sources[1:2]
    if kind in ("MmBackward0", "AddmmBackward0") and type(sources[-1]).__name__ == "TBackward0":
        return [sources[-1].next_functions[0][0], *sources[:-2]]
    return []


def measure_momenta(
    statistics: Tensors, update_statistics: Callable[[Tensors], Tensors]
) -> dict[str, float]:
    """Return the momentum of each of `statistics` that is an exponential moving average.

    `update_statistics` returns their values after one training step from the given values.
    """
    updated = update_statistics(statistics)
    offsets = {name: 1 + abs(value) + abs(updated[name]) for name, value in statistics.items()}
    shifted = update_statistics(
        {name: np.asarray(statistics[name] + offsets[name]) for name in offsets}
    )
    momenta = {}
    for name, offset in offsets.items():
        values = 1 - np.subtract(shifted[name], updated[name], dtype=np.float64) / offset
        if np.ptp(values) < _MOMENTUM_TOLERANCE < values.mean() < 1:
            momenta[name] = round(float(values.mean()), 5)
    return momenta


def iterate_nodes(roots: Iterable[Any]) -> Iterator[Any]:
    """Yield the autograd nodes that `roots` depend on, in breadth-first order."""
    pending, visited = deque(roots), {None}
    while pending:
        if (node := pending.popleft()) not in visited:
            visited.add(node)
            pending.extend(source for source, _ in node.next_functions)
            yield node


def _list_leaves(roots: Iterable[Any]) -> list[torch.Tensor]:
    return [node.variable for node in iterate_nodes(roots) if hasattr(node, "variable")]


def _list_names(module: nn.Module, parameters: Iterable[torch.Tensor | None]) -> list[str]:
    identities = set(map(id, parameters))
    named_parameters = module.named_parameters(remove_duplicate=False)
    return sorted(name for name, value in named_parameters if id(value) in identities)
