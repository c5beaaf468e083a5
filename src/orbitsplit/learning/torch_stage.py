"""The stage that runs any PyTorch layers with autograd."""

from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn
from torch.autograd.graph import get_gradient_edge

from orbitsplit.errors import JobError, format_user_error
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.stages import Batch, concatenate_batch

# Any other first layer may modify its input in place, which is not its stage's to modify.
_OUT_OF_PLACE_MODULES = (
    nn.Conv2d, nn.Linear, nn.BatchNorm2d, nn.GroupNorm, nn.LayerNorm, nn.GELU, nn.Tanh,
)  # fmt: skip


class Layer(NamedTuple):
    """A module, its prefix in the `state_dict`, and the channels-first shapes of one clip."""

    prefix: str
    module: nn.Module
    input_shape: tuple[int, ...]
    output_shape: tuple[int, ...]


class _Binding(NamedTuple):
    """One tensor of the modules. Tied weights have several names and slots."""

    original: torch.Tensor
    names: list[str]  # empty for a non-persistent buffer
    slots: list[tuple[dict[str, Any], str]]


class TorchStage:
    """Runs `layers` on a session's tensors, which it binds to the shared modules at each call.

    `torch.func.functional_call` does the same, but traverses the modules at every call.
    """

    def __init__(
        self,
        layers: Sequence[Layer],
        tensor_names: Collection[str],
        is_channels_last: bool,
        sets_seed: bool = True,
    ) -> None:
        self._sets_seed = sets_seed
        self._modules = [layer.module for layer in layers]
        self._input_shape, self._output_shape = layers[0].input_shape, layers[-1].output_shape
        self._is_channels_last = is_channels_last
        self._is_training: bool | None = None
        bindings = _list_bindings(layers, tensor_names)
        self._parameters = [binding for binding in bindings if binding.original.requires_grad]
        self._buffers = [binding for binding in bindings if not binding.original.requires_grad]

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        parameters = self._bind_tensors(tensors, is_training=True)
        # Seeding at each pass makes dropout independent of how sessions interleave. A chain's
        # later stages continue the stream, so it is independent of the division into stages too.
        if self._sets_seed:
            torch.default_generator.manual_seed(seed)
        leaf = _convert_to_torch(inputs, self._input_shape).requires_grad_()
        output = self._call_modules(leaf)
        for original, names, slots in self._buffers:
            if not isinstance(original, nn.Parameter):
                table, key = slots[0]
                for name in names:
                    tensors[name][...] = table[key].detach().numpy()
        # Unlike the output, its edge in the graph keeps no memory alive until the backward pass.
        edge = get_gradient_edge(output) if output.requires_grad else None
        return _convert_to_numpy(output), (leaf, parameters, edge)

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        leaf, parameters, edge = context
        sources = [*parameters, leaf] if needs_input_gradient else parameters
        results: Sequence[torch.Tensor | None] = [None] * len(sources)
        if sources and edge is not None:
            output_gradient = _convert_to_torch(gradient, self._output_shape)
            results = torch.autograd.grad([edge], sources, [output_gradient], allow_unused=True)
        for binding, result in zip(self._parameters, results, strict=False):
            for name in binding.names:
                gradients[name][...] = 0 if result is None else result.to_dense().numpy()
        if not needs_input_gradient:
            return None
        return _convert_to_numpy(torch.zeros_like(leaf) if results[-1] is None else results[-1])

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        self._bind_tensors(tensors, is_training=False)
        torch.default_generator.manual_seed(0)
        with torch.no_grad():
            return _convert_to_numpy(
                self._call_modules(_convert_to_torch(inputs, self._input_shape))
            )

    def _bind_tensors(self, tensors: Tensors, is_training: bool) -> list[torch.Tensor]:
        if is_training != self._is_training:
            self._is_training = is_training
            for module in self._modules:
                module.train(is_training)
        parameters = []
        for _, names, slots in self._parameters:
            parameters.append(torch.from_numpy(tensors[names[0]]).requires_grad_())
            for table, key in slots:
                table[key] = parameters[-1]
        for original, names, slots in self._buffers:
            buffer = (
                torch.from_numpy(tensors[names[0]]).to(original.dtype)
                if names
                else original.clone()
            )
            for table, key in slots:
                table[key] = buffer
        return parameters

    def _call_modules(self, values: torch.Tensor) -> torch.Tensor:
        if not self._is_channels_last:
            values = values.contiguous()
        if type(self._modules[0]) not in _OUT_OF_PLACE_MODULES:
            values = values.clone()
        try:
            for module in self._modules:
                if self._is_channels_last and _flattens_image(module, values):
                    # Operators are several times slower on operands of different layouts.
                    values.register_hook(_convert_to_channels_last)  # type: ignore[no-untyped-call]
                values = module(values)
        except Exception as error:
            raise JobError(
                f"the model's {type(module).__name__} layer failed: {format_user_error(error)}"
            ) from error
        return values


def has_hooks(module: nn.Module) -> bool:
    """Return whether calling `module` runs a hook."""
    return bool(
        module._forward_hooks
        or module._forward_pre_hooks
        or module._backward_hooks
        or module._backward_pre_hooks
    )


def _flattens_image(module: nn.Module, values: Any) -> bool:
    return type(module) is nn.Flatten and values.ndim == 4 and values.requires_grad


def _convert_to_channels_last(gradient: torch.Tensor) -> torch.Tensor:
    return gradient.contiguous(memory_format=torch.channels_last)


def _list_bindings(layers: Sequence[Layer], tensor_names: Collection[str]) -> list[_Binding]:
    bindings: dict[int, _Binding] = {}
    for layer in layers:
        for prefix, module in layer.module.named_modules(
            prefix=layer.prefix, remove_duplicate=False
        ):
            tables: tuple[dict[str, Any], ...] = (module._parameters, module._buffers)
            for table in tables:
                for key, tensor in table.items():
                    if tensor is not None:
                        binding = bindings.setdefault(id(tensor), _Binding(tensor, [], []))
                        binding.slots.append((table, key))
                        if f"{prefix}.{key}" in tensor_names:
                            binding.names.append(f"{prefix}.{key}")
    return list(bindings.values())


def _convert_to_torch(batch: Batch, shape: tuple[int, ...]) -> torch.Tensor:
    if len(shape) != 3:
        return torch.from_numpy(concatenate_batch(batch, shape))
    return torch.from_numpy(concatenate_batch(batch, (*shape[1:], shape[0])).transpose(0, 3, 1, 2))


def _convert_to_numpy(tensor: torch.Tensor) -> FloatArray:
    array = tensor.detach().numpy()
    return np.ascontiguousarray(array.transpose(0, 2, 3, 1) if array.ndim == 4 else array)
