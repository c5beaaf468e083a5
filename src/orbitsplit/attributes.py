"""Access to an instance's attributes that leaves its `__dict__` alone.

Once an instance's `__dict__` has been read, Python 3.11 takes five times as long for each later
access to its attributes (journal/node-cost.md). `vars`, `pickle` and `copy` all read it.
"""

import functools
from collections import ChainMap
from types import FunctionType, MemberDescriptorType
from typing import Any


class InlineAttributes:
    """The base of a class whose unpickled or copied instances are used in most slots."""

    def __setstate__(self, state: dict[str, Any]) -> None:
        for name, value in state.items():
            object.__setattr__(self, name, value)


def list_attribute_names(instance: object) -> tuple[str, ...]:
    """Return the data attributes of `instance`. A method of its class must name each of them."""
    kind: type = type(instance)
    return tuple(name for name in _list_possible_names(kind) if hasattr(instance, name))


@functools.cache
def _list_possible_names(kind: type) -> list[str]:
    members = [vars(base) for base in kind.__mro__]
    names = {
        name
        for namespace in members
        for member in namespace.values()
        if isinstance(member, FunctionType)
        for name in member.__code__.co_names
    }
    descriptors = {
        name
        for name, member in ChainMap(*map(dict, members)).items()
        if hasattr(member, "__get__") and not isinstance(member, MemberDescriptorType)
    }
    return sorted(names - descriptors)
