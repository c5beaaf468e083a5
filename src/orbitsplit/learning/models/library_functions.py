"""Finds the functions and objects of installed packages that a layer's code reaches by name."""

import contextlib
import sys
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from types import FunctionType, MethodType, ModuleType
from typing import Any

from torch import nn

from orbitsplit.learning.models.torch_state import SCALAR_TYPES, is_library, list_names

_Reference = tuple[Any, frozenset[str]]  # an object, and the names in the code that refers to it
_CALLED_NAMES = frozenset(("__call__", "forward"))


def is_installed(namespace: Mapping[str, Any]) -> bool:
    directories = Path(namespace.get("__file__") or "").parts
    return "site-packages" in directories or "dist-packages" in directories


def iterate_library_objects(objects: Iterable[Any], names: frozenset[str]) -> Iterator[Any]:
    """Yield what code with `names` reaches through those of `objects` that an installed package has.

    The search does not enter the packages of `is_library`.
    """
    imported = map(sys.modules.get, names)  # by a statement within a function
    pending = [(value, names) for value in (*objects, *imported) if _is_searched(value)]
    if "getattr" in names:
        pending += [(value, frozenset(vars(value))) for value, _ in pending if _is_module(value)]
    visited: dict[object, Any] = {}  # It keeps the objects alive, so that no `id` is reused.
    while pending:
        value, names = pending.pop()
        key = id(value), None if type(value) is FunctionType else names
        if not issubclass(type(value), SCALAR_TYPES) and key not in visited:
            visited[key] = value
            if type(value) is not FunctionType or _is_searched(value):
                yield value
            pending += _list_references(value, names)


def _list_references(value: Any, names: frozenset[str]) -> list[_Reference]:
    kind = type(value)  # `isinstance` would evaluate a lazy proxy.
    items: list[Any] = []
    if kind is FunctionType:
        items, names = [vars(value).get("__wrapped__")], frozenset(list_names(value.__code__))
        if _is_searched(value):
            items += map(value.__globals__.get, names)
            if "globals" in names:
                items += value.__globals__.values()
            if "getattr" in names:
                modules = filter(_is_searched, filter(_is_module, items))
                items += [item for module in modules for item in vars(module).values()]
    elif kind in (MethodType, staticmethod, classmethod):
        items = [value.__func__, getattr(value, "__self__", None)]
    elif kind in (dict, list, tuple):
        items = list(value.values() if kind is dict else value)
    elif not _is_searched(value):
        return []
    elif _is_module(value):
        items = list(map(vars(value).get, names))
    elif issubclass(kind, type):
        constructors = [] if issubclass(value, nn.Module) else ["__init__"]
        items = _list_methods(value, {*names, *constructors})[0]
    else:
        items, names = _list_methods(kind, set(names))
        with contextlib.suppress(AttributeError):
            items += map(object.__getattribute__(value, "__dict__").get, names)
    return [(item, names) for item in items]


def _list_methods(kind: type, names: set[str]) -> tuple[list[Any], frozenset[str]]:
    """Return the class attributes that `names` or a call reach, and all names on the way."""
    attributes, pending = [], list(names := names | _CALLED_NAMES)
    for name in pending:
        for attribute in (vars(base)[name] for base in kind.__mro__ if name in vars(base)):
            attributes.append(attribute)
            if type(attribute) is FunctionType and _is_searched(attribute):
                pending += (new_names := set(list_names(attribute.__code__)) - names)
                names |= new_names
    return attributes, frozenset(names)


def _is_module(value: Any) -> bool:
    return issubclass(type(value), ModuleType)


def _is_searched(value: Any) -> bool:
    """Return whether a function, module or class, or another object's class, is in such a package."""
    if type(value) is FunctionType:
        namespace = value.__globals__
    else:
        kind = value if issubclass(type(value), type) else type(value)
        module = value if _is_module(value) else sys.modules.get(kind.__module__)
        namespace = getattr(module, "__dict__", {})
    return not is_library(namespace.get("__name__", "")) and is_installed(namespace)
