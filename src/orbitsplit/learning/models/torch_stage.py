"""The stage that runs any PyTorch layers with autograd."""

import contextlib
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn
from torch.jit import ScriptModule

from orbitsplit.errors import JobError, format_user_error
from orbitsplit.learning import kernels
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.model_outputs import ModelOutputs
from orbitsplit.learning.models.stages import Batch, concatenate_batch
from orbitsplit.learning.models.torch_bindings import list_bindings
from orbitsplit.learning.models.torch_calls import describe_module, get_logits
from orbitsplit.learning.models.torch_freezing import EvaluationPin
from orbitsplit.learning.models.torch_saved_tensors import SavedTensors
from orbitsplit.learning.seeding import seed_generators

# A thread pool would not survive a fork, and would make results depend on the core count.
torch.set_num_threads(1)


class Layer(NamedTuple):
    """A module, its prefix in the `state_dict`, and the channels-first shapes of one clip."""

    prefix: str
    module: nn.Module
    input_shape: tuple[int, ...]
    output_shape: tuple[int, ...]


class _Context(NamedTuple):
    """What a forward pass leaves for its backward pass, while other sessions use the modules."""

    tensors: Tensors
    attributes: list[dict[str, Any]]
    seed: int
    saved_tensors: SavedTensors
    leaf: torch.Tensor
    root: torch.Tensor | None  # from `create_root`, unless the output has no gradient
    outputs: ModelOutputs | None  # if the stage keeps them, and they are more than one tensor


class TorchStage:
    """Runs `layers` of `model` on a session's tensors.

    All sessions share the modules. Each pass, forward or backward, first points the modules' own
    parameters and buffers at the session's memory. Their identity is kept, so hooks, aliases and
    recomputation see what they would see in a model of their own. Between passes, `model` is in
    training mode.
    """

    name = "torch"
    pass_count = 0  # of all stages of this process
    keeps_outputs = False  # of a training pass, beside the logits

    def __init__(
        self,
        model: nn.Module,
        layers: Sequence[Layer],
        initial_tensors: Tensors,
        frozen_names: Collection[str],
    ) -> None:
        self.needs_input_gradient = True
        self.copy_batch: Callable[[torch.Tensor], torch.Tensor] = copy_to_default_layout
        # Seeding at each pass makes dropout independent of how sessions interleave. A chain's
        # other stages continue the stream, so it is independent of the division into stages too.
        self.seeds_forward = self.seeds_backward = True
        self.model, self.layers = model, list(layers)
        # Its argument is the clip count.
        self.enclose_training_pass: Callable[[int], Any] = contextlib.nullcontext
        self._inner_modules = [inner for layer in layers for inner in layer.module.modules()]
        self.input_shape, self._output_shape = layers[0].input_shape, layers[-1].output_shape
        self.bindings = list_bindings([layer[:2] for layer in layers], initial_tensors)
        has_custom_code = any(map(is_custom, self._inner_modules))
        exposed_bindings = self.bindings if has_custom_code else []
        self.exposed_names = [
            name for binding in exposed_bindings for name in binding.list_stored_names()
        ]
        # A user's `train` method may read or modify any tensor, whichever stage calls it.
        self._evaluation_bindings = (
            list_bindings([("", model)], initial_tensors)
            if any(map(has_custom_mode, model.modules()))
            else exposed_bindings
        )
        self._carried_names = [  # of the tensors that a pass may change
            name
            for binding in self.bindings
            for name in binding.list_stored_names()
            if name not in frozen_names and (has_custom_code or not binding.requires_grad)
        ]

    def forward(self, inputs: Batch, tensors: Tensors, seed: int) -> tuple[FloatArray, Any]:
        values = self._bind_tensors(tensors)
        leaf = convert_to_torch(inputs, self.input_shape)
        leaf.requires_grad = self.needs_input_gradient
        with torch.enable_grad():
            result = self._run_pass(leaf, seed, saved_tensors := SavedTensors())
            output = self._check_output(result, len(leaf))
            is_kept = self.keeps_outputs and not isinstance(result, torch.Tensor)
            outputs = ModelOutputs(result) if is_kept else None
            root = create_root(output) if output.requires_grad else None
        self._store_tensors(tensors, values)
        attributes = [dict(vars(each)) for each in self._inner_modules]
        context = _Context(tensors, attributes, seed, saved_tensors, leaf, root, outputs)
        return convert_to_numpy(output), context

    def backward(
        self, context: _Context, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> FloatArray | None:
        values = self._bind_tensors(context.tensors)
        for module, saved in zip(self._inner_modules, context.attributes, strict=True):
            vars(module).update(saved)
        if self.seeds_backward:
            seed_generators(context.seed + 1)
        self._propagate_gradient(context, gradient)
        self._store_tensors(context.tensors, values)
        for tensor, names, *_ in self.bindings:
            if names[0] in gradients and tensor.grad is not None:
                for name in names:
                    gradients[name][...] = get_gradient(tensor).numpy()
            tensor.grad = None
        has_gradient = needs_input_gradient and context.leaf.grad is not None
        return convert_to_numpy(get_gradient(context.leaf)) if has_gradient else None

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        """Return what a model loaded with `tensors` returns, and store what it changes in them."""
        bindings = self._evaluation_bindings
        copies = tensors | {
            name: tensors[name].copy() for each in bindings for name in each.list_stored_names()
        }
        views = [binding.bind_tensor(copies) for binding in bindings]
        self.model.train()  # As between a training loop's evaluations, a layer may clear a cache.
        try:
            self.model.eval()
            for binding, view in zip(bindings, views, strict=True):
                binding.store_tensor(copies, view)
            views = self._bind_tensors(copies)
            with torch.no_grad():
                values = convert_to_torch(inputs, self.input_shape)
                result = self._run_pass(values, 0, SavedTensors())
                output = convert_to_numpy(self._check_output(result, len(values)))
        finally:
            self.model.train()
        self._store_tensors(copies, views)
        for name in self._carried_names if self.exposed_names else ():
            tensors[name][...] = copies[name]
        return output

    def runs_user_code(self, context: Any) -> bool:
        """A hook or a custom function may then clip the gradient, or modify a frozen tensor."""
        return True

    def call_layers(self, values: torch.Tensor) -> torch.Tensor:
        """Return the layers' output, on whatever tensors the modules have."""
        return self._check_output(self._call_layers(values), len(values))

    def has_other_outputs(self, values: torch.Tensor) -> bool:
        """Return whether the layers return more than one tensor for `values`."""
        return not isinstance(self._call_layers(values), torch.Tensor)

    def _propagate_gradient(self, context: _Context, gradient: Batch) -> None:
        pairs = []
        if context.root is not None:
            output_gradient = convert_to_torch(gradient, self._output_shape)
            pairs.append((context.root, self.copy_batch(output_gradient)))
        if context.outputs:
            with torch.enable_grad():
                pairs += [(create_root(a), b) for a, b in context.outputs.iterate_gradients()]
        if pairs:
            context.saved_tensors.start_backward()
            try:
                propagate_gradient(*pairs)
            except (Exception, SystemExit) as error:
                raise JobError(
                    f"the model's backward pass failed: {format_user_error(error)}"
                ) from error

    def _bind_tensors(self, tensors: Tensors) -> list[torch.Tensor]:
        return [binding.bind_tensor(tensors) for binding in self.bindings]

    def _store_tensors(self, tensors: Tensors, views: list[torch.Tensor]) -> None:
        for binding, view in zip(self.bindings, views, strict=True):
            binding.check_requires_grad()
            binding.store_tensor(tensors, view)

    def _run_pass(self, inputs: torch.Tensor, seed: int, saved: SavedTensors) -> Any:
        TorchStage.pass_count += 1
        if self.seeds_forward:
            seed_generators(seed)
        # The input is cloned because a layer may modify it.
        with saved.enclose_forward():
            enclose_pass = (
                self.enclose_training_pass if torch.is_grad_enabled() else contextlib.nullcontext
            )
            with enclose_pass(len(inputs)):
                return self._call_layers(self.copy_batch(inputs))

    def _call_layers(self, values: Any) -> Any:
        for layer in self.layers:
            try:
                values = layer.module(values)
            except (Exception, SystemExit) as error:
                raise JobError(
                    f"{_describe_layer(layer)} failed: {format_user_error(error)}"
                ) from error
        return values

    def _check_output(self, output: Any, clip_count: int) -> torch.Tensor:
        output, shape = get_logits(output), (clip_count, *self._output_shape)
        if not isinstance(output, torch.Tensor):
            actual = f"a {type(output).__name__}"
        elif output.dtype == torch.float32 and output.shape == shape:
            return output
        elif output.dtype == torch.float32 and (1, *output.shape) == shape:  # after `squeeze()`
            return output[None]
        else:
            actual = f"{output.dtype} of shape {tuple(output.shape)}"
        raise JobError(
            f"{_describe_layer(self.layers[-1])} returned {actual}, expected torch.float32 of "
            f"shape {shape}: the shape at model.cut and of the output must be constant"
        )


class _Root(torch.autograd.Function):
    """A scalar from which a backward pass starts. It keeps none of its input's memory alive.

    Passing a gradient to `backward` instead would import SymPy, which takes 1 s.
    """

    @staticmethod
    def forward(context: Any, output: torch.Tensor) -> torch.Tensor:
        return torch.empty(())

    @staticmethod
    def backward(context: Any, _: torch.Tensor) -> torch.Tensor:
        gradient: torch.Tensor = vars(context).pop("gradient")
        return gradient


create_root: Callable[[torch.Tensor], torch.Tensor] = _Root.apply


def propagate_gradient(*pairs: tuple[Any, torch.Tensor]) -> None:
    """Accumulate the leaves' gradients, given each root with that of the tensor that it came from."""
    for root, gradient in pairs:
        root.grad_fn.gradient = gradient
    # `torch.autograd.grad` runs no accumulation hooks and no reentrant checkpoints.
    torch.autograd.backward([root for root, _ in pairs])


def copy_to_default_layout(tensor: torch.Tensor) -> torch.Tensor:
    """With an axis of length 1, `contiguous` would keep strides that select other operators."""
    return tensor.clone(memory_format=torch.contiguous_format)


def get_gradient(tensor: torch.Tensor) -> torch.Tensor:
    """Return the dense gradient of a leaf, which is zero if the backward pass did not reach it."""
    if (gradient := tensor.grad) is None:
        return torch.zeros_like(tensor)
    is_plain = gradient.layout == torch.strided and not gradient.requires_grad
    return gradient if is_plain else gradient.detach().to_dense()


def is_custom(module: nn.Module) -> bool:
    """Return whether `module` itself runs code from outside PyTorch."""
    return (
        is_customized(module) or isinstance(module, ScriptModule) or _is_custom_class(type(module))
    )


def _is_custom_class(module_type: type[nn.Module]) -> bool:
    """Return whether `module_type` is not in `torch.nn`, or its `forward` has been replaced."""
    forward_globals = getattr(module_type.forward, "__globals__", {})
    names = (module_type.__module__, forward_globals.get("__name__", ""))
    return not all(name.startswith("torch.nn.modules.") for name in names)


def is_customized(module: nn.Module) -> bool:
    """Return whether `module` or its own parameters have a hook, or it overrides a method."""
    return bool(
        module._forward_hooks
        or module._forward_pre_hooks
        or module._backward_hooks
        or module._backward_pre_hooks
        or any(_replaces_method(module, name) for name in vars(module))
        or any(
            type(parameter) is not nn.Parameter
            or parameter._backward_hooks
            or parameter._post_accumulate_grad_hooks
            for parameter in module.parameters(recurse=False)
        )
    )


def _replaces_method(module: nn.Module, name: str) -> bool:
    is_own = name in vars(module) and not isinstance(vars(module)[name], EvaluationPin)
    return is_own and callable(getattr(type(module), name, None))


def has_custom_mode(module: nn.Module) -> bool:
    """Return whether `module` overrides `train` or `eval`."""
    return any(
        _replaces_method(module, name)
        or getattr(type(module), name) is not getattr(nn.Module, name)
        for name in ("train", "eval")
    )


def _describe_layer(layer: Layer) -> str:
    description = describe_module(layer.prefix, layer.module)
    return f"the model's {description}" if layer.prefix else description


def convert_to_torch(batch: Batch, shape: tuple[int, ...]) -> torch.Tensor:
    """The result may alias `batch`. The kernels transpose images faster than PyTorch does."""
    if len(shape) != 3:
        return torch.from_numpy(concatenate_batch(batch, shape))
    if kernels.is_available() and min(shape[0], pixel_count := shape[1] * shape[2]) > 1:
        images = kernels.transpose_samples(batch, pixel_count, shape[0])
        return torch.from_numpy(images.reshape(-1, *shape))
    return torch.from_numpy(concatenate_batch(batch, (*shape[1:], shape[0])).transpose(0, 3, 1, 2))


def convert_to_numpy(tensor: torch.Tensor) -> FloatArray:
    """The result may alias `tensor`."""
    array: FloatArray = tensor.detach().numpy()
    if array.ndim != 4:
        return np.ascontiguousarray(array)
    images = array.transpose(0, 2, 3, 1)
    if kernels.is_available() and array.flags.c_contiguous and not images.flags.c_contiguous:
        pixel_count = array.shape[2] * array.shape[3]
        return kernels.transpose_samples(array, array.shape[1], pixel_count).reshape(images.shape)
    return np.ascontiguousarray(images)
