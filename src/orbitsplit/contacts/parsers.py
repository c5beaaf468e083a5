"""Parsers of HDTN's JSON, and of the text formats of ION, pyCGR and A-SABR."""

import bisect
import datetime
import functools
import itertools
import json
import logging
import math
import re
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from orbitsplit.errors import InputError

HDTN_UNLIMITED_KBIT_S = 1e6
BYTES_PER_KBIT = 125

_ION_COMMANDS = frozenset("1acdehilmqrstvx@?!")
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
    try:
        document = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid JSON: {error}") from None
    if not isinstance(document, dict) or not isinstance(document.get("contacts"), list):
        raise InputError(f'{path}: an HDTN plan is an object with a "contacts" array')
    entries, empty_indices = [], []
    for index, fields in enumerate(document["contacts"]):
        try:
            if not isinstance(fields, dict):
                raise ValueError(f"expected an object, got {fields!r:.80}")
            for key in ("source", "dest", "endTime"):
                if key not in fields:
                    raise ValueError(f"{key} is missing")
            start_s, end_s, bit_s, mbit_s, delay_s = (
                _parse_decimal(key, str(fields.get(key, 0)))
                for key in ("startTime", "endTime", "rateBitsPerSec", "rate", "owlt")
            )
            source, destination = (_parse_node(key, str(fields[key])) for key in ("source", "dest"))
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


def _split_commands(text: str) -> Iterator[tuple[int, list[str]]]:
    for line_number, line in enumerate(text.split("\n"), 1):
        if words := line.partition("#")[0].split():
            yield line_number, words


def _check_word_count(words: Sequence[str], counts: tuple[int, ...], syntax: str) -> None:
    if len(words) not in counts:
        raise ValueError(f"expected {syntax!r}, got {' '.join(words)[:120]!r}")


def _parse_decimal(name: str, word: str) -> float:
    try:
        value = float(word)
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise ValueError(f"{name} = {word[:80]!r} is not a number")
    return value


def _parse_node(name: str, word: str) -> int:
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
    for line_number, words in _split_commands(text):
        if words[0] == "node" and not is_pycgr:
            continue
        try:
            is_contact = words[:keyword_count] == names[:keyword_count]
            _check_word_count(words, (len(names),) if is_contact else (), syntax)
            fields = dict(zip(names, words, strict=True))
            source, destination = (_parse_node(name, fields[name]) for name in ("FROM", "TO"))
            start_s, end_s, rate, delay_s = (
                _parse_decimal(name, fields[name]) for name in ("START", "END", "RATE", names[-1])
            )
        except ValueError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from None
        yield Entry(
            line_number, source, destination, start_s, end_s, rate / BYTES_PER_KBIT, delay_s
        )


def parse_ion(path: Path, text: str, start_utc: datetime.datetime) -> list[Entry]:
    contacts: list[Entry] = []
    ranges: dict[tuple[int, int], list[Entry]] = {}
    reference_s = 0.0
    for line_number, words in _split_commands(text):
        parse_time = functools.partial(_parse_ion_time, reference_s, start_utc)
        try:
            if words[0] == "@":
                _check_word_count(words, (2,), "@ TIME")
                reference_s = 0.0 if words[1] == "0" else parse_time(words[1])
            elif words[:2] == ["a", "contact"]:
                _check_word_count(words, (7, 8), "a contact START STOP FROM TO RATE [CONFIDENCE]")
                if len(words) == 8 and not 0 <= _parse_decimal("CONFIDENCE", words[7]) <= 1:
                    raise ValueError(
                        f"CONFIDENCE = {words[7]} must be between 0 and 1; if it is a light "
                        'time, use constellation.format = "pycgr"'
                    )
                # These forms register a node or announce a hypothetical contact.
                if words[2] not in ("-1", "0") and words[3] != "0":
                    entry = _parse_ion_entry(line_number, words, parse_time)
                    contacts.append(
                        entry._replace(kbit_s=_parse_ion_integer("RATE", words[6]) / BYTES_PER_KBIT)
                    )
            elif words[:2] == ["a", "range"]:
                _check_word_count(words, (7,), "a range START STOP FROM TO LIGHT_SECONDS")
                entry = _parse_ion_entry(line_number, words, parse_time)
                entry = entry._replace(delay_s=_parse_ion_integer("LIGHT_SECONDS", words[6]))
                ranges.setdefault((entry.source, entry.destination), []).append(entry)
            elif words[0] not in _ION_COMMANDS or words[0] in "acd":
                raise ValueError(
                    f"{' '.join(words)[:120]!r} is not supported; a plan consists of "
                    "'a contact', 'a range' and '@' commands"
                )
        except ValueError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from None
    return _apply_ion_ranges(path, contacts, ranges)


def _parse_ion_integer(name: str, word: str) -> int:
    if not re.fullmatch(r"0[0-7]{0,20}|[1-9][0-9]{0,19}", word):
        raise ValueError(
            f"{name} = {word[:80]!r} is not an ION integer, in which a leading zero means octal; "
            'for zero-padded decimals, use constellation.format = "pycgr"'
        )
    return int(word, 8 if word[0] == "0" else 10)


def _parse_ion_time(reference_s: float, start_utc: datetime.datetime, word: str) -> float:
    if word[0] == "+":
        return reference_s + _parse_ion_integer("time", word[1:])
    try:
        time_utc = datetime.datetime.strptime(word + "Z", "%Y/%m/%d-%H:%M:%S%z")
    except ValueError:
        raise ValueError(f"time = {word[:80]!r} must be +SECONDS or yyyy/mm/dd-hh:mm:ss") from None
    return (time_utc - start_utc).total_seconds()


def _parse_ion_entry(
    line_number: int, words: Sequence[str], parse_time: Callable[[str], float]
) -> Entry:
    start_s, end_s = parse_time(words[2]), parse_time(words[3])
    if start_s >= end_s:
        raise ValueError(f"START = {words[2]} is not before STOP = {words[3]}")
    source, destination = _parse_node("FROM", words[4]), _parse_node("TO", words[5])
    if min(source, destination) == 0:
        raise ValueError("node number 0 is not valid in ION")
    return Entry(line_number, source, destination, start_s, end_s, 0, 0)


def _apply_ion_ranges(
    path: Path, contacts: list[Entry], ranges: dict[tuple[int, int], list[Entry]]
) -> list[Entry]:
    """Give each contact the light time at its start. Like ION, ignore contacts without one."""
    latest_ends_s = {}
    for pair, entries in ranges.items():
        entries.sort(key=lambda entry: entry.start_s)
        latest_ends_s[pair] = list(itertools.accumulate((entry.end_s for entry in entries), max))
    ranged, unranged_lines = [], []
    for contact in contacts:
        pair = (contact.source, contact.destination)
        candidates = []
        # A range from the lower node to the higher also applies in reverse, unless overridden.
        for key in (pair, pair[::-1]) if contact.source > contact.destination else (pair,):
            index = bisect.bisect_right(latest_ends_s.get(key, ()), contact.start_s)
            candidates += [
                (max(entry.start_s, contact.start_s), entry.delay_s)
                for entry in ranges.get(key, [])[index : index + 1]
                if entry.start_s < contact.end_s
            ]
        if candidates:
            start_s, delay_s = min(candidates, key=lambda candidate: candidate[0])
            ranged.append(contact._replace(start_s=start_s, delay_s=delay_s))
        elif contact.source != contact.destination:
            unranged_lines.append(contact.position)
    if unranged_lines:
        problem = (
            f"{path}: {len(unranged_lines)} of {len(contacts)} contacts, the first on line "
            f"{unranged_lines[0]}, have no 'a range' command, and ION does not route over them"
        )
        if not ranged:
            raise InputError(f'{problem}; add ranges, or use constellation.format = "pycgr"')
        _logger.warning("%s; they are ignored", problem)
    return ranged
