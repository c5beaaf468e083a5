"""The stage that runs any PyTorch layers with autograd."""

import random
from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn
from torch.autograd.graph import get_gradient_edge, saved_tensors_hooks

from orbitsplit.errors import JobError, format_user_error
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.stages import Batch, concatenate_batch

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
    """One tensor of the `state_dict`. Tied weights have several names and slots."""

    tensor: torch.Tensor
    names: list[str]
    slots: list[tuple[dict[str, Any], str]]


class _Context(NamedTuple):
    """What a forward pass leaves for its backward pass, while other sessions use the modules."""

    tensors: Tensors
    attributes: list[dict[str, Any]]
    seed: int
    leaf: torch.Tensor
    edge: Any  # Unlike the output, its edge in the graph keeps no memory alive.


class TorchStage:
    """Runs `layers` of `model` on a session's tensors.

    All sessions share the modules. Each pass, forward or backward, first points the modules' own
    parameters and buffers at the session's memory. Their identity is kept, so hooks, aliases and
    recomputation see what they would see in a model of their own.
    """

    is_backward_linear = False  # A hook or a custom function may clip the gradient.

    def __init__(
        self,
        model: nn.Module,
        layers: Sequence[Layer],
        tensor_names: Collection[str],
        is_channels_last: bool,
    ) -> None:
        self.needs_input_gradient = True
        # Seeding at each pass makes dropout independent of how sessions interleave. A chain's
        # other stages continue the stream, so it is independent of the division into stages too.
        self.seeds_forward = self.seeds_backward = True
        self._model = model
        self._modules = [layer.module for layer in layers]
        self._inner_modules = [inner for module in self._modules for inner in module.modules()]
        self._input_shape, self._output_shape = layers[0].input_shape, layers[-1].output_shape
        self._is_channels_last = is_channels_last
        first = self._modules[0]
        self._copies_input = type(first) not in _OUT_OF_PLACE_MODULES or is_customized(first)
        self._bindings = _list_bindings(layers, tensor_names)
        has_custom_code = any(
            is_custom(inner) for module in self._modules for inner in module.modules()
        )
        self.exposed_names = [binding.names[0] for binding in self._bindings if has_custom_code]

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        self._bind_tensors(tensors, is_training=True)
        if self.seeds_forward:
            seed_generators(seed)
        leaf = _convert_to_torch(inputs, self._input_shape)
        # Saving aliases pins this session's memory, and exempts it from the version counters,
        # which another session advances if a layer updates a tensor in place.
        with saved_tensors_hooks(torch.Tensor.detach, torch.Tensor.detach):
            output = self._call_modules(leaf.requires_grad_(self.needs_input_gradient))
        self._store_tensors(tensors)
        attributes = [dict(vars(module)) for module in self._inner_modules]
        # In PyTorch 2.6, an edge does not own a Python function's node, but a view's node does.
        edge = get_gradient_edge(output.view_as(output)) if output.requires_grad else None
        return _convert_to_numpy(output), _Context(tensors, attributes, seed, leaf, edge)

    def backward(
        self, context: _Context, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        self._bind_tensors(context.tensors, is_training=True)
        for module, saved in zip(self._inner_modules, context.attributes, strict=True):
            vars(module).update(saved)
        if self.seeds_backward:
            seed_generators(context.seed + 1)
        if context.edge is not None:
            output_gradient = _convert_to_torch(gradient, self._output_shape)
            try:
                # `torch.autograd.grad` runs no accumulation hooks and no reentrant checkpoints.
                torch.autograd.backward([context.edge], [output_gradient])
            except Exception as error:
                raise JobError(
                    f"the model's backward pass failed: {format_user_error(error)}"
                ) from error
        self._store_tensors(context.tensors)
        for tensor, names, _ in self._bindings:
            if names[0] in gradients:
                for name in names:
                    gradients[name][...] = get_gradient(tensor).numpy()
        return _convert_to_numpy(get_gradient(context.leaf)) if needs_input_gradient else None

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        self._bind_tensors(tensors, is_training=False)
        if self.seeds_forward:
            seed_generators(0)
        with torch.no_grad():
            return _convert_to_numpy(
                self._call_modules(_convert_to_torch(inputs, self._input_shape))
            )

    def _bind_tensors(self, tensors: Tensors, is_training: bool) -> None:
        if self._model.training != is_training:
            self._model.train(is_training)
        for tensor, names, slots in self._bindings:
            tensor.grad = None
            tensor.data = torch.from_numpy(tensors[names[0]]).to(tensor.dtype)
            for table, key in slots:
                table[key] = tensor

    def _store_tensors(self, tensors: Tensors) -> None:
        """Copy back what a layer has replaced, or updated in a converted or tied tensor."""
        for _, names, slots in self._bindings:
            table, key = slots[0]
            value = table[key].detach().numpy()
            for name in names:
                tensors[name][...] = value  # NumPy skips an assignment of memory to itself.

    def _call_modules(self, values: torch.Tensor) -> torch.Tensor:
        if not self._is_channels_last:
            # With one channel, `contiguous` would keep strides that select channels-last operators.
            values = values.clone(memory_format=torch.contiguous_format)
        elif self._copies_input:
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


class LargeConvolutionStage:
    """A `Conv2d` on PyTorch's operators. Like a kernel's stage, it needs no module or autograd."""

    def __init__(self, layer: Layer) -> None:
        module: Any = layer.module
        self._weight_name, self._bias_name = f"{layer.prefix}.weight", f"{layer.prefix}.bias"
        self._input_shape, self._output_shape = layer.input_shape, layer.output_shape
        # On the small images of deep layers, the outer taps meet only padding.
        taps, paddings = [], []
        for axis, size in enumerate(module.kernel_size):
            padding, dilation = module.padding[axis], module.dilation[axis]
            last_start = (layer.output_shape[1 + axis] - 1) * module.stride[axis] - padding
            overhang = (size - 1) * dilation - padding - layer.input_shape[1 + axis] + 1
            count = (
                max(min(-last_start, overhang, padding, (size - 1) * dilation // 2), 0) // dilation
            )
            taps.append(slice(count, size - count))
            paddings.append(padding - count * dilation)
        self._taps: Any = (..., *taps)
        self._geometry = (module.stride, paddings, module.dilation, False, (0, 0), module.groups)

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        values, bias = _convert_to_torch(inputs, self._input_shape), tensors.get(self._bias_name)
        weight = torch.from_numpy(tensors[self._weight_name])[self._taps]
        weight = weight.clone(memory_format=torch.channels_last)
        output = torch.ops.aten.convolution(
            values, weight, None if bias is None else torch.from_numpy(bias), *self._geometry
        )
        return _convert_to_numpy(output), (values, weight)

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        values = _convert_to_torch(gradient, self._output_shape)
        selection = [
            needs_input_gradient,
            self._weight_name in gradients,
            self._bias_name in gradients,
        ]
        result, weight_gradient, bias_gradient = torch.ops.aten.convolution_backward(
            values, *context, self._output_shape[:1], *self._geometry, selection
        )
        if self._weight_name in gradients:
            target = torch.from_numpy(gradients[self._weight_name])
            (target if target.shape == weight_gradient.shape else target.zero_())[self._taps] = (
                weight_gradient
            )
        if self._bias_name in gradients:
            gradients[self._bias_name][...] = bias_gradient.numpy()
        return _convert_to_numpy(result) if needs_input_gradient else None

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        return self.forward(inputs, tensors, 0)[0]


class DropoutStage:
    """Multiplies by the mask that the module draws, without autograd."""

    def __init__(self, layer: Layer) -> None:
        self.seeds_forward = True
        module: Any = layer.module
        self._module, self._shape = type(module)(module.p), layer.input_shape

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        if self.seeds_forward:
            seed_generators(seed)
        values = _convert_to_torch(inputs, self._shape)
        mask = self._module(torch.ones_like(values))
        return _convert_to_numpy(values * mask), mask

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray:
        return _convert_to_numpy(_convert_to_torch(gradient, self._shape) * context)

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        if self.seeds_forward:
            seed_generators(0)
        return _convert_to_numpy(_convert_to_torch(inputs, self._shape))


def seed_generators(seed: int) -> None:
    """Seed the global generators that a layer may draw from. orbitsplit itself uses none."""
    torch.default_generator.manual_seed(seed % 2**64)
    np.random.seed(seed % 2**32)
    random.seed(seed)


def get_gradient(tensor: torch.Tensor) -> torch.Tensor:
    """Return the dense gradient of a leaf, which is zero if the backward pass did not reach it."""
    return torch.zeros_like(tensor) if tensor.grad is None else tensor.grad.detach().to_dense()


def is_custom(module: nn.Module) -> bool:
    """Return whether `module` itself runs code from outside PyTorch."""
    return is_customized(module) or not type(module).__module__.startswith("torch.")


def is_customized(module: nn.Module) -> bool:
    """Return whether `module` or its own parameters have a hook, or it overrides a method."""
    return bool(
        module._forward_hooks
        or module._forward_pre_hooks
        or module._backward_hooks
        or module._backward_pre_hooks
        or any(callable(getattr(type(module), name, None)) for name in vars(module))
        or any(
            type(parameter) is not nn.Parameter
            or parameter._backward_hooks
            or parameter._post_accumulate_grad_hooks
            for parameter in module.parameters(recurse=False)
        )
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
                    if (name := f"{prefix}.{key}") in tensor_names:
                        binding = bindings.setdefault(id(tensor), _Binding(tensor, [], []))
                        binding.slots.append((table, key))
                        binding.names.append(name)
    return list(bindings.values())


def _convert_to_torch(batch: Batch, shape: tuple[int, ...]) -> torch.Tensor:
    if len(shape) != 3:
        return torch.from_numpy(concatenate_batch(batch, shape))
    return torch.from_numpy(concatenate_batch(batch, (*shape[1:], shape[0])).transpose(0, 3, 1, 2))


def _convert_to_numpy(tensor: torch.Tensor) -> FloatArray:
    array = tensor.detach().numpy()
    return np.ascontiguousarray(array.transpose(0, 2, 3, 1) if array.ndim == 4 else array)
