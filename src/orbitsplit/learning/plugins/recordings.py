"""A session's calls, which a witness replays for the rounds that other processes have computed."""

import contextlib
import contextvars
import copy
import dataclasses
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

_Call = tuple[str, Sequence[object], Mapping[str, object]]
_earlier_round_count = contextvars.ContextVar("earlier_round_count", default=0)


class Recording:
    """Of the calls that differ only in their tensors' values, it keeps the first one's arguments."""

    def __init__(self) -> None:
        self._calls: list[_Call] = []
        self._distinct_calls: dict[str, _Call] = {}
        self._contexts: dict[int, object] = {}  # kept, so that the next replay's have other ids

    def add_call(self, name: str, values: Sequence[object], keywords: Mapping[str, object]) -> None:
        key = repr([name, *map(_describe_argument, values)])
        self._calls.append(self._distinct_calls.setdefault(key, (name, values, keywords)))

    def replay_calls(self, plugin: Any) -> None:
        """The calls get a new context, as those of another round would."""
        contexts: dict[int, object] = {}
        for name, values, keywords in self._calls:
            for value in filter(dataclasses.is_dataclass, values):
                if id(value) not in contexts:
                    contexts[id(value)] = copy.deepcopy(value)
            arguments = [contexts.get(id(value)) or copy_argument(value) for value in values]
            getattr(plugin, name)(*arguments, **keywords)
        self._contexts = contexts


@contextlib.contextmanager
def declare_earlier_rounds(round_count: int) -> Iterator[None]:
    """Enclose the creation of the objects of a round, which at least `round_count` others precede."""
    token = _earlier_round_count.set(round_count)
    try:
        yield
    finally:
        _earlier_round_count.reset(token)


def get_earlier_round_count() -> int:
    return _earlier_round_count.get()


def copy_argument(value: Any) -> object:
    if type(value) is np.ndarray:
        return value.copy("K")
    if type(value) is tuple:
        return tuple(map(copy_argument, value))
    return value.clone() if hasattr(value, "clone") else copy.deepcopy(value)


def _describe_argument(value: object) -> object:
    if isinstance(value, tuple):
        return tuple(getattr(item, "shape", item) for item in value)
    return value if isinstance(value, str) else getattr(value, "shape", None)
