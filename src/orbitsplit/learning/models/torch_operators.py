"""Runs a user's own `forward` on channels-last images, with kernels for some of the operators.

A kernel replaces one call, and gets that call's arguments. Any other call runs in PyTorch if its
result cannot depend on the memory layout. Otherwise the pass is abandoned, and the caller repeats
it in plain PyTorch. See journal/operator-substitution.md.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.autograd.function import BackwardCFunction
from torch.autograd.graph import saved_tensors_hooks
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from orbitsplit.learning import kernels
from orbitsplit.learning.models.layer_stages import (
    Activation,
    Normalization,
    PointwiseStage,
    Shape,
    Statistics,
)
from orbitsplit.learning.models.torch_dispatch import EagerDispatchMode, set_compiler_stance
from orbitsplit.learning.models.torch_layers import (
    Layer,
    convert_to_pair,
    create_convolution_stage,
    create_pooling,
    describe_activation,
)

# Without leading and trailing underscores, so in-place variants are included. A missing name only
# costs speed.
_LAYOUT_INDEPENDENT_NAMES = frozenset(
    """
    shape size dim ndim numel len dtype device is_cuda is_nested is_floating_point requires_grad
    item bool int long index set_grad_enabled
    add radd iadd sub rsub isub mul rmul imul div rdiv idiv truediv rtruediv itruediv pow rpow neg
    floordiv mod abs sqrt rsqrt square exp log log1p log10 sin cos erf sign floor round reciprocal
    clamp clip clamp_min clamp_max maximum minimum lerp where masked_fill fill zero copy
    eq ne lt le gt ge and or invert any all
    sum mean var std var_mean std_mean max min amax amin norm normalize cumsum logsumexp
    relu relu6 leaky_relu prelu elu selu celu gelu silu mish glu sigmoid tanh softplus softsign
    hardtanh hardsigmoid hardswish softmax log_softmax
    linear matmul bmm mm einsum scaled_dot_product_attention multi_head_attention_forward embedding
    conv1d conv2d conv3d conv_transpose1d conv_transpose2d
    batch_norm group_norm layer_norm instance_norm rms_norm local_response_norm
    max_pool1d max_pool2d avg_pool1d avg_pool2d adaptive_avg_pool1d adaptive_avg_pool2d
    adaptive_max_pool1d adaptive_max_pool2d interpolate pad pixel_shuffle pixel_unshuffle
    cat concat stack chunk split unbind narrow getitem setitem gather index_select repeat roll flip
    permute transpose t T mT movedim squeeze unsqueeze unflatten expand expand_as detach clone
    float type_as tensor arange linspace zeros ones full zeros_like ones_like new_zeros new_ones
    new_empty rand randn randint randperm rand_like randn_like bernoulli uniform normal
    dropout dropout1d dropout2d
    """.split()  # noqa: SIM905
)
# PyTorch infers these operators' layout from the strides, which an axis of length 1 leaves
# ambiguous. The normalizations insert such an axis themselves, and can then misread a gradient.
_NORMALIZATION_NAMES = ("batch_norm", "group_norm", "instance_norm")
_IMAGE_OPERATOR_PREFIXES = (
    "conv",
    "max_pool",
    "avg_pool",
    "adaptive",
    "interpolate",
    "pad",
    "pixel",
)
# The layout decides whether these return a copy, which shows only if either tensor is then modified.
_RESHAPING_NAMES = frozenset({"view", "view_as", "reshape", "reshape_as", "flatten", "contiguous"})
_IN_PLACE_OPERATORS = frozenset(
    f"__{name}__" for name in ("iadd", "isub", "imul", "idiv", "itruediv", "setitem")
)


class UnsupportedCall(BaseException):
    """Abandons a pass. A user's `except Exception` does not catch it."""


def copy_to_default_layout(tensor: Tensor) -> Tensor:
    """With an axis of length 1, `contiguous` would keep strides that select other operators."""
    return tensor.clone(memory_format=torch.contiguous_format)


class _OpaqueCallMode(EagerDispatchMode):  # type: ignore[no-untyped-call]
    """Sees the operators that bypass a `KernelMode`: those of TorchScript and of C++ extensions."""

    has_call = False

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        self.has_call = True
        raise UnsupportedCall(function)


class KernelMode(TorchFunctionMode):
    """Intercepts the calls of one forward pass."""

    def __init__(self) -> None:
        self._is_abandoned = False
        self._saved_count = 0
        self._reshaped_tensors: list[Tensor] = []
        self._opaque_call_mode = _OpaqueCallMode()  # type: ignore[no-untyped-call]

    @contextlib.contextmanager
    def intercept_calls(self) -> Iterator[None]:
        with (
            # TorchDynamo never again traces a function that it has met under a dispatch mode.
            set_compiler_stance(stance="force_eager"),
            saved_tensors_hooks(self._pack_tensor, Tensor.detach),
            self._opaque_call_mode,
            self,
        ):
            yield

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        try:
            if set(types) - {Tensor, nn.Parameter} or torch.is_autocast_enabled("cpu"):
                raise UnsupportedCall
            with torch._C._DisableTorchDispatch():
                return self._call_function(function, arguments, keywords or {})
        except (Exception, UnsupportedCall) as error:
            self._is_abandoned = True
            raise UnsupportedCall(function) from error

    def _pack_tensor(self, tensor: Tensor) -> Tensor:
        self._saved_count += 1
        return tensor.detach()

    def check_pass(self, output: Tensor) -> None:
        """Raise `UnsupportedCall` if one was swallowed, or the backward pass has a user's code."""
        if self._is_abandoned or self._opaque_call_mode.has_call:
            raise UnsupportedCall
        pending, visited = [output.grad_fn], set()
        while pending:
            if (node := pending.pop()) is not None and node not in visited:
                if isinstance(node, BackwardCFunction) and not hasattr(node, "kernel_stage"):
                    raise UnsupportedCall(node)
                visited.add(node)
                pending += [source for source, _ in node.next_functions]

    def _call_function(self, function: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
        name = function.__self__.__name__ if function.__name__ == "__get__" else function.__name__
        if name in _RESHAPING_NAMES:
            return self._reshape_tensor(name, function, arguments, keywords)
        if name.strip("_") not in _LAYOUT_INDEPENDENT_NAMES or keywords.get("out") is not None:
            raise UnsupportedCall
        saved_count = self._saved_count
        output = self._call_operator(name, function, arguments, keywords)
        if self._saved_count == saved_count and _may_have_graph(output):
            self._check_no_recomputation()
        return output

    def _call_operator(self, name: str, function: Any, arguments: Any, keywords: Any) -> Any:
        is_in_place = name in _IN_PLACE_OPERATORS or (name[-1] == "_" and name[-2:] != "__")
        if is_in_place or keywords.get("inplace"):
            address = arguments[0].untyped_storage().data_ptr()
            if any(
                address == other.untyped_storage().data_ptr() for other in self._reshaped_tensors
            ):
                raise UnsupportedCall
        elif function is functional.dropout and _is_image_batch(arguments[0]):
            if keywords["training"] and keywords["p"]:
                return function(arguments[0].contiguous(), **keywords)  # for PyTorch's own mask
        elif function in _KERNEL_RUNNERS and arguments and _is_image_batch(arguments[0]):
            run_kernel = _KERNEL_RUNNERS[function]
            if (
                kernels.is_available()
                and (output := run_kernel(*arguments, **keywords)) is not None
            ):
                return output
        if name in _NORMALIZATION_NAMES or (
            name.startswith(_IMAGE_OPERATOR_PREFIXES) and 1 in arguments[0].shape
        ):
            output = function(copy_to_default_layout(arguments[0]), *arguments[1:], **keywords)
            if output.requires_grad:
                output.register_hook(copy_to_default_layout)
            return output
        return function(*arguments, **keywords)

    def _reshape_tensor(self, name: str, function: Any, arguments: Any, keywords: Any) -> Tensor:
        if name.startswith("view"):
            self._check_no_recomputation()
            function = getattr(Tensor, name.replace("view", "reshape"))
        output: Tensor = function(*arguments, **keywords)
        self._reshaped_tensors += [arguments[0], output]
        return output

    def _check_no_recomputation(self) -> None:
        """Activation checkpointing installs its own hooks, and repeats calls outside this mode."""
        if torch.is_grad_enabled():
            saved_count = self._saved_count
            _PROBE.exp()
            if self._saved_count == saved_count:
                raise UnsupportedCall


_PROBE = torch.zeros((), requires_grad=True)


def _may_have_graph(output: object) -> bool:
    """Return whether the call that returned `output` may have saved a tensor for autograd."""
    if isinstance(output, Tensor):
        return output.requires_grad
    return not isinstance(output, int | float | torch.Size | torch.dtype | torch.device)


class _KernelFunction(torch.autograd.Function):
    """A stage with an empty prefix. Its backward pass reads only what PyTorch's operator saves."""

    @staticmethod
    def forward(context: Any, stage: Any, buffers: Any, inputs: Tensor, *parameters: Any) -> Tensor:
        context.save_for_backward(_PROBE)  # shows `KernelMode` that its hooks are in use
        tensors = {
            name: np.ascontiguousarray(value.numpy())
            for name, value in zip((".weight", ".bias"), parameters, strict=False)
            if value is not None
        }
        output, context.saved = stage.forward(_view_as_array(inputs), tensors | buffers, 0)
        context.kernel_stage, context.tensors = stage, tensors
        return torch.from_numpy(output.transpose(0, 3, 1, 2))

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        _, _, needs_input_gradient, *needs_gradients = context.needs_input_grad
        names = (".weight", ".bias")[: len(needs_gradients)]
        gradients = {
            name: np.zeros(context.tensors[name].shape, np.float32)
            for name, is_required in zip(names, needs_gradients, strict=True)
            if is_required
        }
        result = context.kernel_stage.backward(
            vars(context).pop("saved"), _view_as_array(gradient), gradients, needs_input_gradient
        )
        arrays = [result.transpose(0, 3, 1, 2) if needs_input_gradient else None]
        arrays += map(gradients.get, names)
        return None, None, *(None if array is None else torch.from_numpy(array) for array in arrays)


_apply_kernel: Callable[..., Tensor] = _KernelFunction.apply


def _view_as_array(images: Tensor) -> Any:
    """Autograd must be disabled. PyTorch transposes faster than NumPy, but its calls cost more."""
    array = images.numpy().transpose(0, 2, 3, 1)
    return array if array.flags.c_contiguous else images.permute(0, 2, 3, 1).contiguous().numpy()


def _is_image_batch(value: object) -> bool:
    return (
        isinstance(value, Tensor)
        and value.ndim == 4
        and value.dtype == torch.float32
        and value.numel() > 0
    )


def _are_vectors(length: int, *values: Tensor | None) -> bool:
    return all(
        value is None or (value.shape == (length,) and value.dtype == torch.float32)
        for value in values
    )


def _run_convolution(
    inputs: Tensor,
    weight: Tensor,
    bias: Tensor | None = None,
    stride: Any = 1,
    padding: Any = 0,
    dilation: Any = 1,
    groups: int = 1,
) -> Tensor | None:
    if not (_is_image_batch(weight) and _are_vectors(len(weight), bias)):
        return None
    padding = padding if isinstance(padding, str) else convert_to_pair(padding)
    geometry = (convert_to_pair(stride), padding, convert_to_pair(dilation), groups)
    stage = _create_convolution(tuple(inputs.shape[1:]), tuple(weight.shape), geometry)
    return _apply_kernel(stage, {}, inputs, weight, bias) if stage else None


@functools.lru_cache(maxsize=1024)
def _create_convolution(shape: Shape, weight_shape: Shape, geometry: tuple[Any, ...]) -> Any:
    output = functional.conv2d(torch.zeros(0, *shape), torch.zeros(weight_shape), None, *geometry)
    return create_convolution_stage("", shape, tuple(output.shape[1:]), weight_shape, *geometry)


def _run_batch_norm(
    inputs: Tensor,
    running_mean: Any,
    running_var: Any,
    weight: Tensor | None,
    bias: Tensor | None,
    training: bool,
    momentum: float,
    eps: float,
) -> Tensor | None:
    if not _are_vectors(inputs.shape[1], running_mean, running_var, weight, bias):
        return None
    buffers = {}
    if not training or running_mean is not None or running_var is not None:
        buffers = {".running_mean": running_mean.numpy(), ".running_var": running_var.numpy()}
    statistics = Statistics.BATCH if training else Statistics.RUNNING
    normalization = Normalization("", statistics, 1, eps, momentum)
    stage = _create_pointwise(tuple(inputs.shape[1:]), normalization, Activation())
    return _apply_kernel(stage, buffers, inputs, weight, bias)


def _run_group_norm(
    inputs: Tensor, num_groups: int, weight: Tensor | None, bias: Tensor | None, eps: float
) -> Tensor | None:
    group_size, remainder = divmod(inputs.shape[1], num_groups)
    if remainder or not _are_vectors(inputs.shape[1], weight, bias):
        return None
    normalization = Normalization("", Statistics.SAMPLE, group_size, eps)
    stage = _create_pointwise(tuple(inputs.shape[1:]), normalization, Activation())
    return _apply_kernel(stage, {}, inputs, weight, bias)


_create_pointwise = functools.lru_cache(maxsize=1024)(PointwiseStage)


def _run_module_kernel(
    module_type: Any, inputs: Tensor, *arguments: Any, **keywords: Any
) -> Tensor | None:
    """Run a function whose other arguments are those of the constructor of `module_type`."""

    def convert_list(value: Any) -> Any:
        return tuple(value) if isinstance(value, list) else value

    if any(isinstance(value, Tensor) for value in (*arguments, *keywords.values())):
        return None
    stage = _create_module_kernel(
        module_type,
        tuple(inputs.shape[1:]),
        *map(convert_list, arguments),
        **{name: convert_list(value) for name, value in keywords.items()},
    )
    return _apply_kernel(stage, {}, inputs) if stage else None


@functools.lru_cache(maxsize=1024)
def _create_module_kernel(
    module_type: type[nn.Module], shape: Shape, *arguments: Any, **keywords: Any
) -> Any:
    module = module_type(*arguments, **keywords)
    layer = Layer("", module, shape, tuple(module(torch.zeros(0, *shape)).shape[1:]))
    if activation := describe_activation(layer):
        return PointwiseStage(shape, Normalization(), activation)
    return create_pooling(layer) if math.prod(layer.output_shape) else None


# ReLU, sigmoid and tanh are absent: PyTorch saves their output, so a user may modify their input.
_KERNEL_RUNNERS: dict[Any, Callable[..., Tensor | None]] = {
    functional.conv2d: _run_convolution,
    functional.batch_norm: _run_batch_norm,
    functional.group_norm: _run_group_norm,
    functional.silu: functools.partial(_run_module_kernel, nn.SiLU),
    functional.gelu: functools.partial(_run_module_kernel, nn.GELU),
    functional.mish: functools.partial(_run_module_kernel, nn.Mish),
    functional.max_pool2d: functools.partial(_run_module_kernel, nn.MaxPool2d),
    functional.avg_pool2d: functools.partial(_run_module_kernel, nn.AvgPool2d),
}
