"""Overrides from `--set KEY=VALUE` or from Python."""

import re
import tomllib
from collections.abc import Mapping, Sequence
from typing import Any

from orbitsplit.errors import InputError

Overrides = Mapping[str, object] | Sequence[str]
"""Values by dotted key, or `KEY=VALUE` strings. Paths are relative to the working directory."""

OVERRIDE_SOURCE = "--set"
_BARE_POINT_NUMBER = re.compile(r"[+-]?(\.\d+|\d+\.)([eE][+-]?\d+)?")


def parse_overrides(overrides: Overrides) -> list[dict[str, Any]]:
    """Return one table of a dotted key and its value per override, in order."""
    if isinstance(overrides, Mapping):
        return [{key: value} for key, value in overrides.items()]
    texts = [overrides] if isinstance(overrides, str) else overrides
    return [_parse_override(text) for text in texts]


def _parse_override(text: str) -> dict[str, Any]:
    key, separator, value = (part.strip() for part in text.partition("="))
    if not key or not separator:
        raise InputError(f"{OVERRIDE_SOURCE} {text!r}: expected KEY=VALUE, such as seed=2")
    try:
        (parsed_value,) = tomllib.loads(f"value = {value}").values()
    except (ValueError, RecursionError):
        if value.startswith(("[", "{", '"', "'")):
            raise InputError(
                f"{OVERRIDE_SOURCE}: {key} = {value[:200]}: invalid TOML value; strings inside "
                "arrays and tables need quotes, which the shell must not remove"
            ) from None
        return {key: _parse_bare_word(value)}
    return {key: parsed_value}


def _parse_bare_word(word: str) -> str | bool | float:
    """Accept Python's spelling of the booleans and numbers that TOML rejects."""
    if word in ("True", "False"):
        return word == "True"
    return float(word) if _BARE_POINT_NUMBER.fullmatch(word) else word
