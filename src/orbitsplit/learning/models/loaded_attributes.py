"""Takes a snapshot of the attributes that a model's code loads, at any depth."""

import argparse
import collections
import contextlib
import dis
import functools
import gc
import inspect
import itertools
from collections.abc import Iterable, Iterator
from types import (
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.utils._python_dispatch import _disable_current_modes

from orbitsplit.learning.models.installed_globals import list_installed_globals
from orbitsplit.learning.models.torch_bindings import join_names
from orbitsplit.learning.models.torch_placeholders import Placeholder
from orbitsplit.learning.models.torch_snapshot import Changes, inspect_pass_code
from orbitsplit.learning.models.torch_state import (
    SCALAR_TYPES,
    is_library,
    is_user_class,
    is_user_namespace,
)

_LOAD_OPERATIONS = ("LOAD_ATTR", "LOAD_METHOD", "LOAD_GLOBAL", "LOAD_CONST")
_REFLECTION_NAMES = ("getattr", "vars", "__dict__")
_WRITE_METHODS = ("append", "extend", "add", "update", "clear")
_ITEM_STORES = [[load, "STORE_SUBSCR"] for load in ("LOAD_CONST", "LOAD_FAST", "LOAD_DEREF")]
_COLLECTION_TYPES = (list, tuple, set, frozenset, collections.deque)
_NAMESPACE_TYPES = (SimpleNamespace, argparse.Namespace, nn.Module)

_State = tuple[Changes, list[Any]]  # with the values of installed packages' global variables


class LoadedAttributes:
    """The attributes and global variables that the relay's pass of `model` may load, by name.

    That pass does not call `omitted_modules`, so only other code can load their attributes.
    """

    def __init__(self, model: nn.Module, omitted_modules: Iterable[nn.Module]) -> None:
        self._state = inspect_pass_code(
            list(model.named_modules()), model.state_dict(keep_vars=True).values()
        )
        self._omitted_ids = set(map(id, omitted_modules))
        called_classes = {
            base
            for module in model.modules()
            if id(module) not in self._omitted_ids
            for base in type(module).__mro__
        }
        omitted_functions = {
            id(inspect.getattr_static(type(module), "forward"))
            for module in model.modules()
            if called_classes.isdisjoint(
                base for base in type(module).__mro__ if not is_library(base.__module__)
            )
        }
        all_functions = [
            each
            for each in _list_functions(model, self._state.objects)
            if each.__name__ != "__init__"
        ]
        functions = [each for each in all_functions if id(each) not in omitted_functions]
        self._installed_globals = list_installed_globals(functions, all_functions)
        codes = [each.__code__ for each in functions]
        self._names = set().union(*map(_list_loaded_names, codes)) - vars(nn.Module()).keys()
        self._external_names = _list_external_names(codes) & self._names
        self._globals = [
            (function.__globals__, name)
            for function in functions
            if is_user_namespace(function.__globals__)
            for name in sorted(_list_loaded_names(function.__code__))
        ]

    def save_state(self) -> _State:
        with _hide_operators():
            self._state.record_streams()
            return self._state.find_changes(), self._read_installed_globals()

    def _read_installed_globals(self) -> list[Any]:
        return [namespace.get(name) for namespace, name in self._installed_globals]

    def _replace_state(self, state: _State) -> _State:
        with _hide_operators():
            previous = self._state.replace_changes(state[0]), self._read_installed_globals()
        for (namespace, name), value in zip(self._installed_globals, state[1], strict=True):
            if value is not None or name in namespace:
                namespace[name] = value
        return previous

    @contextlib.contextmanager
    def use_state(self, state: _State) -> Iterator[None]:
        """Restore `state`, a result of `save_state`, for the duration of the context."""
        previous = self._replace_state(state)
        try:
            yield
        finally:
            self._replace_state(previous)

    def read_values(self, model: nn.Module, variables: dict[str, Any]) -> dict[str, list[Any]]:
        """Return the leaves of `variables`, and of the loaded attributes and global variables."""
        snapshot, roots = {}, dict(variables)
        visited: dict[int, Any] = {}
        for prefix, module in model.named_modules():
            visited[id(module)] = module
            names = self._external_names
            if id(module) not in self._omitted_ids:
                names = self._names | self._list_unnamed_scalars(module)
            for key in filter(names.__contains__, vars(module)):
                # A hook computes `weight` from `weight_orig`, or from `weight_g` and `weight_v`.
                if not any(each.startswith(f"{key}_") for each, _ in module._parameters.items()):
                    roots[f"the attribute {join_names(prefix, key)!r}"] = vars(module)[key]
            if isinstance(module, torch.jit.ScriptModule):
                continue
            for table in (module._parameters, module._buffers, module._modules):
                for key in filter(names.__contains__, table):
                    description = f"the attribute {join_names(prefix, key)!r}"
                    if key in module._non_persistent_buffers_set:
                        roots[description] = table[key]
                    else:
                        snapshot[description] = [table[key]]
        for namespace, name in (*self._globals, *self._installed_globals):
            if name in namespace:
                module_name = namespace.get("__name__")
                roots[f"the global variable {name!r} of {module_name}"] = namespace[name]
        for kind in dict.fromkeys(map(type, visited.values())):
            roots[f"a class attribute of {kind.__qualname__}"] = kind
        with _hide_operators():
            return snapshot | {
                description: _list_leaves(root, self._names, visited, description in variables)
                for description, root in roots.items()
            }

    def _list_unnamed_scalars(self, module: nn.Module) -> set[str]:
        """Return the scalar attributes that a library's code, or a computed name, can load."""
        has_library_code = any(
            is_library(base.__module__) for base in set(type(module).__mro__) - {nn.Module, object}
        )
        if not has_library_code and self._names.isdisjoint(_REFLECTION_NAMES):
            return {"training"}
        return {
            key
            for key, value in vars(module).items()
            if isinstance(value, (*SCALAR_TYPES, np.generic))
        }


@contextlib.contextmanager
def _hide_operators() -> Iterator[None]:
    """The copies of tensors are no part of the computation that a mode observes."""
    with _disable_current_modes(), torch._C.DisableTorchFunction():
        yield


def _list_leaves(root: Any, names: set[str], visited: dict[int, Any], is_local: bool) -> list[Any]:
    """The tensor of a local variable is not copied, since it is usually a batch."""
    leaves: list[Any] = []
    pending = [root]
    containers: dict[int, Any] = {}
    while pending:
        value = pending.pop()
        if isinstance(value, torch.Tensor) and is_local:
            leaves.append(value)
        elif isinstance(value, (*SCALAR_TYPES, np.ndarray, np.generic, torch.Tensor)):
            leaves.append(_copy_leaf(value))
        elif isinstance(value, (dict, *_COLLECTION_TYPES)):
            leaves.append(len(value))
            if id(value) not in containers:
                containers[id(value)] = value
                pending += itertools.chain(*value.items()) if isinstance(value, dict) else value
                pending += _list_members(value, names)
        else:
            leaves.append(value)
            if id(value) not in visited:
                visited[id(value)] = value
                leaves += _list_leaves(_list_members(value, names), names, visited, False)
    return leaves


def _list_members(value: Any, names: set[str]) -> list[Any]:
    if isinstance(value, ModuleType):
        return []
    if isinstance(value, MethodType):
        return [value.__func__, value.__self__]
    if isinstance(value, functools.partial):
        return [value.func, value.args, value.keywords]
    if isinstance(value, FunctionType):
        if is_library(value.__module__ or ""):
            return []
        return [value.__defaults__, *gc.get_referents(*value.__closure__ or ())]
    if isinstance(value, type):
        return [
            member
            for base in _list_user_bases(value)
            for key, member in vars(base).items()
            if key in names and not key.startswith("__")
        ]
    if is_library(type(value).__module__) and not isinstance(value, _NAMESPACE_TYPES):
        return []
    attributes = vars(value) if type(value).__dictoffset__ else {}
    members = [member for key, member in attributes.items() if key in names]
    kind: Any = type(value)
    for base in _list_user_bases(kind):
        for key, slot in vars(base).items():
            if key in names and isinstance(slot, MemberDescriptorType):
                with contextlib.suppress(AttributeError):  # The slot is unset.
                    members.append(slot.__get__(value))
    return members


@functools.lru_cache(maxsize=1024)
def _list_user_bases(kind: type) -> list[type]:
    return [base for base in kind.__mro__ if is_user_class(base)]


def _copy_leaf(value: Any) -> Any:
    if isinstance(value, np.ndarray | np.generic):
        return value.tobytes()
    if isinstance(value, torch.Tensor) and not isinstance(value, Placeholder | nn.Parameter):
        return value.detach().clone()
    return value


def _list_functions(model: nn.Module, objects: list[object]) -> list[FunctionType]:
    """Return those of `objects`, and the modules' methods, which may be an installed package's."""
    classes = dict.fromkeys(base for module in model.modules() for base in type(module).__mro__)
    members = [each for base in classes for each in vars(base).values()]
    members += [each.fget for each in members if type(each) is property]
    functions = [each for each in (*objects, *members) if type(each) is FunctionType]
    return [
        each
        for each in dict.fromkeys([*functions, *map(inspect.unwrap, functions)])
        if type(each) is FunctionType and not is_library(each.__globals__.get("__name__", ""))
    ]


def _list_external_names(codes: list[CodeType]) -> set[str]:
    """Return the names that are loaded from an object other than `self`, also through its methods."""
    names = set().union(*(_list_loaded_names(code, includes_self=False) for code in codes))
    pending = [code for code in codes if code.co_name != "forward"]
    while called := [code for code in pending if code.co_name in names]:
        pending = [code for code in pending if code.co_name not in names]
        names.update(*map(_list_loaded_names, called))
    return names


@functools.cache
def _list_loaded_names(code: CodeType, includes_self: bool = True) -> set[str]:
    """A string counts, for `getattr`. The target of `x.append(y)` or `x[i] = y` is only written."""
    names: set[str] = set()
    instructions = list(dis.get_instructions(code))
    for index, instruction in enumerate(instructions):
        if isinstance(instruction.argval, CodeType):
            names |= _list_loaded_names(instruction.argval, includes_self)
        elif instruction.opname in _LOAD_OPERATIONS and isinstance(instruction.argval, str):
            following = instructions[index + 1 : index + 3]
            is_written = any(each.argval in _WRITE_METHODS for each in following[:1]) or (
                [each.opname for each in following] in _ITEM_STORES
            )
            if not is_written and (includes_self or instructions[index - 1].argval != "self"):
                names.add(instruction.argval)
    return names
