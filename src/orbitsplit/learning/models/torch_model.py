"""Builds a PyTorch model, and divides its halves into stages."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Collection, Sequence

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import InputError, format_user_error
from orbitsplit.learning import kernels
from orbitsplit.learning.executor.parts import StageFactory
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.models.architecture import Child, describe_cut
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT, Chain, Division, SplitModel
from orbitsplit.learning.models.torch_bindings import join_names
from orbitsplit.learning.models.torch_calls import describe_module, get_logits
from orbitsplit.learning.models.torch_cuts import (
    Cut,
    Halves,
    Modules,
    divide_model,
    is_plain_sequence,
    resolve_cut,
    trace_model,
)
from orbitsplit.learning.models.torch_division import HalfDivider, has_trained_layer
from orbitsplit.learning.models.torch_freezing import freeze_modules
from orbitsplit.learning.models.torch_guard import GuardedStage
from orbitsplit.learning.models.torch_precision import create_converted_module
from orbitsplit.learning.models.torch_stage import Layer, TorchStage, has_custom_mode, is_custom
from orbitsplit.learning.process_settings import seed_late_import
from orbitsplit.learning.remainders import add_remainders
from orbitsplit.learning.seeding import CONSTRUCTION_SEED, seed_generators
from orbitsplit.scenario.sections.learning import Model
from orbitsplit.user_code.factories import Factory

_BATCH_NORM_MODULES = (nn.BatchNorm1d, nn.BatchNorm2d, nn.BatchNorm3d, nn.SyncBatchNorm)


def create_builtin_module(children: Sequence[Child], tensors: Tensors) -> nn.Sequential:
    """Return the built-in model with the `state_dict` `tensors`."""
    model = nn.Sequential()  # Its layers begin without values, so they draw no random ones.
    for child in children:
        sizes = (child.input_shape[0], child.output_shape[0])
        if child.kind == "block":
            convolution = nn.Conv2d(*sizes, 3, padding=1, device="meta")
            model.append(nn.Sequential(convolution, nn.ReLU(), nn.MaxPool2d(2)))
        elif child.kind == "linear":
            model.append(nn.Linear(*sizes, device="meta"))
        else:
            model.append(nn.Flatten() if child.kind == "flatten" else nn.ReLU())
    state = {name: torch.tensor(value) for name, value in tensors.items()}
    model.load_state_dict(state, assign=True)
    return model


def keep_channels_last(model: SplitModel) -> None:
    """That is faster in PyTorch, but only the built-in model is known to accept it."""
    for stage in model.front.stages + model.back.stages:
        if isinstance(stage, TorchStage):
            stage.copy_batch = torch.Tensor.clone


def create_user_module(
    settings: Model, input_shape: tuple[int, ...], class_count: int, seed: int
) -> nn.Module:
    """Return the model of `settings.factory`, initialised from `seed`."""
    create_module = functools.partial(call_model_factory, settings, input_shape, class_count, seed)
    module = create_converted_module(create_module, settings.cut, input_shape)
    if settings.frozen:
        freeze_modules(module, settings.frozen)
    return module


def load_model_factory(settings: Model, seed: int) -> Factory:
    seed_generators(CONSTRUCTION_SEED)  # for the top level of its file
    factory = Factory("model.factory", str(settings.factory), settings.arguments, 2, seed)
    factory.modules.enclose_late_import = seed_late_import
    return factory


def call_model_factory(
    settings: Model, input_shape: tuple[int, ...], class_count: int, seed: int
) -> nn.Module:
    specification = str(settings.factory)
    factory = load_model_factory(settings, seed)
    seed_generators(seed)
    model = factory.create_object(input_shape, class_count)
    torch.set_num_threads(1)  # The factory may have changed these.
    torch.set_grad_enabled(True)
    if not isinstance(model, nn.Module):
        raise InputError(
            f"model.factory = {specification!r} returned a {type(model).__name__}, "
            "expected an nn.Module"
        )
    if _has_global_hook():
        raise InputError(
            f"model.factory = {specification!r} registers a global module hook, but no node runs "
            "the whole model; register it on the children"
        )
    return model


def _has_global_hook() -> bool:
    hooks = nn.modules.module
    for register_hook in (
        hooks.register_module_forward_pre_hook,
        hooks.register_module_forward_hook,
        hooks.register_module_full_backward_pre_hook,
        hooks.register_module_full_backward_hook,
    ):
        try:
            handle = register_hook(lambda *_: None)
        except RuntimeError:  # The deprecated kind of backward hook is in use.
            return True
        handle.remove()
        if handle.hooks_dict_ref():
            return True
    return False


class TracedModel:
    """The layers of each half. Raises `InputError` if `model` cannot classify such inputs."""

    def __init__(
        self, model: nn.Module, cut: Cut, input_shape: tuple[int, ...], class_count: int
    ) -> None:
        self.module, self._cut, self._input_shape = model, cut, input_shape
        model.train()
        _get_state(model)
        is_inner_cut = isinstance(resolve_cut(model, cut, input_shape), str)
        self._trace = trace_model(model, input_shape) if is_inner_cut else None
        self._halves = halves = divide_model(model, cut, input_shape, self._trace)
        # A layer may update its tensors even in evaluation mode, but version 0 has seen no clip.
        initial_values = {
            name: value.detach().clone()
            for name, value in _get_state(model).items()
            if not nn.parameter.is_lazy(value)
        }
        model.eval()
        self._front_layers = _trace_layers(halves.front, input_shape, not halves.back)
        self._activation_shape = self._front_layers[-1].output_shape
        self._back_layers = _trace_layers(halves.back, self._activation_shape, True)
        if (output_shape := self._back_layers[-1].output_shape) != (class_count,):
            raise InputError(
                f"model.factory: the output for one clip has shape {output_shape}, "
                f"expected ({class_count},) for {class_count} classes"
            )
        initial_values |= _find_resized_tensors(model, initial_values, input_shape)
        model.train()
        state = _get_state(model)
        self._tensors: Tensors = {
            name: (initial_values[name] if name in initial_values else value.detach().clone())
            .contiguous()
            .numpy()
            for name, value in state.items()
        }
        self._buffer_names = [
            name
            for name, value in state.items()
            if not (isinstance(value, nn.Parameter) and value.requires_grad)
        ]
        for name in state.keys() - self._buffer_names:  # The optimisers step in float32.
            self._tensors[name] = self._tensors[name].astype(np.float32, copy=False)
        self.untrained_parameter_names = [
            name
            for name in self._buffer_names
            if isinstance(state[name], nn.Parameter) and state[name].dtype == torch.float32
        ]
        if len(self._buffer_names) == len(state):
            raise InputError("model.factory or model.frozen leaves no trainable parameter")
        self._front_names = _select_names(state, halves.front)
        self._back_names = [name for name in state if name not in self._front_names]
        if is_plain_sequence(model) and (
            other_names := [name for name in state if "." not in name]
        ):
            raise InputError(f"model.factory: {other_names} belong to no child of the model")
        front_identities = {id(state[name]) for name in self._front_names}
        if tied_names := [name for name in self._back_names if id(state[name]) in front_identities]:
            raise InputError(
                f"{describe_cut(cut)} separates {tied_names} from tensors tied to them"
            )
        _check_separate_memory(state)
        # Stages overwrite their gradients, so tied tensors must stay within one stage.
        names_by_identity = defaultdict(list)
        for name, value in state.items():
            names_by_identity[id(value)].append(name)
        self._tied_names = [names for names in names_by_identity.values() if len(names) > 1]
        is_divisible = not has_custom_mode(model)
        front, back = self._front_layers, self._back_layers
        self._dividers = (
            HalfDivider(front, back, False, is_divisible),
            HalfDivider(back, front, has_trained_layer(front), is_divisible),
        )

    def is_static(self, division: Division) -> bool:
        """Return whether kernels run all layers, and no backward pass comes from the user's code."""
        counts = len(self._front_layers), len(self._back_layers)
        has_custom_backward = any(each.has_custom_backward() for each in self._dividers)
        return division.kernel_layer_counts == counts and not has_custom_backward

    def count_kernel_layers(
        self, clip_count: int, exact_names: tuple[str, ...] = ()
    ) -> tuple[int, int]:
        """Return the most that `Division.kernel_layer_counts` can be."""
        if not kernels.is_available():
            return 0, 0
        create_stage = self._bind_stage_type(GuardedStage, exact_names)
        front, back = (
            each.count_kernel_layers(create_stage, clip_count) for each in self._dividers
        )
        return front, back

    def propose_division(self, clip_count: int, exact_names: tuple[str, ...] = ()) -> Division:
        """Return the division that runs the most on kernels. Later splits reuse its plans."""
        counts = self.count_kernel_layers(clip_count, exact_names)
        if not kernels.is_available():
            return Division(exact_names=exact_names)
        create_stage = self._bind_stage_type(GuardedStage, exact_names)
        parts = tuple(
            divider.find_parts(create_stage, clip_count, count)
            for divider, count in zip(self._dividers, counts, strict=True)
        )
        return Division(counts, (), exact_names, parts)

    def _bind_stage_type(
        self,
        stage_type: type[TorchStage],
        exact_names: tuple[str, ...],
        frozen_names: Collection[str] = (),
    ) -> StageFactory:
        tensors = add_remainders(self._tensors, exact_names)
        return lambda layers: stage_type(self.module, layers, tensors, frozen_names)

    def divide_module(self, model: nn.Module) -> Halves:
        """Return the halves of this model, or of another instance from the same factory."""
        if model is self.module:
            return self._halves
        return divide_model(model, self._cut, self._input_shape, self._trace)

    def split(self, division: Division, is_guarded: bool = False) -> SplitModel:
        """Return the halves. They share the modules with those of any other call.

        If `is_guarded`, the user's own code runs in a `GuardedStage`.
        """
        kernel_layer_counts, frozen_names, exact_names, static_parts = division
        buffer_names = [name for name in self._buffer_names if name not in frozen_names]
        node_tensors = add_remainders(self._tensors, exact_names)
        untrained_names = {*buffer_names, *(node_tensors.keys() - self._tensors.keys())}
        self.module.train()
        factories = [
            self._bind_stage_type(stage_type, exact_names, frozen_names)
            for stage_type in (GuardedStage, GuardedStage if is_guarded else TorchStage)
        ]

        def build_chain(index: int, names: list[str]) -> Chain:
            divider, kernel_count = self._dividers[index], kernel_layer_counts[index]
            stages, frozen_count = divider.build_stages(
                kernel_count, static_parts[index], *factories
            )
            tensors = {name: self._tensors[name] for name in names if name not in frozen_names}
            tensors = add_remainders(tensors, [name for name in exact_names if name in tensors])
            return Chain(stages, tensors, untrained_names, frozen_count)

        return SplitModel(
            front=build_chain(0, self._front_names),
            back=build_chain(1, self._back_names),
            initial_tensors=self._tensors,
            buffer_names=buffer_names,
            activation_shape=self._activation_shape,
            division=division,
            tied_names=self._tied_names,
            untrained_parameter_names=self.untrained_parameter_names,
            child_count=len(self.module) if isinstance(self.module, nn.Sequential) else None,
            has_channels_last_input=True,
            has_probability_output=isinstance(
                (self._halves.back or self._halves.front)[-1][1], nn.Softmax | nn.Sigmoid
            ),
            batch_norm_momenta={
                name: module.momentum
                for name, module in self.module.named_modules(remove_duplicate=False)
                if isinstance(module, _BATCH_NORM_MODULES)
            },
        )

    def list_custom_layers(self) -> list[str]:
        """Return the layers that run code from outside `torch.nn`."""
        is_plain = is_plain_sequence(self.module)
        return [
            describe_module(prefix, module)
            for prefix, module in self.module.named_modules()
            if (is_custom(module) if prefix else not is_plain)
        ]


@torch.no_grad()
def _find_resized_tensors(
    model: nn.Module, initial_values: dict[str, torch.Tensor], input_shape: tuple[int, ...]
) -> dict[str, torch.Tensor]:
    """Return the tensors whose shape the first pass has changed, as an observer of weights does.

    Version 0 needs their final shape. Raise `InputError` if their values depend on the clips.
    """
    state = _get_state(model)
    resized = {
        name: state[name].clone()
        for name, value in initial_values.items()
        if name in state and state[name].shape != value.shape
    }
    if resized:
        for name in initial_values.keys() & state.keys():
            state[name].data = initial_values[name].clone()
        shape = (PROBE_CLIP_COUNT, *input_shape)
        model(torch.randn(shape, generator=torch.Generator().manual_seed(0)))
        state = _get_state(model)
    for name, value in resized.items():
        if not torch.equal(value, state[name]):
            raise InputError(
                f"model.factory: {name} gets its shape and values from the first clips, but all "
                "versions need one shape; call the layer on one batch in the factory"
            )
    return resized


def _get_state(model: nn.Module) -> dict[str, torch.Tensor]:
    """Return the `state_dict`, which must hold the parameters and persistent buffers themselves."""
    state = model.state_dict(keep_vars=True)
    parameters = dict(model.named_parameters(remove_duplicate=False))
    tensors = parameters | dict(model.named_buffers(remove_duplicate=False))
    for name in [*state, *parameters]:
        if name not in state or name not in tensors or state[name] is not tensors[name]:
            raise InputError(
                f"model.factory: state_dict entry {name!r} is not the parameter or buffer of that "
                "name; state_dict hooks and get_extra_state are not supported"
            )
        value = state[name]
        if value.is_complex() or value.is_sparse or value.is_quantized:
            raise InputError(f"model.factory: state_dict entry {name!r} is not a dense real tensor")
    return state


def _check_separate_memory(state: dict[str, torch.Tensor]) -> None:
    """Raise `InputError` if distinct tensors overlap, since a version stores each on its own."""
    names_by_storage: defaultdict[int, list[str]] = defaultdict(list)
    for name, value in state.items():
        names_by_storage[value.untyped_storage().data_ptr()].append(name)
    for names in names_by_storage.values():
        for first, second in itertools.combinations(names, 2):
            if state[first] is not state[second] and np.shares_memory(
                state[first].detach().numpy(), state[second].detach().numpy()
            ):
                raise InputError(
                    f"model.factory: {first} and {second} are separate tensors that share memory; "
                    "to tie them, assign the same nn.Parameter to both"
                )


def _select_names(names: Collection[str], modules: Modules) -> list[str]:
    """Return those of `modules`, and of the `nn.Sequential`s that contain one of them."""
    own_names = {join_names(prefix, key) for prefix, each in modules for key in each.state_dict()}
    return [
        name
        for name in names
        if name in own_names
        or any(prefix.startswith(f"{name.rpartition('.')[0]}.") for prefix, _ in modules)
    ]


def _trace_layers(modules: Modules, input_shape: tuple[int, ...], is_last: bool) -> list[Layer]:
    """`is_last` tells whether `modules` end with the model's output."""
    layers: list[Layer] = []
    values, modules = torch.zeros(PROBE_CLIP_COUNT, *input_shape), modules or [("", nn.Identity())]
    for count, (prefix, module) in enumerate(modules, 1):
        description = f"model.factory: {describe_module(prefix, module)}"
        try:
            with torch.no_grad():
                values = module(values)
        except (Exception, SystemExit) as error:
            raise InputError(
                f"{description} fails on clips of shape {input_shape}: {format_user_error(error)}"
            ) from error
        values = get_logits(values) if is_last and count == len(modules) else values
        # Tuples and other batch layouts may pass between layers, but not between stages.
        output_shape = tuple(values.shape[1:]) if _is_batch(values) else ()
        layers.append(Layer(prefix, module, input_shape, output_shape))
        input_shape = output_shape
    if not _is_batch(values):
        raise InputError(
            f"{description} ends a half of the model, so it must return one float32 tensor "
            "with the clips along the first of at least two axes"
            + (", alone, as the field or key `logits`, or first in a tuple" if is_last else "")
        )
    return layers


def _is_batch(values: object) -> bool:
    return (
        isinstance(values, torch.Tensor)
        and values.dtype == torch.float32
        and values.ndim >= 2
        and values.shape[0] == PROBE_CLIP_COUNT
        and values.numel() > 0
    )
