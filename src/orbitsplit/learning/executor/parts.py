"""Runs the submodules that have a fixed graph on kernels, inside a pass that PyTorch runs.

The user's code between them sees PyTorch's layout. A call that differs from the recorded one in any
way runs in PyTorch, which depends on that pass alone.
"""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from orbitsplit.learning.executor.lowering import Plan
from orbitsplit.learning.executor.stage import TiledStage
from orbitsplit.learning.models.stages import StaticPart
from orbitsplit.learning.models.torch_bindings import Binding, join_names
from orbitsplit.learning.models.torch_calls import (
    intercept_calls,
    preserve_state,
    suspend_interception,
)
from orbitsplit.learning.models.torch_guard import GuardedStage
from orbitsplit.learning.models.torch_saved_tensors import is_saving_aliases
from orbitsplit.learning.models.torch_stage import (
    Layer,
    TorchStage,
    convert_to_numpy,
    convert_to_torch,
    copy_to_default_layout,
)
from orbitsplit.learning.seeding import save_generators, seed_generators

StageFactory = Callable[[Sequence[Layer]], Any]  # of a `GuardedStage`


def find_static_parts(
    stage: GuardedStage, create_stage: StageFactory, clip_count: int
) -> list[StaticPart]:
    """Return the longest runs of the layers of `stage` that have a plan, or else their submodules."""
    calls = _trace_calls(stage, clip_count)

    def get_plan(layers: Sequence[Layer]) -> Plan | None:
        if not all(layer.module in calls for layer in layers):
            return None
        plan = _create_stage(describe_part(layers), stage, create_stage).get_plan(clip_count, True)
        return plan if isinstance(plan, Plan) else None

    def describe_part(layers: Sequence[Layer]) -> StaticPart:
        first, last = calls[layers[0].module], calls[layers[-1].module]
        prefixes = tuple(layer.prefix for layer in layers)
        return first._replace(prefixes=prefixes, output_shape=last.output_shape)

    def iterate_parts(layers: Sequence[Layer]) -> Iterator[StaticPart]:
        for is_static, group in itertools.groupby(layers, lambda layer: bool(get_plan([layer]))):
            layers = list(group)
            run = list(itertools.dropwhile(lambda layer: not _has_weight(layer.module), layers))
            if is_static and run and (plan := get_plan(run)) and plan.has_separate_output:
                yield describe_part(run)
                continue
            for prefix, module, *_ in layers:
                for name, child in module.named_children():
                    if _has_weight(child):
                        yield from iterate_parts([Layer(join_names(prefix, name), child, (), ())])

    return list(iterate_parts(stage.layers))


def _has_weight(module: nn.Module) -> bool:
    """Other layers gain less than the conversions of the layout cost."""
    return any(parameter.ndim > 1 for parameter in module.parameters())


def _trace_calls(stage: GuardedStage, clip_count: int) -> dict[nn.Module, StaticPart]:
    """Describe the first call of each of the model's modules that maps one batch to another."""
    calls: dict[nn.Module, StaticPart] = {}

    def is_batch(value: Any) -> bool:
        is_float = type(value) is Tensor and value.dtype == torch.float32
        return is_float and value.ndim > 1 and len(value) == clip_count and value.numel() > 0

    def record_call(module: nn.Module, call: Any, /, *arguments: Any, **keywords: Any) -> Any:
        inputs = arguments[0] if len(arguments) == 1 and not keywords else None
        output = call(*arguments, **keywords)
        if inputs is not None and is_batch(inputs) and is_batch(output):
            shapes = tuple(inputs.shape[1:]), tuple(output.shape[1:])
            calls.setdefault(module, StaticPart((), *shapes, inputs.requires_grad))
        return output

    modules = {inner for layer in stage.layers for inner in layer.module.modules()}
    handlers = [
        (each, functools.partial(record_call, each)) for each in modules & {*stage.model.modules()}
    ]
    restore_generators = save_generators()
    with (
        stage.isolate_state(),
        preserve_state(stage.model),
        intercept_calls(handlers),
        torch.enable_grad(),
    ):
        seed_generators(0)
        inputs = torch.rand(
            clip_count, *stage.input_shape, requires_grad=stage.needs_input_gradient
        )
        stage.call_layers(inputs.clone())
    restore_generators()
    return calls


def _create_stage(part: StaticPart, outer: TorchStage, create_stage: StageFactory) -> TiledStage:
    shapes = part.input_shape, part.output_shape
    fallback = create_stage(
        [Layer(each, outer.model.get_submodule(each), *shapes) for each in part.prefixes]
    )
    fallback.needs_input_gradient = part.needs_input_gradient
    return TiledStage(fallback, {})


class PartInterceptor:
    """Sends the calls of `parts` to their plans. It joins the layers of a part of `stage` in one."""

    def __init__(
        self, stage: TorchStage, parts: Sequence[StaticPart], create_stage: StageFactory
    ) -> None:
        self.stages: dict[nn.Module, TiledStage] = {}
        for part in parts:
            tiled_stage = _create_stage(part, stage, create_stage)
            first, *others = tiled_stage.fallback.layers
            module = (
                nn.Sequential(first.module, *(each.module for each in others))
                if others
                else first.module
            )
            self.stages[module] = tiled_stage
            if others:
                start = [layer.prefix for layer in stage.layers].index(first.prefix)
                stage.layers[start : start + len(part.prefixes)] = [first._replace(module=module)]

    @contextlib.contextmanager
    def __call__(self, clip_count: int) -> Iterator[None]:
        handlers = [
            (module, functools.partial(self._call_part, module, clip_count, plan))
            for module, stage in self.stages.items()
            if isinstance(plan := stage.get_plan(clip_count, True), Plan)
            and plan.has_separate_output
        ]
        with intercept_calls(handlers):
            yield

    def _call_part(
        self,
        module: nn.Module,
        clip_count: int,
        plan: Plan,
        call: Any,
        /,
        *arguments: Any,
        **keywords: Any,
    ) -> Any:
        stage = self.stages[module]
        fallback, inputs = stage.fallback, arguments[0] if len(arguments) == 1 else None
        with suspend_interception(module):
            is_recorded_call = (
                type(inputs) is Tensor
                and not keywords
                and (inputs.dtype, inputs.layout) == (torch.float32, torch.strided)
                and inputs.shape == (clip_count, *fallback.input_shape)
                and inputs.requires_grad == fallback.needs_input_gradient
                and inputs.is_contiguous()
                and _has_plain_modes(inputs)
                and all(map(_is_unchanged, fallback.bindings))
                and not fallback.has_changed_state()
            )
        if not is_recorded_call:
            return call(*arguments, **keywords)
        tensors = {binding.names[0]: binding.tensor for binding in fallback.bindings}
        parameters = [tensors[region.name] for region in plan.gradient_regions]
        return _PartFunction.apply(stage, plan, tensors, inputs, *parameters)  # type: ignore[no-untyped-call]


def _has_plain_modes(inputs: Tensor) -> bool:
    """Activation checkpointing has its own hooks, and repeats the call without an interceptor."""
    return (
        torch.is_grad_enabled()
        and not (torch.is_autocast_enabled("cpu") or torch.overrides.has_torch_function((inputs,)))
        and is_saving_aliases()
    )


def _is_unchanged(binding: Binding) -> bool:
    tensor = binding.tensor
    return (
        all(key in table and table[key] is tensor for table, key in binding.locations)
        and (tensor.requires_grad, tensor.dtype) == (binding.requires_grad, binding.dtype)
        and tensor.is_contiguous()
    )


class _PartFunction(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, stage: TiledStage, plan: Plan, tensors: Any, inputs: Tensor, *_: Tensor
    ) -> Tensor:
        values = {name: tensors[name].detach().float() for _, name in plan.tensor_regions}
        arrays = {name: value.numpy() for name, value in values.items()}
        pass_context = stage.run_plan(plan, _convert_to_array(inputs), arrays)
        for name, value in values.items():
            if tensors[name].dtype != torch.float32:  # a count of steps
                tensors[name].detach().copy_(value)
        context.save_for_backward(*(tensors[name] for name in plan.backward_tensor_names))
        context.saved = stage, pass_context, tensors, inputs.shape
        return _convert_to_tensor(
            pass_context.get_output(), (len(inputs), *stage.fallback.layers[-1].output_shape)
        )

    @staticmethod
    @torch.autograd.function.once_differentiable
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        if "saved" not in vars(context):
            raise RuntimeError("a second backward pass through a submodule is not supported")
        _ = context.saved_tensors  # It raises if the pass has modified one of them since.
        stage, pass_context, tensors, input_shape = vars(context).pop("saved")
        names = [name for _, name in pass_context.plan.gradient_regions]
        gradients = {name: np.zeros(tensors[name].shape, np.float32) for name in names}
        gradients |= {alias: gradients[name] for name, alias in pass_context.plan.tied_names}
        result = stage.backward(pass_context, _convert_to_array(gradient), gradients, True)
        input_gradient = None if result is None else _convert_to_tensor(result, input_shape)
        return (
            None,
            None,
            None,
            input_gradient,
            *(torch.from_numpy(gradients[name]) for name in names),
        )


def _convert_to_array(tensor: Tensor) -> Any:
    """The user's code may modify `tensor` before a backward pass reads the result."""
    array = convert_to_numpy(tensor)
    return array.copy() if array.ctypes.data == tensor.data_ptr() else array


def _convert_to_tensor(array: Any, shape: Sequence[int]) -> Tensor:
    tensor = convert_to_torch(array, tuple(shape[1:]))
    is_copy = tensor.data_ptr() != array.ctypes.data
    return tensor if is_copy else copy_to_default_layout(tensor)
