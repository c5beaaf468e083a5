"""Records what a user's modules hold outside their `state_dict`, so that it can be restored.

`torch_state.py` describes any object, but is too slow for each pass and cannot restore it. Installed
packages keep their own state, such as caches: of their objects, only layers and containers are entered.
"""

import array
import collections
import functools
import inspect
import operator
import random
import threading
import types
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import JobError
from orbitsplit.learning.models.torch_calls import describe_module
from orbitsplit.learning.models.torch_placeholders import Placeholder
from orbitsplit.learning.models.torch_state import (
    SCALAR_TYPES,
    describe_object,
    is_mapped_file,
    is_user_class,
    is_user_namespace,
    list_names,
)

Changes = dict[int, Sequence[Any]]  # the contents that differ from a snapshot's, by variable index

_ABSENT = object()
_GLOBAL_GENERATORS = (vars(random)["_inst"], np.random.mtrand._rand, torch.default_generator)
_GENERATOR_TYPES = (random.Random, np.random.Generator, np.random.RandomState, torch.Generator)
_STREAM_TYPES = (*_GENERATOR_TYPES, Iterator)


class _Variable(NamedTuple):
    """A mutable object, or some of its attributes. One without `write` cannot be restored."""

    read: Callable[[], Sequence[Any]]
    write: Callable[[Sequence[Any]], None] | None
    describe: Callable[[Sequence[Any]], str]  # given changed contents


class StateSnapshot:
    """The state of the (prefix, module) pairs `modules` now, without `tensors`.

    It covers the global variables that `list_used_names` returns for each reachable function.
    """

    def __init__(
        self,
        modules: Sequence[tuple[str, nn.Module]],
        tensors: Iterable[torch.Tensor],
        list_used_names: Callable[[types.CodeType], list[str]] = list_names,
    ) -> None:
        self._list_used_names = list_used_names
        self.names: set[str] = set()  # that the user's functions use, and of the callables reached
        self._variables: list[_Variable] = []
        # A module has a dozen for its hooks. Each gets a variable only once it has an item.
        self._empty_containers: list[Any] = []
        self._empty_descriptions: list[str] = []
        self._visited: dict[int, object] = dict.fromkeys(
            map(id, [*tensors, *_GLOBAL_GENERATORS, *(module for _, module in modules)])
        )
        self._pending: list[tuple[str, Any]] = []
        for prefix, module in modules:
            self._add_module(describe_module(prefix, module), module)
        while self._pending:
            description, value = self._pending.pop()
            if not isinstance(value, SCALAR_TYPES) and id(value) not in self._visited:
                self._visited[id(value)] = value
                self._add_object(description, value)
        self.objects = list(self._visited.values())  # that the layers and their code refer to
        self._visited.clear()  # It kept temporary objects alive, so that no `id` was reused.
        self._contents = [variable.read() for variable in self._variables]

    def find_changes(self) -> Changes:
        """Raises `JobError` if a generator or an iterator has advanced."""
        changes = {}
        if any(self._empty_containers):
            self._add_filled_containers()
        for index, (variable, initial) in enumerate(
            zip(self._variables, self._contents, strict=True)
        ):
            if not _is_same(contents := variable.read(), initial):
                if variable.write is None:
                    raise describe_late_state([variable.describe(contents)])
                changes[index] = contents
        return changes

    def _add_filled_containers(self) -> None:
        for index, container in reversed(list(enumerate(self._empty_containers))):
            if container:
                del self._empty_containers[index]
                variable = _create_variable(self._empty_descriptions.pop(index), container)
                self._variables.append(variable)
                self._contents.append(())

    def record_streams(self) -> None:
        """Take the snapshot of the generators and iterators again."""
        for index, variable in enumerate(self._variables):
            if variable.write is None:
                self._contents[index] = variable.read()

    def replace_changes(self, changes: Changes) -> Changes:
        """Make `changes` the only differences from the snapshot, and return the previous ones."""
        previous = self.find_changes()
        for index in previous.keys() | changes.keys():
            if write := self._variables[index].write:
                write(changes.get(index, self._contents[index]))
        return previous

    def describe_changes(self, changes: Changes) -> list[str]:
        return sorted({self._variables[index].describe(changes[index]) for index in changes})

    def _add_module(self, layer: str, module: nn.Module) -> None:
        def describe(name: str) -> str:
            return f"attribute {name!r} of {layer}"

        self._visited |= dict.fromkeys([id(module._parameters), id(module._buffers)])
        self._add_mapping(describe, vars(module))
        self._add_entries(describe, module._buffers, module._non_persistent_buffers_set)
        self._pending.append((layer, type(module)))
        self._pending += [(describe(name), child) for name, child in module.named_children()]
        if isinstance(module, torch.jit._script.RecursiveScriptModule):
            # Its attributes are in C++.
            # `torch.jit.freeze` returns a module without `_concrete_type`.
            kind: Any = torch._C.ConcreteModuleType.from_jit_type(module._c._type())
            names = [
                name
                for name in kind.get_attributes().keys() - module.state_dict().keys()
                if isinstance(getattr(module, name), (*SCALAR_TYPES, torch.Tensor))
            ]
            self._add_names(
                describe,
                names,
                functools.partial(getattr, module),
                functools.partial(setattr, module),
            )

    def _add_object(self, description: str, value: Any) -> None:
        def add_variable(read: Callable[[], Sequence[Any]], write: Any) -> None:
            self._variables.append(_Variable(read, write, lambda _: description))

        if type(value) in (dict, collections.OrderedDict, set) and not value:
            self._empty_containers.append(value)
            self._empty_descriptions.append(description)
            return
        items: Any = ()
        if inspect.isroutine(value) or isinstance(value, type):
            self.names.add(getattr(value, "__name__", ""))
        if isinstance(value, nn.Module):
            self._add_module(description, value)
        elif isinstance(value, type):
            self._add_class(value)
        elif isinstance(value, types.FunctionType):
            self._add_globals(value)
            items = (value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value))
        elif isinstance(value, dict):
            self._variables.append(_create_variable(description, value))
            items = value.values()
        elif isinstance(value, list | set | collections.deque | bytearray | array.array):
            self._variables.append(_create_variable(description, value))
            items = value
        elif isinstance(value, tuple | frozenset):
            items = value
        elif isinstance(value, torch.Tensor):
            has_values = not (value.is_meta or isinstance(value, Placeholder))
            if value.layout == torch.strided and has_values and not value.is_quantized:
                add_variable(lambda: _read_tensor(value), functools.partial(_write_tensor, value))
        elif isinstance(value, np.ndarray):
            if value.flags.writeable and not (value.dtype.hasobject or is_mapped_file(value)):
                add_variable(lambda: (value.tobytes(),), functools.partial(_write_array, value))
        elif isinstance(value, _STREAM_TYPES):
            add_variable(lambda: tuple(describe_object(value, set()).values()), None)
        elif isinstance(value, types.CellType):
            self._add_attributes(lambda _: description, value, ["cell_contents"])
        elif isinstance(value, types.MethodType | staticmethod | classmethod):
            items = (value.__func__, getattr(value, "__self__", None))
        elif isinstance(value, functools.partial):
            items = (value.func, value.args, value.keywords)
        elif isinstance(value, property):
            items = (value.fget, value.fset)
        elif isinstance(value, threading.Thread):
            pass  # A forked process initialises it again.
        elif isinstance(value, types.SimpleNamespace) or is_user_class(type(value)):
            slot_names = [
                name
                for name in dir(type(value))
                if inspect.ismemberdescriptor(inspect.getattr_static(type(value), name, None))
            ]
            self._add_attributes(lambda _: description, value, slot_names)
            items = (getattr(value, "__dict__", None), type(value))
        self._pending += [(description, item) for item in items]

    def _add_class(self, kind: type) -> None:
        if not is_user_class(kind):
            return
        # A method may assign a class attribute that does not exist yet.
        codes = [item.__code__ for item in vars(kind).values() if type(item) is types.FunctionType]
        names = {*vars(kind), *(name for code in codes for name in list_names(code))}
        self._add_entries(
            lambda name: f"class attribute {name!r} of {kind.__name__}",
            vars(kind),
            names,
            functools.partial(_write_attribute, kind),
        )
        self._pending += [(kind.__name__, base) for base in kind.__bases__]

    def _add_globals(self, function: types.FunctionType) -> None:
        """Add the variables that `function` names, in its module and in those that it refers to."""
        names, namespaces = set(self._list_used_names(function.__code__)), [function.__globals__]
        for namespace in namespaces:
            if is_user_namespace(namespace):
                self.names |= names
                self._add_entries(lambda name: f"global variable {name!r}", namespace, names)
                namespaces += [
                    vars(value)
                    for value in map(namespace.get, names)
                    if type(value) is types.ModuleType
                    and not any(vars(value) is other for other in namespaces)
                ]

    def _add_mapping(self, describe: Callable[[Any], str], mapping: dict[Any, Any]) -> None:
        def describe_contents(contents: Sequence[Any]) -> str:
            changed = dict(_pair_contents(contents))
            return _describe_keys(describe, initial, changed)

        initial = dict(mapping)
        self._variables.append(_create_variable("", mapping)._replace(describe=describe_contents))
        self._pending += [
            (describe(key), value)
            for key, value in initial.items()
            if not isinstance(value, SCALAR_TYPES)
        ]

    def _add_entries(
        self,
        describe: Callable[[str], str],
        mapping: Any,
        names: Collection[str],
        write_entry: Callable[[str, Any], None] | None = None,
    ) -> None:
        write_entry = write_entry or functools.partial(_write_item, mapping)
        self._add_names(describe, names, lambda name: mapping.get(name, _ABSENT), write_entry)

    def _add_attributes(
        self, describe: Callable[[str], str], owner: object, names: Collection[str]
    ) -> None:
        def read_attribute(name: str) -> Any:
            try:
                return object.__getattribute__(owner, name)
            except (AttributeError, ValueError):  # an empty slot or cell
                return _ABSENT

        self._add_names(describe, names, read_attribute, functools.partial(_write_attribute, owner))

    def _add_names(
        self,
        describe: Callable[[str], str],
        names: Collection[str],
        read_entry: Callable[[str], Any],
        write_entry: Callable[[str, Any], None],
    ) -> None:
        def write(contents: Sequence[Any]) -> None:
            for name, value in zip(initial, contents, strict=True):
                if read_entry(name) is not value:
                    write_entry(name, value)

        def describe_contents(contents: Sequence[Any]) -> str:
            return _describe_keys(describe, initial, dict(zip(initial, contents, strict=True)))

        if initial := {name: read_entry(name) for name in sorted(names)}:
            self._variables.append(
                _Variable(lambda: tuple(map(read_entry, initial)), write, describe_contents)
            )
            self._pending += [(describe(name), value) for name, value in initial.items()]


def _create_variable(description: str, container: Any) -> _Variable:
    if isinstance(container, dict):
        read, write = lambda: (*container, *container.values()), _write_mapping
    else:
        read, write = lambda: tuple(container), _write_collection
    return _Variable(read, functools.partial(write, container), lambda _: description)


def inspect_pass_code(
    modules: Sequence[tuple[str, nn.Module]], tensors: Iterable[torch.Tensor]
) -> StateSnapshot:
    """Return a snapshot that omits what only the constructors of `modules` use."""
    constructors = {
        getattr(vars(kind).get("__init__"), "__code__", None)
        for _, module in modules
        for kind in type(module).__mro__
    }
    return StateSnapshot(
        modules, tensors, lambda code: [] if code in constructors else list_names(code)
    )


def describe_late_state(descriptions: list[str]) -> JobError:
    return JobError(
        f"model.factory: a result depends on {' or '.join(descriptions)}, which an earlier pass "
        "changed but is not in the state_dict, so it cannot follow the model between nodes; keep "
        "it in a persistent buffer, and draw random numbers from the global generators"
    )


def _is_same(first: Sequence[Any], second: Sequence[Any]) -> bool:
    return len(first) == len(second) and (
        all(map(operator.is_, first, second)) or all(map(_is_same_item, first, second))
    )


def _is_same_item(first: Any, second: Any) -> bool:
    if first is second:
        return True
    is_comparable = type(first) is type(second) and isinstance(first, SCALAR_TYPES)
    return is_comparable and bool(first == second)


def _describe_keys(describe: Callable[[Any], str], old: dict[Any, Any], new: dict[Any, Any]) -> str:
    keys = [
        key for key in old | new if not _is_same_item(old.get(key, _ABSENT), new.get(key, _ABSENT))
    ]
    return " or ".join(sorted(set(map(describe, keys or old))))


def _pair_contents(contents: Sequence[Any]) -> Iterator[tuple[Any, Any]]:
    return zip(contents[: len(contents) // 2], contents[len(contents) // 2 :], strict=True)


def _write_item(mapping: dict[str, Any], name: str, value: Any) -> None:
    if value is _ABSENT:
        del mapping[name]
    else:
        mapping[name] = value


def _write_attribute(owner: object, name: str, value: Any) -> None:
    if value is _ABSENT:
        delattr(owner, name)
    else:
        setattr(owner, name, value)


def _write_mapping(container: Any, contents: Sequence[Any]) -> None:
    # Another thread may use the mapping, so keep its keys if they are the same.
    if not _is_same(list(container), contents[: len(contents) // 2]):
        container.clear()
    for key, value in _pair_contents(contents):
        container[key] = value


def _write_collection(container: Any, contents: Sequence[Any]) -> None:
    while container:
        container.pop()
    (container.update if isinstance(container, set) else container.extend)(contents)


def _write_array(target: Any, contents: Sequence[Any]) -> None:
    target[...] = np.frombuffer(contents[0], target.dtype).reshape(target.shape)


def _read_tensor(tensor: torch.Tensor) -> tuple[Any, ...]:
    """Return the bytes, the type and the shape. `numpy` would make the tensor itself unresizable."""
    copy = tensor.detach().clone(memory_format=torch.contiguous_format)
    return copy.view(-1).view(torch.uint8).numpy().tobytes(), tensor.dtype, *tensor.shape


def _write_tensor(tensor: torch.Tensor, contents: Sequence[Any]) -> None:
    data, dtype, *shape = contents
    value = torch.empty(shape, dtype=dtype)
    value.view(-1).view(torch.uint8).numpy()[...] = np.frombuffer(data, np.uint8)
    if (value.shape, value.dtype) == (tensor.shape, tensor.dtype) and 0 not in tensor.stride():
        tensor.data.copy_(value)  # Its views see that too.
    else:
        tensor.data = value.clone()
