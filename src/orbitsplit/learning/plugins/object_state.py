"""Proves cheaply that a plug-in's object and its modules are still as their construction left them.

Only what each construction creates anew is watched. That is whatever differs by identity between
two new objects, so no library's classes, modules or caches are ever walked.
"""

import abc
import functools
import gc
import io
import itertools
import operator
import pickle
import sys
import threading
import types
import zlib
from typing import Any

from orbitsplit.user_code.module_copies import ModuleCopies

MAX_OBJECT_COUNT = 20_000  # With more, a check would cost as much as the repeated calls.
_IMMUTABLE_TYPE_FLAG = 1 << 8  # Py_TPFLAGS_IMMUTABLETYPE
_SCALAR_TYPES = {bool, int, float, complex, str, bytes, range}
_IGNORED_TYPES = (
    *(ModuleCopies, types.CodeType, types.GenericAlias, types.UnionType),
    *(type(threading.Lock()), type(threading.RLock())),
    *(types.GetSetDescriptorType, types.MemberDescriptorType, type(vars(abc.ABC)["_abc_impl"])),
)
# All their state is references to other objects, like that of an ordinary class's instance.
_CONTAINER_TYPES = (
    *(dict, list, tuple, set, frozenset, type, property, staticmethod, classmethod),
    *(types.ModuleType, types.FunctionType, types.MethodType, types.CellType, functools.partial),
)


class ObjectState:
    def __init__(
        self, plugin: Any, copies: ModuleCopies, twin: Any, twin_copies: ModuleCopies
    ) -> None:
        """Record `plugin`. `twin` is another object of its factory, and neither has been called."""
        self._copies = copies
        for module in (*copies.modules.values(), *twin_copies.modules.values()):
            vars(module).setdefault("__warningregistry__", {})  # as a first warning would
        ignored_ids = {
            id(vars(module).get(name))
            for module in copies.modules.values()
            for name in ("__warningregistry__", "__builtins__", "__spec__", "__loader__")
        }
        pairs = [(plugin, twin), (copies.modules, twin_copies.modules)]
        self._objects = _list_own_objects(pairs, ignored_ids)
        self._opaque_objects = [
            value for value in self._objects if not _has_only_references(type(value))
        ]
        self._checksums = self._compute_checksums()
        self._collections = [value for value in self._objects if type(value) in (dict, list, set)]
        self._references = self._list_references()
        self._lengths = list(map(len, self._collections))

    def is_unchanged(self) -> bool:
        """Return False also if the state is too large, or has a value that cannot be serialised."""
        if self._checksums is None or len(self._objects) >= MAX_OBJECT_COUNT:
            return False
        references = self._list_references()
        return (
            len(references) == len(self._references)
            and all(map(operator.is_, references, self._references))
            and list(map(len, self._collections)) == self._lengths
            and self._compute_checksums() == self._checksums
        )

    def _list_references(self) -> list[Any]:
        """The garbage collector omits a dictionary's keys if they are strings."""
        return [*gc.get_referents(*self._objects), *itertools.chain(*self._collections)]

    def _compute_checksums(self) -> list[object] | None:
        if not self._opaque_objects:
            return []
        try:
            with self._copies.activate():
                return list(map(_compute_checksum, self._opaque_objects))
        except Exception:
            return None


def _list_own_objects(pairs: list[tuple[Any, Any]], visited_ids: set[int]) -> list[Any]:
    """Return the mutable objects that the first of each of `pairs` reaches, and its second does not."""
    objects: list[Any] = []
    while pairs and len(objects) < MAX_OBJECT_COUNT:
        value, twin = pair = pairs.pop()
        is_constant = type(value) in _SCALAR_TYPES or issubclass(type(value), _IGNORED_TYPES)
        if value is twin or value is None or is_constant or id(value) in visited_ids:
            continue
        if issubclass(type(value), io.IOBase) and value.closed:  # as after `with open(...) as file`
            continue
        visited_ids.add(id(value))
        objects.append(value)
        for item in pair:  # Python creates this dictionary at its first use, which is no change.
            if type(item).__dictoffset__ and not isinstance(item, type):
                object.__getattribute__(item, "__dict__")
        pairs += itertools.zip_longest(gc.get_referents(value), gc.get_referents(twin))
    return objects


def _compute_checksum(value: Any) -> object:
    if (torch := sys.modules.get("torch")) and isinstance(value, torch.Tensor):
        array = value.detach().numpy()  # A tensor's pickle is slow, and omits its gradient.
        return zlib.crc32(array.tobytes()), array.shape, value.requires_grad, value.grad is None
    return zlib.crc32(pickle.dumps(value, pickle.HIGHEST_PROTOCOL))


def _has_only_references(kind: Any) -> bool:
    """A native class is immutable, or has its own `__new__`."""
    is_mutable = not any(base.__flags__ & _IMMUTABLE_TYPE_FLAG for base in kind.__mro__[:-1])
    return issubclass(kind, _CONTAINER_TYPES) or (is_mutable and kind.__new__ is object.__new__)
