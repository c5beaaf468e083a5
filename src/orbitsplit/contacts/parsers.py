"""Parsers of HDTN's JSON, and of the text formats of pyCGR and A-SABR."""

import functools
import logging
import math
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from orbitsplit.errors import InputError
from orbitsplit.orbits.text_files import decode_json
from orbitsplit.tables.names import normalize_column
from orbitsplit.tables.unknown_columns import find_intended_column, report_unused_columns

HDTN_UNLIMITED_KBIT_S = 1e6
BYTES_PER_KBIT = 125

_HDTN_KEYS = ("source", "dest", "startTime", "endTime", "rateBitsPerSec", "rate", "owlt")
_logger = logging.getLogger(__name__)


class Entry(NamedTuple):
    position: int  # A line number, or an index in HDTN's array.
    source: int
    destination: int
    start_s: float
    end_s: float
    kbit_s: float
    delay_s: float


def parse_hdtn(path: Path, text: str) -> list[Entry]:
    document = decode_json(path, text)
    if not isinstance(document, dict) or not isinstance(document.get("contacts"), list):
        raise InputError(f'{path}: an HDTN plan is an object with a "contacts" array')
    entries, empty_indices = [], []
    match_keys = functools.cache(functools.partial(_match_hdtn_keys, path))
    for index, fields in enumerate(document["contacts"]):
        try:
            if not isinstance(fields, dict):
                raise ValueError(f"expected an object, got {fields!r:.80}")
            fields = dict(zip(match_keys(tuple(fields)), fields.values(), strict=True))
            for key in ("source", "dest", "endTime"):
                if key not in fields:
                    raise ValueError(f"{key} is missing")
            start_s, end_s, bit_s, mbit_s, delay_s = (
                parse_decimal(key, str(fields.get(key, 0)))
                for key in ("startTime", "endTime", "rateBitsPerSec", "rate", "owlt")
            )
            source, destination = (parse_node(key, str(fields[key])) for key in ("source", "dest"))
        except ValueError as error:
            raise InputError(f"{path}, contacts[{index}]: {error}") from None
        # HDTN reads the deprecated `rate` only if `rateBitsPerSec` is absent, not if it is 0.
        kbit_s = bit_s / 1000 if "rateBitsPerSec" in fields else mbit_s * 1000
        kbit_s = kbit_s or HDTN_UNLIMITED_KBIT_S
        if start_s < end_s:
            entries.append(Entry(index, source, destination, start_s, end_s, kbit_s, delay_s))
        else:
            empty_indices.append(index)
    # HDTN's own plans hold such entries.
    if empty_indices:
        _logger.warning(
            "%s: %d contacts, the first at contacts[%d], have no startTime before their endTime; "
            "they are ignored",
            *(path, len(empty_indices), empty_indices[0]),
        )
    return entries


def _match_hdtn_keys(path: Path, names: tuple[str, ...]) -> list[str]:
    """Return `names` in HDTN's spelling. A misspelt key is an error, since its default is 0."""
    key_by_normalized = {normalize_column(key): key for key in _HDTN_KEYS}
    keys = [key_by_normalized.get(normalize_column(name), name) for name in names]
    present = {*keys, "rate", "rateBitsPerSec"} if {"rate", "rateBitsPerSec"} & {*keys} else keys
    absent = [key for key in _HDTN_KEYS if key not in present]
    for key in keys:
        if key not in _HDTN_KEYS and (intended := find_intended_column(key, absent)):
            raise ValueError(f"unknown key {key[:80]!r}; did you mean {intended}?")
    report_unused_columns(str(path), (key for key in keys if key not in (*_HDTN_KEYS, "contact")))
    return keys


def split_commands(text: str) -> Iterator[tuple[int, list[str]]]:
    for line_number, line in enumerate(text.split("\n"), 1):
        if words := line.partition("#")[0].lower().split():
            yield line_number, words


def check_word_count(words: Sequence[str], counts: tuple[int, ...], syntax: str) -> None:
    if len(words) not in counts:
        raise ValueError(f"expected {syntax!r}, got {' '.join(words)[:120]!r}")


def parse_decimal(name: str, word: str) -> float:
    try:
        value = float(word)
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise ValueError(f"{name} = {word[:80]!r} is not a number")
    return value


def parse_node(name: str, word: str) -> int:
    if not re.fullmatch(r"[0-9]{1,20}(\.0)?", word):
        raise ValueError(f"{name} = {word[:80]!r} is not a node number")
    return int(word.removesuffix(".0"))


def parse_decimal_plan(path: Path, text: str, format_name: str) -> Iterator[Entry]:
    """Parse pyCGR or A-SABR: numbers are decimal, and each contact has its own light time."""
    is_pycgr = format_name == "pycgr"
    syntax = (
        "a contact START END FROM TO RATE OWLT"
        if is_pycgr
        else "contact FROM TO START END RATE DELAY"
    )
    names = syntax.split()
    keyword_count = 2 if is_pycgr else 1
    for line_number, words in split_commands(text):
        if words[0] == "node" and not is_pycgr:
            continue
        try:
            is_contact = words[:keyword_count] == names[:keyword_count]
            check_word_count(words, (len(names),) if is_contact else (), syntax)
            fields = dict(zip(names, words, strict=True))
            source, destination = (parse_node(name, fields[name]) for name in ("FROM", "TO"))
            start_s, end_s, rate, delay_s = (
                parse_decimal(name, fields[name]) for name in ("START", "END", "RATE", names[-1])
            )
        except ValueError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from None
        yield Entry(
            line_number, source, destination, start_s, end_s, rate / BYTES_PER_KBIT, delay_s
        )
