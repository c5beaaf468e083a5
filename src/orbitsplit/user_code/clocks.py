"""A second clock for the repetition of a call of the user's code.

Two calls in a row read almost the same time, so they agree although a deadline or a time budget has
changed their result. A `PausedClock` runs only during the repetitions, so it reaches those later.
"""

import contextlib
import datetime
import functools
import re
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from types import ModuleType
from typing import Any

_COUNTER_NAMES = [
    name + suffix
    for name in ("time", "monotonic", "perf_counter", "process_time")
    for suffix in ("", "_ns")
]
CLOCK_NAMES = frozenset(
    (*_COUNTER_NAMES, "localtime", "gmtime", "strftime", "now", "utcnow", "today")
)
_CLOCK_READ = re.compile(rf"\b({'|'.join(CLOCK_NAMES)})\s*\(|\bfrom\s+time\s+import\b".encode())


class _ThreadState(threading.local):
    offsets: dict[str, float] | None = None  # by the counter's name, while a `PausedClock` runs


_thread = _ThreadState()


class PausedClock:
    """It starts at the time of its construction."""

    def __init__(self) -> None:
        self._readings = _read_counters()

    @contextlib.contextmanager
    def replace_clock(self, namespaces: Iterable[dict[str, Any]] = ()) -> Iterator[None]:
        """Give this clock to the global variables of `namespaces`, and to the user's imports."""
        replaced = [
            (namespace, name, value)
            for namespace in namespaces
            for name, value in namespace.items()
            if id(value) in _SUBSTITUTES
        ]
        for namespace, name, value in replaced:
            namespace[name] = _SUBSTITUTES[id(value)]
        _thread.offsets = {
            name: getattr(time, name)() - reading for name, reading in self._readings.items()
        }
        try:
            yield
        finally:
            self._readings, _thread.offsets = _read_counters(), None
            for namespace, name, value in replaced:
                if namespace.get(name) is _SUBSTITUTES[id(value)]:
                    namespace[name] = value


def reads_clock(source_codes: Iterable[bytes]) -> bool:
    return any(map(_CLOCK_READ.search, source_codes))


def substitute_module(module: ModuleType) -> ModuleType:
    """Return what an import of `module` gives the user's code now."""
    substitute: ModuleType = _SUBSTITUTES.get(id(module), module) if _thread.offsets else module
    return substitute


def _read_counter(name: str) -> Any:
    return getattr(time, name)() - (_thread.offsets[name] if _thread.offsets else 0)


def _read_counters() -> dict[str, float]:
    return {name: _read_counter(name) for name in _COUNTER_NAMES}


def _convert_time(
    convert: Callable[[float], time.struct_time], seconds: float | None = None
) -> Any:
    return convert(_read_counter("time") if seconds is None else seconds)


def _format_time(template: str, fields: time.struct_time | None = None) -> str:
    return time.strftime(template, fields or _convert_time(time.localtime))


class _SubstituteType(type):
    """Its classes only replace constructors: they create and accept their base's objects."""

    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, cls.__mro__[1])

    def __call__(cls, *values: Any, **keywords: Any) -> Any:
        return cls.__mro__[1](*values, **keywords)


class _Date(datetime.date, metaclass=_SubstituteType):
    @classmethod
    def today(cls) -> Any:
        return datetime.date.fromtimestamp(_read_counter("time"))


class _DateTime(datetime.datetime, metaclass=_SubstituteType):
    @classmethod
    def now(cls, tz: datetime.tzinfo | None = None) -> Any:
        return datetime.datetime.fromtimestamp(_read_counter("time"), tz)

    @classmethod
    def today(cls) -> Any:
        return cls.now()

    @classmethod
    def utcnow(cls) -> Any:
        return cls.now(datetime.UTC).replace(tzinfo=None)


def _create_substitutes(module: ModuleType, attributes: dict[str, Any]) -> dict[int, Any]:
    """Return those of `module` and of its `attributes`, by the `id` of the original."""
    substitute = ModuleType(module.__name__)
    vars(substitute).update(vars(module) | attributes)
    return {id(module): substitute} | {
        id(getattr(module, name)): value for name, value in attributes.items()
    }


_SUBSTITUTES = _create_substitutes(datetime, {"date": _Date, "datetime": _DateTime})
_SUBSTITUTES |= _create_substitutes(
    time,
    {name: functools.partial(_read_counter, name) for name in _COUNTER_NAMES}
    | {
        "localtime": functools.partial(_convert_time, time.localtime),
        "gmtime": functools.partial(_convert_time, time.gmtime),
        "strftime": _format_time,
    },
)
