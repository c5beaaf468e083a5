"""Resolves `model.cut` to the modules that each half of a user's model calls in order."""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch
from torch import nn

from orbitsplit.errors import InputError
from orbitsplit.learning.models.architecture import check_cut, describe_cut
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT
from orbitsplit.learning.models.torch_calls import (
    get_logits,
    intercept_calls,
    preserve_state,
    replace_activations,
)
from orbitsplit.learning.models.torch_halves import ModuleCut
from orbitsplit.learning.models.torch_stage import is_customized
from orbitsplit.learning.models.torch_trace import ModelTrace, describe_pass_failure
from orbitsplit.scenario.keys import format_suggestion

MAX_LISTED_CUT_COUNT = 12
_CALL_METHODS = ("forward", "__call__", "__iter__")

Cut = int | str
Modules = list[tuple[str, nn.Module]]  # with their prefixes in the `state_dict`


class Halves(NamedTuple):
    """Either list may be empty. `get_logits` applies to the output of the model's last module."""

    front: Modules
    back: Modules


def divide_model(
    model: nn.Module, cut: Cut, input_shape: tuple[int, ...], trace: ModelTrace | None = None
) -> Halves:
    """Raise `InputError` unless one tensor crosses `cut`. `trace` may be an equal model's."""
    if isinstance(position := resolve_cut(model, cut, input_shape), Halves):
        return position
    trace = trace or trace_model(model, input_shape)
    if obstacle := trace.find_obstacle(position):
        raise InputError(f"{describe_cut(cut)} is invalid: {obstacle}. {_suggest_cuts(trace)}")
    halves = ModuleCut(model, position, trace, input_shape)
    return Halves([("", halves.front)], [("", halves.back)])


def resolve_cut(model: nn.Module, cut: Cut, input_shape: tuple[int, ...]) -> Halves | str:
    """Return the halves if `cut` is between the children of `nn.Sequential`s, or else its name."""
    is_plain = is_plain_sequence(model)
    layers = list(_iterate_children("", model)) if is_plain else [("", model)]
    if cut in (0, ""):
        return Halves([], layers) if cut == 0 else Halves(layers, [])
    if isinstance(cut, str):
        names = [name for name, _ in model.named_modules(remove_duplicate=False) if name]
        if (name := cut) not in names:
            hint = format_suggestion(name, names) if names else "it has none"
            raise InputError(f"{describe_cut(cut)}: the model has no such submodule; {hint}")
    elif isinstance(model, nn.Sequential):
        check_cut(cut, len(model))
        name = list(model._modules)[cut - 1]
    else:
        raise InputError(
            f"{describe_cut(cut)} counts the children of an nn.Sequential, but the model is a "
            f"{type(model).__name__}; name the last submodule that runs on the sensor. "
            + _suggest_cuts(trace_model(model, input_shape))
        )
    ends = [end for end, (prefix, _) in enumerate(layers, 1) if f"{prefix}.".startswith(f"{name}.")]
    return Halves(layers[: ends[-1]], layers[ends[-1] :]) if ends else name


def call_model(
    model: nn.Module,
    cut: Cut,
    clips: torch.Tensor,
    cross_cut: Callable[[torch.Tensor], torch.Tensor],
) -> Any:
    """Return the logits of the undivided `model`, with `cross_cut` applied to its activations."""

    def cross_at_output(call: Any, /, *arguments: Any, **keywords: Any) -> Any:
        return replace_activations(call(*arguments, **keywords), cross_cut)

    if isinstance(position := resolve_cut(model, cut, clips.shape[1:]), Halves):
        return call_modules(position.back, cross_cut(call_modules(position.front, clips)))
    with intercept_calls([(model.get_submodule(position), cross_at_output)]):
        return get_logits(model(clips))


def call_modules(modules: Modules, values: Any) -> Any:
    for _, module in modules:
        values = module(values)
    return get_logits(values)


def trace_model(model: nn.Module, input_shape: tuple[int, ...]) -> ModelTrace:
    try:
        run_first_pass(model, input_shape)
    except (Exception, SystemExit) as error:
        raise describe_pass_failure(error, input_shape) from error
    return ModelTrace(model, input_shape)


def run_first_pass(model: nn.Module, input_shape: tuple[int, ...]) -> None:
    """It follows a job's first call of the factory, shapes lazy modules, and may fill caches."""
    with torch.no_grad(), preserve_state(model):
        model.eval()
        model(torch.zeros(PROBE_CLIP_COUNT, *input_shape))


def is_plain_sequence(model: nn.Module) -> bool:
    """Return whether `model` only calls its children in order."""
    return (
        isinstance(model, nn.Sequential)
        and all(getattr(type(model), key) is getattr(nn.Sequential, key) for key in _CALL_METHODS)
        and not is_customized(model)
    )


def _iterate_children(prefix: str, module: nn.Module) -> Iterator[tuple[str, nn.Module]]:
    """Yield the children of `module`, with nested `nn.Sequential`s expanded."""
    for name, child in module._modules.items():
        if type(child) is nn.Sequential and len(child) and not is_customized(child):
            yield from _iterate_children(f"{prefix}{name}.", child)
        elif child is not None:
            yield prefix + name, child


def _suggest_cuts(trace: ModelTrace) -> str:
    """List the least nested ones."""
    names = trace.list_valid_cuts()
    chosen = set(sorted(names, key=lambda name: name.count("."))[:MAX_LISTED_CUT_COUNT])
    listed = [f'"{name}"' for name in names if name in chosen]
    return (
        f"Valid cuts include {', '.join(['0 (nothing on the sensor)', *listed])} and "
        '"" (the whole model); with any of them, `orbitsplit plan` lists all'
    )
