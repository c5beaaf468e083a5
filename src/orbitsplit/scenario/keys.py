"""Dotted keys: parsing, formatting and lookup in TOML tables."""

import contextlib
import difflib
import functools
import json
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

Key = tuple[str | int, ...]
"""Table keys and array indices from the top level down."""
_QUOTED_PART = re.compile(r'(.*?)\.("(?:[^"\\]|\\.)*")([.\[].*|)', re.DOTALL)


class SettingError(ValueError):
    """The setting at `key` is invalid. The loader adds the source that set it."""

    def __init__(self, key: Key, message: str) -> None:
        super().__init__(message)
        self.key = key


def create_value_error(key: Key, value: object, cause: str) -> SettingError:
    return SettingError(key, f"{format_key(key)} = {format_value(value)}: {cause}")


@functools.lru_cache(maxsize=4096)
def parse_key(text: str) -> Key:
    """Parse `fleet.regions[0].name` or `fleet.regions.0.name`. A part in double quotes is literal."""
    if match := _QUOTED_PART.fullmatch(text):
        head, name, tail = match.groups()
        with contextlib.suppress(ValueError):  # Otherwise it is reported as an unknown key.
            return (*parse_key(head), json.loads(name), *parse_key(f"_{tail}")[1:])
    parts = [part.strip() for part in re.sub(r"\[(\d+)\]", r".\1", text).split(".")]
    return tuple(int(part) if re.fullmatch(r"\d{1,9}", part) else part for part in parts)


def format_key(key: Key) -> str:
    parts = (f"[{part}]" if isinstance(part, int) else f".{_quote_name(part)}" for part in key)
    return "".join(parts).removeprefix(".")


def _quote_name(name: str) -> str:
    return name if parse_key(name) == (name,) else json.dumps(name, ensure_ascii=False)


def format_value(value: object, max_length: int = 200) -> str:
    """Return `value` on one line, in TOML notation, truncated to `max_length` characters."""
    if isinstance(value, dict):
        pairs = (f"{key} = {format_value(item, max_length)}" for key, item in value.items())
        text = f"{{ {', '.join(pairs)} }}"
    elif isinstance(value, list | tuple):
        text = f"[{', '.join(format_value(item, max_length) for item in value)}]"
    elif isinstance(value, str | bool):
        text = json.dumps(value, ensure_ascii=False)
    else:
        text = value.isoformat() if hasattr(value, "isoformat") else str(value)
    return text if len(text) <= max_length else text[:max_length] + "..."


def format_suggestion(name: str, candidates: Iterable[str]) -> str:
    """Return a clause that names the candidate closest to `name`, or else lists the candidates."""
    candidates = list(candidates)
    if matches := difflib.get_close_matches(name.lower(), candidates, 1):
        return f"did you mean {matches[0]}?"
    return f"expected one of {', '.join(candidates[:30])}"


def has_prefix(key: Key, prefix: Key) -> bool:
    return key[: len(prefix)] == prefix


def is_arguments_name(name: str | int) -> bool:
    return str(name).rpartition("_")[2] == "arguments"


def flatten_tables(value: object, key: Key = ()) -> Iterator[tuple[Key, Any]]:
    """Yield the key and value of everything in nested tables that is not itself a table.

    An empty table of a factory's arguments gives None, which removes those of earlier layers.
    The keys of a table among those arguments are the factory's own, so they are not parsed, and
    an empty one is a value.
    """
    if isinstance(value, Mapping):
        is_literal = any(map(is_arguments_name, key[:-1]))
        if not value and (is_literal or (key and is_arguments_name(key[-1]))):
            yield key, {} if is_literal else None
        for name, item in value.items():
            parts = (str(name),) if is_literal else parse_key(str(name))
            yield from flatten_tables(item, key + parts)
    else:
        yield key, value


def walk_values(value: object, key: Key = ()) -> Iterator[tuple[Key, Any]]:
    """Yield the key and value of every scalar in nested tables and arrays."""
    if isinstance(value, dict | list):
        for part, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from walk_values(item, (*key, part))
    else:
        yield key, value
