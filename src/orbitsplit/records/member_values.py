"""The values that differ between the members of a cohort, whose jobs share one execution.

A `MemberValues` stands wherever one job has a digest, a version, a payload or a loss. It has only
the operations whose result is each member's own, or on which all members must agree. Any other use
raises TypeError, so no code can act on one member's value for all. See journal/cohorts.md.

In a cohort, every digest is a `MemberValues`, even if its members are equal. All of those have one
hash, so a lookup compares its key with each, and finds a match that holds for only some members.
"""

import functools
import operator
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar, cast

import msgspec

from orbitsplit.errors import CohortSplitError

# The types of a message's fields that can hold a `MemberValues`. msgspec decodes one only as `Any`.
if TYPE_CHECKING:
    MemberBytes = bytes
    MemberFloat = float
else:
    MemberBytes = MemberFloat = Any

_EXTENSION_CODE = 1
_SCALAR_TYPES = frozenset((type(None), bool, int, str))
_Value = TypeVar("_Value")


class MemberGroup:
    """One object for each member of a cohort. `select_member` replaces the group by one of them."""

    __slots__ = ("members",)

    def __init__(self, members: Iterable[Any]) -> None:
        self.members = tuple(members)


class MemberValues(MemberGroup):
    __slots__ = ()
    __iter__ = None  # `__getitem__` would otherwise make it iterable.

    def __len__(self) -> int:
        return require_agreement(list(map(len, self.members)), "a value's length")

    def __bool__(self) -> bool:
        return require_agreement(list(map(bool, self.members)), "whether a value is empty")

    def __hash__(self) -> int:
        return 0

    def __eq__(self, other: object) -> bool:
        if type(other) is MemberValues:
            results: list[bool] = list(map(operator.eq, self.members, other.members))
        else:
            results = [member == other for member in self.members]
        return require_agreement(results, "whether two values are equal")

    def __getitem__(self, selection: slice) -> "MemberValues":
        return MemberValues([member[selection] for member in self.members])

    def __add__(self, other: object) -> Any:
        return map_members(operator.add, self, other)

    def __radd__(self, other: object) -> Any:
        return map_members(operator.add, other, self)

    def __repr__(self) -> str:
        return f"<the values of {len(self.members)} members>"

    def __str__(self) -> NoReturn:
        raise TypeError("the values of a cohort's members have no common text")


def require_agreement(results: Sequence[_Value], subject: str) -> _Value:
    """Return the members' common result. Raise CohortSplitError if they have none."""
    if results.count(first := results[0]) < len(results):
        raise CohortSplitError(
            f"the members differ in {subject}: {results!r:.200}", list(map(results.index, results))
        )
    return first


def list_members(value: _Value) -> Sequence[_Value]:
    """Return the members of a `MemberGroup`, or else the one value of a job alone."""
    return value.members if isinstance(value, MemberGroup) else (value,)


def group_members(members: Sequence[_Value]) -> _Value:
    """Invert `list_members`. Unlike `stack_members`, it treats each value as a whole."""
    return cast(_Value, MemberValues(members)) if len(members) > 1 else members[0]


def select_member(value: _Value, index: int) -> _Value:
    """Return `value` as member `index` has it, also inside its structs and collections."""
    item: Any = value
    if (kind := type(item)) in _SCALAR_TYPES:
        return value
    if isinstance(item, MemberGroup):
        return cast(_Value, item.members[index])
    if (fields := _list_fields(item)) is None:
        return value
    selected = [select_member(field, index) for field in fields]
    is_common = all(map(operator.is_, fields, selected))
    return value if is_common else cast(_Value, _build_value(kind, selected))


def stack_members(members: Sequence[_Value]) -> _Value:
    """Invert `select_member`. Raise CohortSplitError unless the members have one structure."""
    if len(members) == 1:
        return members[0]
    first: Any = members[0]
    kinds = [bytes if type(member) is memoryview else type(member) for member in members]
    kind: Any = require_agreement(kinds, "a value's type")
    if kind in _SCALAR_TYPES or kind is float:
        is_common = len(set(map(repr, members) if kind is float else members)) == 1
    elif (fields := _list_fields(first)) is None:
        is_common = type(first) is bytes and not any(members)
    else:
        rows = [fields, *(_list_fields(member) or () for member in members[1:])]
        require_agreement(list(map(len, rows)), "a collection's length")
        return cast(_Value, _build_value(kind, list(map(stack_members, zip(*rows, strict=True)))))
    return cast(_Value, first if is_common else MemberValues(members))


def map_members(function: Callable[..., _Value], *arguments: Any) -> _Value:
    """Return `function` of each member's `arguments`, stacked.

    It is one plain call unless an argument, or an item of one that is a list, is a `MemberGroup`.
    """
    for argument in arguments:
        for item in argument if type(argument) is list else (argument,):
            if isinstance(item, MemberGroup):
                indices = range(len(item.members))
                return stack_members(
                    [function(*select_member(arguments, index)) for index in indices]
                )
    return function(*arguments)


def _list_fields(value: Any) -> Sequence[Any] | None:
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.astuple(value)
    if type(value) is dict:
        return [*value, *value.values()]
    return value if isinstance(value, list | tuple) else None


def _build_value(kind: Any, fields: list[Any]) -> Any:
    if kind is dict:
        return dict(zip(fields[: len(fields) // 2], fields[len(fields) // 2 :], strict=True))
    return kind(fields) if kind is list or kind is tuple else kind(*fields)


class _MemberValuesFoundError(Exception):
    """Its argument is the number of members."""


def _require_member_values(value: object) -> MemberValues:
    if type(value) is not MemberValues:
        raise TypeError(f"Encoding objects of type {type(value).__name__} is unsupported")
    return value


def _report_member_values(value: object) -> NoReturn:
    raise _MemberValuesFoundError(len(_require_member_values(value).members))


_encode_common = msgspec.msgpack.Encoder(enc_hook=_report_member_values).encode


@functools.cache
def get_member_encoder(index: int) -> Callable[[object], bytes]:
    """Return a function that encodes a value as member `index` has it, in MessagePack."""
    return msgspec.msgpack.Encoder(
        enc_hook=lambda value: _require_member_values(value).members[index]
    ).encode


def encode_members(value: object) -> bytes:
    """Return each member's own MessagePack of `value`, or the common one."""
    try:
        return _encode_common(value)
    except _MemberValuesFoundError as error:
        return group_members([get_member_encoder(index)(value) for index in range(error.args[0])])


def create_frame_encoder() -> msgspec.msgpack.Encoder:
    """Return an encoder whose result carries every member's values to another process."""

    def pack_members(value: object) -> msgspec.msgpack.Ext:
        members = _require_member_values(value).members
        return msgspec.msgpack.Ext(_EXTENSION_CODE, msgspec.msgpack.encode(members))

    return msgspec.msgpack.Encoder(enc_hook=pack_members)


def create_frame_decoder(frame_type: Any) -> Callable[[bytes | memoryview], Any]:
    """Return the function that inverts `create_frame_encoder`."""

    def unpack_members(code: int, data: memoryview) -> MemberValues:
        return MemberValues(msgspec.msgpack.decode(data))

    return msgspec.msgpack.Decoder(frame_type, ext_hook=unpack_members).decode
