"""Reports the first write to a mapped file, which makes no system call.

The mode does not show that: the default of `numpy.memmap`, `r+`, is also common for an input.
"""

import functools
import mmap
import os
import sys
from collections.abc import Callable
from typing import Any

from orbitsplit.user_code.mirror import is_user_call

MAPPED_WRITE_EVENT = "orbitsplit.mapped_write"  # with the file's real path
_IN_PLACE_OPERATORS = (
    *("add", "sub", "mul", "matmul", "truediv", "floordiv", "mod", "pow"),
    *("and", "or", "xor", "lshift", "rshift"),
)
_ARRAY_METHODS = (
    *("__setitem__", "fill", "put", "sort", "partition"),
    *(f"__i{name}__" for name in _IN_PLACE_OPERATORS),
)
_MAPPING_METHODS = ("__setitem__", "write", "write_byte", "move", "resize", "flush")
_Mapping = mmap.mmap


class _MappingType(type):
    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, _Mapping)


class _ObservedMapping(_Mapping, metaclass=_MappingType):
    """It replaces `mmap.mmap`. Only the user's writable mappings of files have this class."""

    unreported_path = ""

    def __new__(cls, fileno: int, length: int, *values: Any, **keywords: Any) -> Any:
        is_observed = fileno >= 0 and _is_writable(*values, **keywords)
        if not (is_observed and is_user_call(sys._getframe(1))):
            return _Mapping.__new__(
                _Mapping if cls is _ObservedMapping else cls, fileno, length, *values, **keywords
            )
        mapping = super().__new__(cls, fileno, length, *values, **keywords)
        mapping.unreported_path = os.readlink(f"/proc/self/fd/{fileno}")
        return mapping


def observe_mapped_writes(array_class: type) -> None:
    """`array_class` is `numpy.memmap`. This process must not be a caller's."""
    for kind, names in ((_ObservedMapping, _MAPPING_METHODS), (array_class, _ARRAY_METHODS)):
        for name in names:
            setattr(kind, name, _wrap_method(getattr(kind, name)))
    vars(mmap)["mmap"] = _ObservedMapping


def _is_writable(
    flags: int = mmap.MAP_SHARED,
    prot: int = mmap.PROT_WRITE,
    access: int = mmap.ACCESS_DEFAULT,
    *values: object,
    **keywords: object,
) -> bool:
    """The parameters are those of `mmap.mmap`."""
    is_shared = bool(flags & mmap.MAP_SHARED and prot & mmap.PROT_WRITE)
    return is_shared and access in (mmap.ACCESS_DEFAULT, mmap.ACCESS_WRITE)


def _wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def write_mapping(owner: Any, *values: Any, **keywords: Any) -> Any:
        mapping = getattr(owner, "_mmap", owner)  # An array's views share it.
        if path := getattr(mapping, "unreported_path", ""):
            mapping.unreported_path = ""
            sys.audit(MAPPED_WRITE_EVENT, path)
        return method(owner, *values, **keywords)

    return write_mapping
