"""Finds what a user's modules hold outside their `state_dict`, whatever its type.

The classes and global variables of installed packages are not entered: they reach most of a process.
Only a comparison of results finds state in them.
"""

import collections
import contextlib
import functools
import gc
import io
import logging
import queue
import sys
import threading
import types
import warnings
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import is_installed_file
from orbitsplit.learning.models.torch_calls import describe_module
from orbitsplit.learning.models.torch_placeholders import Placeholder

_Key = tuple[str, tuple[object, ...]]  # an attribute's description, and a value's path from it
State = dict[_Key, object]

SCALAR_TYPES = (int, float, complex, str, bytes, type(None))
_OPAQUE_TYPES = (types.ModuleType, types.CodeType, logging.Logger, io.IOBase)
_TABLE_NAMES = ("_parameters", "_buffers", "_modules")
_CONTAINER_TYPES = (
    dict,
    collections.OrderedDict,
    set,
)  # A module has a dozen empty ones for hooks.
_LIBRARY_NAMES = {"torch", "numpy", "orbitsplit", *sys.stdlib_module_names}


def describe_state(model: nn.Module) -> State:
    """Return comparable values of all that the modules and their code hold, except `state_dict`."""
    tensors = model.state_dict(keep_vars=True)
    boundary = {id(value) for value in (*model.modules(), *tensors.values())}
    state: State = {
        (f"requires_grad of {name}", ()): tensor.requires_grad for name, tensor in tensors.items()
    }
    visited: dict[
        int, object
    ] = {}  # An object that layers share, as a configuration, is read once.
    for prefix, module in model.named_modules():
        layer = describe_module(prefix, module)
        roots = {
            f"attribute {name!r} of {layer}": value
            for name, value in (vars(module) | dict(module._buffers.items())).items()
            if name not in _TABLE_NAMES and (type(value) not in _CONTAINER_TYPES or value)
        }
        roots[f"a class attribute or global variable of {layer}"] = type(module)
        for description, root in roots.items():
            if isinstance(root, SCALAR_TYPES):
                state[description, ()] = repr(root)
            elif id(root) not in visited or _read_content(root) is not None:
                values = describe_object(root, boundary, visited)
                state |= {(description, path): value for path, value in values.items()}
    return state


def list_changes(state: State, later_state: State) -> set[_Key]:
    """A new or removed entry is also a change of its attribute, since the next has another path."""
    keys = {key for key in state | later_state if state.get(key) != later_state.get(key)}
    return keys | {(description, ()) for description, _ in state.keys() ^ later_state.keys()}


def describe_object(
    root: object, boundary: set[int], visited: dict[int, object] | None = None
) -> dict[tuple[object, ...], object]:
    """Return comparable values of all that `root` holds, without the objects of `boundary`.

    What a library's thread and any thread's queues contain depends on the scheduling.
    """
    objects = list(iterate_objects(root, boundary, {} if visited is None else visited))
    if threads := [value for _, value in objects if issubclass(type(value), threading.Thread)]:
        shared = {id(each): each for _, each in iterate_objects(threads, boundary, {})}
        prefixes = [path for path, each in objects if id(each) in shared and _is_scheduled(each)]
        objects = [
            (path, value)
            for path, value in objects
            if not any(path[: len(prefix)] == prefix for prefix in prefixes)
        ]
    return {
        path: content
        for path, value in objects
        if id(value) not in boundary and (content := _read_content(value)) is not None
    }


def _is_scheduled(value: object) -> bool:
    kind = type(value)
    is_subclass = issubclass(kind, threading.Thread) and kind is not threading.Thread
    return issubclass(kind, queue.Queue) or (is_subclass and not is_user_class(kind))


def can_reach(module: nn.Module, targets: Collection[object]) -> bool:
    """Return whether the attributes, hooks or code of `module` refer to one of `targets`."""
    identities = set(map(id, targets))
    return any(id(value) in identities for _, value in iterate_objects(module, identities, {}))


def iterate_objects(
    root: object, boundary: set[int], visited: dict[int, object]
) -> Iterator[tuple[tuple[object, ...], Any]]:
    """Yield each object that `root` refers to, and its path. Those of `boundary` are not entered.

    `visited` keeps temporary objects alive, so that no identity is reused.
    """
    pending: list[tuple[tuple[object, ...], Any]] = [((), root)]
    while pending:
        path, value = pending.pop()
        yield path, value
        if id(value) not in boundary and id(value) not in visited:
            visited[id(value)] = value
            pending += [((*path, key), item) for key, item in _list_references(value)]


def _list_references(value: Any) -> list[tuple[object, Any]]:
    if isinstance(value, SCALAR_TYPES + _OPAQUE_TYPES):
        return []
    if isinstance(value, type):
        classes = [base for base in value.__mro__ if is_user_class(base)]
        return [(None, {name: item for base in classes[::-1] for name, item in vars(base).items()})]
    if isinstance(value, types.FunctionType):
        names = list_names(value.__code__) if is_user_namespace(value.__globals__) else []
        variables = {name: value.__globals__[name] for name in names if name in value.__globals__}
        parts = (value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value))
        return list(enumerate([*parts, variables]))
    if isinstance(value, dict):
        return [
            (key if isinstance(key, SCALAR_TYPES) else repr(key), item)
            for key, item in list(value.items())  # Another thread may add a key.
        ]
    if isinstance(value, torch.Tensor):
        return []
    if isinstance(value, np.ndarray):
        return list(enumerate(value.flat)) if value.dtype.hasobject else []
    if isinstance(value, list | tuple | types.CellType | types.MethodType | nn.Module):
        return list(enumerate(gc.get_referents(value)))
    # An extension type shows its numbers, such as a generator's position, only to `pickle`.
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        if not isinstance(reduced := value.__reduce_ex__(4), str):
            contents = (*reduced[1:3], *(list(items or ()) for items in reduced[3:5]))
            attributes = getattr(value, "__dict__", None)
            return list(enumerate([type(value), attributes, *contents]))
    return list(enumerate(gc.get_referents(value)))


def _read_content(value: Any) -> object:
    if isinstance(value, Placeholder):
        return None
    if isinstance(value, torch.Tensor) and not (value.is_meta or nn.parameter.is_lazy(value)):
        return value.detach().to_dense().to(torch.complex128).numpy().tobytes()
    if isinstance(value, np.ndarray | np.generic):
        return None if value.dtype.hasobject or is_mapped_file(value) else value.tobytes()
    if isinstance(value, SCALAR_TYPES) or type(value).__name__ == "count":  # of itertools
        return repr(value)
    return None


def is_mapped_file(array: object) -> bool:
    """Such a writable array is no state of a layer: other processes write to its file too."""
    return isinstance(array, np.memmap) and array.mode in ("r+", "w+")


def list_names(code: types.CodeType) -> list[str]:
    inner_codes = [value for value in code.co_consts if isinstance(value, types.CodeType)]
    return [*code.co_names, *(name for inner in inner_codes for name in list_names(inner))]


def is_user_namespace(namespace: Mapping[str, Any]) -> bool:
    return not (
        is_library(namespace.get("__name__", "")) or _is_installed(namespace.get("__file__") or "")
    )


@functools.lru_cache(maxsize=4096)
def _is_installed(file_name: str) -> bool:
    return is_installed_file(Path(file_name))


def is_user_class(kind: type) -> bool:
    module = sys.modules.get(kind.__module__)
    return is_user_namespace(vars(module) if module else {"__name__": kind.__module__})


def is_library(module_name: str) -> bool:
    return module_name.partition(".")[0] in _LIBRARY_NAMES
