"""Converts the object graph of a node, a sensor group or the main loop to MessagePack values.

Unlike pickle, decoding imports nothing and runs no code of a class except a value type's
constructor. Objects that are shared stay shared. The world's objects are stored by name, so the
decoder's own take their place. A set's iteration order is not kept, so no result may depend on it.

A cohort's graph is encoded once, with an index in place of each `MemberValues`. Each member stores
that with its own values, so it can be restored alone, or with any members that have the same graph.
"""

import dataclasses
import functools
import random
import struct
import sys
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from types import FunctionType, MethodType
from typing import Any, Protocol

import msgspec
import numpy as np

from orbitsplit.attributes import list_attribute_names
from orbitsplit.protocol.messages import Packet
from orbitsplit.records.member_values import MemberValues
from orbitsplit.simulation.control import DetachedBody, decode_detached_body
from orbitsplit.simulation.world import World

# Any class of these packages is state. Of other packages, only the value types are.
STATE_PACKAGES = ("orbitsplit.protocol.", "orbitsplit.simulation.")
MIN_BLOB_BYTE_COUNT = 4096
(
    _REPEAT, _REFERENCE, _TUPLE, _LIST, _DICT, _SET, _FROZENSET, _DEQUE, _BLOB, _BYTEARRAY,
    _ARRAY, _GENERATOR, _METHOD, _VALUE, _INSTANCE, _BODY, _NUMPY_SCALAR, _MEMBER,
) = range(18)  # fmt: skip
_SCALAR_TYPES = frozenset((type(None), bool, int, float, str))
_COLLECTION_TAGS: dict[type, int] = {list: _LIST, set: _SET, deque: _DEQUE}


class EncodedState(msgspec.Struct, array_like=True):
    classes: list[tuple[str, str, tuple[str, ...]]]  # module, name and attributes
    root: Any  # a scalar, or a list that starts with a tag


class BlobWriter(Protocol):
    def write_blob(self, data: bytes) -> bytes:
        """Store `data`, and return its digest."""

    def require_body(self, key: DetachedBody) -> None:
        """Note that a packet's body is in another process, which must save it."""


class BlobReader(Protocol):
    def read_blob(self, digest: bytes) -> bytes: ...

    def read_body(self, key: DetachedBody) -> object: ...


def list_world_references(world: World, has_merger: bool = True) -> dict[str, object]:
    """Return, by name, the objects that every process derives from the scenario.

    Only an aggregator holds the merger, which a copy of the learner would first have to build.
    """
    references = {field.name: getattr(world, field.name) for field in dataclasses.fields(world)}
    references |= {"world": world} | ({"merger": world.learner.merger} if has_merger else {})
    return {name: value for name, value in references.items() if not isinstance(value, tuple)}


def encode_state(
    root: object,
    references: Mapping[str, object],
    blobs: BlobWriter,
    member_values: list[MemberValues] | None = None,
) -> EncodedState:
    """Raise TypeError for an object that is neither state nor one of `references`.

    A cohort's `member_values` gets those that the result omits.
    """
    encoder = _Encoder(references, blobs, member_values)
    encoded = encoder.encode_value(root)
    classes = [(kind.__module__, kind.__name__, names) for kind, names in encoder.class_indices]
    return EncodedState(classes, encoded)


def decode_state(
    state: EncodedState,
    references: Mapping[str, object],
    blobs: BlobReader,
    member_values: Sequence[object] = (),
) -> Any:
    return _Decoder(state, references, blobs, member_values).decode_value(state.root)


@functools.cache
def _list_value_fields(kind: type) -> tuple[str, ...] | None:
    """Return the constructor's parameters if `kind` is a value type."""
    if issubclass(kind, msgspec.Struct):
        return kind.__struct_fields__
    if issubclass(kind, tuple):
        return getattr(kind, "_fields", None)
    if dataclasses.is_dataclass(kind) and kind.__dataclass_params__.frozen:  # type: ignore[attr-defined]
        return tuple(field.name for field in dataclasses.fields(kind))
    return None


def _require_state_class(kind: object) -> type:
    if isinstance(kind, type) and (
        kind.__module__.startswith(STATE_PACKAGES)
        or (kind.__module__.startswith("orbitsplit.") and _list_value_fields(kind) is not None)
    ):
        return kind
    raise TypeError(f"a checkpoint cannot hold {kind!r}")


@functools.cache
def _list_state_fields(kind: type) -> tuple[str, ...] | None:
    return _list_value_fields(_require_state_class(kind))


class _Encoder:
    def __init__(
        self,
        references: Mapping[str, object],
        blobs: BlobWriter,
        member_values: list[MemberValues] | None,
    ) -> None:
        self._member_values = member_values
        self._reference_names = {id(value): name for name, value in references.items()}
        self._blobs = blobs
        self._indices: dict[int, int] = {}  # by identity, in the order of first visits
        self._arrays: list[np.ndarray] = []
        self.class_indices: dict[tuple[type, tuple[str, ...]], int] = {}

    def encode_value(self, value: Any) -> Any:
        kind = type(value)
        if kind in _SCALAR_TYPES:
            return value
        if kind is bytes or kind is memoryview:  # the latter is a shared value
            is_small = len(value) < MIN_BLOB_BYTE_COUNT
            return bytes(value) if is_small else [_BLOB, self._blobs.write_blob(value)]
        if kind is tuple or kind is frozenset:
            return [_TUPLE if kind is tuple else _FROZENSET, *self._encode_items(value)]
        if kind is MethodType:
            return [_METHOD, self.encode_value(value.__self__), value.__name__]
        if kind is DetachedBody:
            self._blobs.require_body(value)
            return [_BODY, *msgspec.structs.astuple(value)]
        if isinstance(value, np.generic):
            return [_NUMPY_SCALAR, value.dtype.str, value.tobytes()]
        if (name := self._reference_names.get(id(value))) is not None:
            return [_REFERENCE, name]
        if (index := self._indices.get(id(value))) is not None:
            return [_REPEAT, index]
        self._indices[id(value)] = len(self._indices)
        if kind is Packet and type(value.body) is bytes:
            value = msgspec.structs.replace(value, body=decode_detached_body(value.body))
        return self._encode_object(value, kind)

    def _encode_items(self, items: Any) -> list[Any]:
        encode_value = self.encode_value
        return [item if type(item) in _SCALAR_TYPES else encode_value(item) for item in items]

    def _encode_object(self, value: Any, kind: type) -> list[Any]:
        if kind is dict:
            return [_DICT, self._encode_items(value), self._encode_items(value.values())]
        if kind is MemberValues and self._member_values is not None:
            self._member_values.append(value)
            return [_MEMBER, len(self._member_values) - 1]
        if kind in _COLLECTION_TAGS:
            return [_COLLECTION_TAGS[kind], getattr(value, "maxlen", 0), *self._encode_items(value)]
        if kind is bytearray:
            return [_BYTEARRAY, self.encode_value(bytes(value))]
        if kind is np.ndarray:
            if any(np.may_share_memory(value, other) for other in self._arrays):
                raise TypeError("a checkpoint cannot hold two views of one array")
            self._arrays.append(value)
            return [_ARRAY, value.dtype.str, value.shape, self.encode_value(value.tobytes())]
        if kind is random.Random:
            version, words, next_gauss = value.getstate()
            return [_GENERATOR, version, struct.pack(f"<{len(words)}I", *words), next_gauss]
        tag, names = _VALUE, _list_state_fields(kind)
        if names is None:
            tag, names = _INSTANCE, list_attribute_names(value)
        index = self.class_indices.setdefault((kind, names), len(self.class_indices))
        return [tag, index, *self._encode_items([getattr(value, name) for name in names])]


class _Decoder:
    def __init__(
        self,
        state: EncodedState,
        references: Mapping[str, object],
        blobs: BlobReader,
        member_values: Sequence[object],
    ) -> None:
        self._classes = [
            (_require_state_class(getattr(sys.modules.get(module), name, name)), names)
            for module, name, names in state.classes
        ]
        self._objects: list[Any] = []
        self._decoders: dict[int, Callable[..., Any]] = {
            _REPEAT: self._objects.__getitem__,
            _REFERENCE: references.__getitem__,
            _TUPLE: lambda *items: tuple(self._decode_items(items)),
            _FROZENSET: lambda *items: frozenset(self._decode_items(items)),
            _BLOB: blobs.read_blob,
            _BODY: lambda *key: blobs.read_body(DetachedBody(*key)),
            _NUMPY_SCALAR: lambda dtype, data: np.frombuffer(data, dtype)[0],
            _MEMBER: lambda index: self._add_object(member_values[index]),
            _METHOD: self._decode_method,
            _LIST: lambda _, *items: self._fill_collection([], list.extend, items),
            _SET: lambda _, *items: self._fill_collection(set(), set.update, items),
            _DEQUE: lambda limit, *items: self._fill_collection(
                deque(maxlen=limit), deque.extend, items
            ),
            _DICT: self._decode_dict,
            _BYTEARRAY: lambda data: self._add_object(bytearray(self.decode_value(data))),
            _ARRAY: self._decode_array,
            _GENERATOR: self._decode_generator,
            _VALUE: self._decode_value_type,
            _INSTANCE: self._decode_instance,
        }

    def decode_value(self, value: Any) -> Any:
        return self._decoders[value[0]](*value[1:]) if type(value) is list else value

    def _decode_items(self, items: Any) -> list[Any]:
        return [self.decode_value(item) for item in items]

    def _add_object(self, value: Any) -> Any:
        self._objects.append(value)
        return value

    def _fill_collection(self, empty: Any, extend: Callable[[Any, Any], None], items: Any) -> Any:
        extend(self._add_object(empty), self._decode_items(items))
        return empty

    def _decode_dict(self, keys: list[Any], values: list[Any]) -> Any:
        result = self._add_object({})
        result.update(zip(self._decode_items(keys), self._decode_items(values), strict=True))
        return result

    def _decode_array(self, dtype: str, shape: list[int], data: Any) -> Any:
        return self._add_object(np.frombuffer(self.decode_value(data), dtype).reshape(shape).copy())

    def _decode_generator(self, version: int, words: bytes, next_gauss: float | None) -> Any:
        generator = random.Random(0)
        generator.setstate((version, struct.unpack(f"<{len(words) // 4}I", words), next_gauss))
        return self._add_object(generator)

    def _decode_method(self, owner: Any, name: str) -> MethodType:
        instance = self.decode_value(owner)
        function = getattr(_require_state_class(type(instance)), name, None)
        if not isinstance(function, FunctionType):
            raise TypeError(f"{type(instance).__name__} has no method {name}")
        return MethodType(function, instance)

    def _decode_value_type(self, class_index: int, *items: Any) -> Any:
        kind, names = self._classes[class_index]
        if names != _list_value_fields(kind):
            raise TypeError(f"{kind.__name__} is not a value type with the fields {names}")
        index = len(self._objects)
        self._objects.append(None)
        self._objects[index] = kind(**dict(zip(names, self._decode_items(items), strict=True)))
        return self._objects[index]

    def _decode_instance(self, class_index: int, *items: Any) -> Any:
        kind, names = self._classes[class_index]
        instance = self._add_object(object.__new__(kind))
        for name, value in zip(names, self._decode_items(items), strict=True):
            setattr(instance, name, value)
        return instance
