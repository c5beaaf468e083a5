"""Builds an `nn.Sequential`, checks it, and divides its halves into stages."""

import itertools
from collections.abc import Collection, Iterator, Sequence
from typing import Any

import torch
from torch import nn

from orbitsplit.errors import InputError, format_user_error
from orbitsplit.learning import kernels
from orbitsplit.learning.architecture import Child, check_cut
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.stages import Chain, SplitModel
from orbitsplit.learning.torch_matching import build_stages
from orbitsplit.learning.torch_stage import Layer, TorchStage, has_hooks
from orbitsplit.scenario import load_factory

# A thread pool would not survive a fork, and would make results depend on the core count.
torch.set_num_threads(1)

_PROBE_CLIP_COUNT = 2
_MATRIX_MODULES = (nn.Conv1d, nn.Conv2d, nn.Conv3d, nn.Linear)


def create_builtin_module(children: Sequence[Child], tensors: Tensors) -> nn.Sequential:
    """Return the built-in model with the `state_dict` `tensors`."""
    model = nn.Sequential()
    for child in children:
        sizes = (child.input_shape[0], child.output_shape[0])
        if child.kind == "block":
            model.append(nn.Sequential(nn.Conv2d(*sizes, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)))
        elif child.kind == "linear":
            model.append(nn.Linear(*sizes))
        else:
            model.append(nn.Flatten() if child.kind == "flatten" else nn.ReLU())
    model.load_state_dict({name: torch.from_numpy(value) for name, value in tensors.items()})
    return model


def create_user_module(
    specification: str, input_shape: tuple[int, ...], class_count: int, seed: int
) -> nn.Sequential:
    """Return the model of the factory `specification`, initialised from `seed`."""
    factory = load_factory(specification)
    torch.default_generator.manual_seed(seed % 2**64)
    try:
        model = factory(input_shape, class_count)
    except Exception as error:
        raise InputError(
            f"model.factory = {specification!r} failed when called with {input_shape} and "
            f"{class_count}: {format_user_error(error)}"
        ) from error
    torch.set_num_threads(1)  # The factory may have raised it.
    if not isinstance(model, nn.Sequential) or type(model).forward is not nn.Sequential.forward:
        raise InputError(
            f"model.factory = {specification!r} returned a {type(model).__name__}, "
            "expected an nn.Sequential that does not override forward"
        )
    return model.float()


def split_module(
    model: nn.Sequential, cut: int, input_shape: tuple[int, ...], class_count: int
) -> SplitModel:
    """Return the halves of `model`. Raises `InputError` if it cannot classify such inputs."""
    check_cut(cut, len(model))
    model.eval()
    children = [(name, child) for name, child in model._modules.items() if child is not None]
    front_layers, front_flops = _trace_layers(children[:cut], input_shape)
    back_layers, back_flops = _trace_layers(children[cut:], front_layers[-1].output_shape)
    if back_layers[-1].output_shape != (class_count,):
        raise InputError(
            f"model.factory: the output for one clip has shape {back_layers[-1].output_shape}, "
            f"expected ({class_count},) for {class_count} classes"
        )
    state = model.state_dict(keep_vars=True)
    for name, value in state.items():
        if not isinstance(value, torch.Tensor) or value.is_complex() or value.is_sparse:
            raise InputError(f"model.factory: state_dict entry {name!r} is not a dense real tensor")
    buffer_names = [name for name, value in state.items() if not value.requires_grad]
    if len(buffer_names) == len(state):
        raise InputError("model.factory: the model has no trainable parameter")
    tensors: Tensors = {name: value.detach().numpy().copy() for name, value in state.items()}
    front_names = _select_names(state, children[:cut])
    back_names = _select_names(state, children[cut:])
    if other_names := set(state) - {*front_names, *back_names}:
        raise InputError(f"model.factory: {sorted(other_names)} belong to no child of the model")
    front_identities = {id(state[name]) for name in front_names}
    if tied_names := [name for name in back_names if id(state[name]) in front_identities]:
        raise InputError(f"model.cut = {cut} separates {tied_names} from tensors tied to them")
    # Stages overwrite their gradients, so tied tensors must stay within one stage.
    uses_kernels = kernels.is_available() and len(set(map(id, state.values()))) == len(state)
    is_channels_last = _accepts_channels_last(model, input_shape)
    front, back = (
        Chain(
            build_stages(layers, names, is_channels_last, is_front=layers is front_layers)
            if uses_kernels
            else [TorchStage(layers, names, is_channels_last)],
            {name: tensors[name] for name in names},
            buffer_names,
        )
        for layers, names in ((front_layers, front_names), (back_layers, back_names))
    )
    return SplitModel(
        front=front,
        back=back,
        initial_tensors=tensors,
        buffer_names=buffer_names,
        activation_shape=front_layers[-1].output_shape,
        front_forward_flops=front_flops,
        back_forward_flops=back_flops,
        child_count=len(model),
        has_channels_last_input=True,
        has_probability_output=isinstance(back_layers[-1].module, nn.Softmax | nn.Sigmoid),
        has_batch_norm=any(
            isinstance(module, nn.modules.batchnorm._BatchNorm) for module in model.modules()
        ),
    )


def _select_names(names: Collection[str], children: Sequence[tuple[str, nn.Module]]) -> list[str]:
    prefixes = tuple(f"{prefix}." for prefix, _ in children)
    return [name for name in names if name.startswith(prefixes)]


def _iterate_modules(prefix: str, module: nn.Module) -> Iterator[tuple[str, nn.Module]]:
    """Yield the modules that `module` calls in order, with nested `nn.Sequential`s expanded."""
    if type(module) is nn.Sequential and len(module) and not has_hooks(module):
        for name, child in module._modules.items():
            if child is not None:
                yield from _iterate_modules(f"{prefix}.{name}", child)
    else:
        yield prefix, module


def _trace_layers(
    children: Sequence[tuple[str, nn.Module]], input_shape: tuple[int, ...]
) -> tuple[list[Layer], list[int]]:
    """Return the layers, and the forward FLOPs per clip of each convolution and linear module."""
    layers: list[Layer] = []
    flops: list[int] = []

    def record_flops(module: Any, _: object, output: torch.Tensor) -> None:
        flops.append(2 * output.numel() * module.weight.shape[1:].numel() // _PROBE_CLIP_COUNT)

    values = torch.zeros(_PROBE_CLIP_COUNT, *input_shape)
    for prefix, module in itertools.chain(*(_iterate_modules(*child) for child in children)):
        description = f"model.factory: layer {prefix} ({type(module).__name__})"
        handles = [
            inner.register_forward_hook(record_flops)
            for inner in module.modules()
            if isinstance(inner, _MATRIX_MODULES)
        ]
        try:
            with torch.no_grad():
                values = module(values)
        except Exception as error:
            raise InputError(
                f"{description} fails on clips of shape {input_shape}: {format_user_error(error)}"
            ) from error
        for handle in handles:
            handle.remove()
        # Tuples and other batch layouts may pass between layers, but not between stages.
        output_shape = tuple(values.shape[1:]) if _is_batch(values) else ()
        layers.append(Layer(prefix, module, input_shape, output_shape))
        input_shape = output_shape
    if not _is_batch(values):
        raise InputError(
            f"{description} ends a half of the model, so it must return one float32 tensor "
            "with the clips along the first of at least two axes"
        )
    return layers, flops


def _is_batch(values: object) -> bool:
    return (
        isinstance(values, torch.Tensor)
        and values.dtype == torch.float32
        and values.ndim >= 2
        and values.shape[0] == _PROBE_CLIP_COUNT
        and values.numel() > 0
    )


def _accepts_channels_last(model: nn.Sequential, input_shape: tuple[int, ...]) -> bool:
    """Return False for a model that calls `view` on an image, for example."""
    channel_count, height, width = input_shape
    inputs = torch.zeros(_PROBE_CLIP_COUNT, height, width, channel_count).permute(0, 3, 1, 2)
    try:
        with torch.no_grad():
            model(inputs)
    except RuntimeError:
        return False
    return True
