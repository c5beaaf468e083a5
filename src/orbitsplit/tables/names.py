"""Compares users' names for columns, regions, species and nodes, whatever their case or spacing."""

import re
from collections.abc import Iterable
from unicodedata import normalize

_SEPARATORS = re.compile(r"[\s_\-\xad\u200b-\u2015\u2060\ufeff]+")
_SEPARATOR_OUTSIDE_NUMBER = re.compile(r"(?<!\d) | (?!\d)")
_IGNORED_COLUMN_PREFIXES = ("note", "comment")


def normalize_name(name: str) -> str:
    """Return one key for "North Ridge", "north_ridge" and "NorthRidge". "1-12" is not "11-2"."""
    words = _SEPARATORS.sub(" ", normalize("NFKC", name).casefold().rstrip(". "))
    return _SEPARATOR_OUTSIDE_NUMBER.sub("", words) or name


def normalize_column(name: str) -> str:
    """Return one key for "time_s", "Time (s)" and "timeS"."""
    return re.sub(r"[\W_]+", "", normalize("NFKC", name).casefold())


def unify_spellings(names: Iterable[str]) -> list[str]:
    """Replace each name by the first one with the same key, with single spaces."""
    names = list(names)
    first_by_key: dict[str, str] = {}
    spellings = {
        name: first_by_key.setdefault(
            normalize_name(name), " ".join(normalize("NFC", name).split())
        )
        for name in dict.fromkeys(names)
    }
    return [spellings[name] for name in names]


def parse_node_name(label: str, tier: str) -> int | None:
    """Return 3 for "3", "3.0", and for tier "relay" also for "relay-3" and "Relay 3"."""
    match = re.fullmatch(
        rf"(?:{tier}[\s_\-\u2010-\u2015]*)?([0-9]{{1,20}})(?:\.0)?", label, re.IGNORECASE
    )
    return int(match[1]) if match else None


def is_ignored_column(name: str) -> bool:
    return normalize_column(name).startswith(_IGNORED_COLUMN_PREFIXES)
