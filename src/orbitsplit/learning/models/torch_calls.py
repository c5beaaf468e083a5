"""Intercepts the calls of a model's submodules, and reads the logits of its output."""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import nn
from torch.utils import _pytree as pytree

# `nn.Module.__call__` prefers this attribute. Unlike a hook, it can omit the call with its hooks.
_CALL_ATTRIBUTE = "_compiled_call_impl"
_MAX_LISTED_LAYER_COUNT = 8

Handler = Callable[..., Any]  # given the original call, and then its arguments


@contextlib.contextmanager
def intercept_calls(handlers: Iterable[tuple[nn.Module, Handler]]) -> Iterator[None]:
    """Send each call of a module to its handler. The modules are unchanged afterwards."""
    previous_calls = []
    try:
        for module, handler in handlers:
            previous_calls.append((vars(module), call := vars(module).get(_CALL_ATTRIBUTE)))
            vars(module)[_CALL_ATTRIBUTE] = functools.partial(handler, call or module._call_impl)
        yield
    finally:
        for attributes, call in reversed(previous_calls):
            del attributes[_CALL_ATTRIBUTE]
            if call:
                attributes[_CALL_ATTRIBUTE] = call


@contextlib.contextmanager
def suspend_interception(module: nn.Module) -> Iterator[None]:
    """Within its handler, give `module` the attributes that it has outside `intercept_calls`."""
    handler = vars(module).pop(_CALL_ATTRIBUTE)
    try:
        yield
    finally:
        vars(module)[_CALL_ATTRIBUTE] = handler


def list_tensors(value: Any) -> list[torch.Tensor]:
    """Return those in tuples, lists, dictionaries and registered types such as `ModelOutput`."""
    return [leaf for leaf in pytree.tree_leaves(value) if isinstance(leaf, torch.Tensor)]


def replace_activations(output: Any, replace: Callable[[torch.Tensor], torch.Tensor]) -> Any:
    """Return a submodule's `output` with `replace` applied to its first tensor."""
    leaves, structure = pytree.tree_flatten(output)
    activations = list_tensors(leaves)[0]
    replaced = replace(activations)
    return pytree.tree_unflatten(
        [replaced if leaf is activations else leaf for leaf in leaves], structure
    )


def get_logits(output: Any) -> Any:
    """Return the field or key `logits`, or a tuple's first tensor.

    A list's first tensor counts only if no other has its shape: it may hold one for each stage.
    """
    if isinstance(output, torch.Tensor):
        return output
    if isinstance(output, Mapping):
        return output.get("logits", output)
    if hasattr(output, "logits") or not isinstance(output, tuple | list):
        return getattr(output, "logits", output)
    shapes = [getattr(item, "shape", None) for item in output]
    is_distinct = isinstance(output, tuple) or not shapes or shapes[0] not in shapes[1:]
    return output[0] if shapes and shapes[0] and is_distinct else output


def describe_module(name: str, module: nn.Module) -> str:
    kind = getattr(module, "cls_to_become", None) or type(module)  # of a lazy module
    kind_name = vars(module).get("original_name", kind.__name__)
    return f"layer {name} ({kind_name})" if name else f"the outer module ({kind_name})"


def join_layers(descriptions: Sequence[str], separator: str) -> str:
    other_count = len(descriptions) - _MAX_LISTED_LAYER_COUNT
    others = [f"{other_count} other layers"] if other_count > 0 else []
    return separator.join([*descriptions[:_MAX_LISTED_LAYER_COUNT], *others])


@contextlib.contextmanager
def preserve_state(model: nn.Module) -> Iterator[None]:
    """Give the `state_dict` temporary memory, because other instances may share its tensors."""
    state = {id(tensor): tensor for tensor in model.state_dict(keep_vars=True).values()}
    values = [(each, each.data) for each in state.values() if not nn.parameter.is_lazy(each)]
    modes = [(module, module.training) for module in model.modules()]
    tables: list[Any] = [
        table for module in model.modules() for table in (module._parameters, module._buffers)
    ]
    entries = [(table, *item) for table in tables for item in table.items() if id(item[1]) in state]
    try:
        for tensor, value in values:
            tensor.data = value.clone()
        model.train()
        yield
    finally:
        try:
            model.train()  # It clears a layer's cache for evaluation.
        finally:
            for table, key, tensor in entries:
                table[key] = tensor
            for tensor, value in values:
                tensor.data = value
            for module, is_training in modes:
                module.training = is_training
