"""Readers of contact plans: CSV, HDTN's JSON, and the text formats of ION, pyCGR and A-SABR."""

import bisect
import dataclasses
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

import numpy as np

from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    Rows,
    compute_pair_keys,
    create_rows,
    find_union_starts,
    merge_overlapping,
    order_contacts,
    select_rows,
)
from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.orbits.text_files import read_text
from orbitsplit.tables import read_table
from orbitsplit.units import SECOND_US

MAX_CONTACT_COUNT = 50_000_000
MAX_FILE_BYTE_COUNT = 2**30
MAX_TIME_S = 4e9
MAX_DELAY_S = 1e6
MIN_KBIT_S = 0.001
HDTN_UNLIMITED_KBIT_S = 1e6
KBIT_PER_BYTE = 0.008

_ION_COMMANDS = frozenset("1acdehilmqrstvx@?!")
_NODE = re.compile(r"(?:(satellite|relay)-)?([0-9]{1,20})", re.IGNORECASE)
_logger = logging.getLogger(__name__)


class PlanNode(NamedTuple):
    """A node as the file names it. `tier` is "satellite", "relay", or "" for a bare number."""

    tier: str
    number: int


@dataclasses.dataclass(frozen=True)
class PlanFile:
    """`source` and `destination` in `contacts` are indices into `nodes`, which is sorted."""

    nodes: list[PlanNode]
    node_locations: list[str]  # Where the file first mentions each node.
    contacts: Rows


class _Entry(NamedTuple):
    position: int  # A line number, or an index in HDTN's array.
    source: int
    destination: int
    start_s: float
    end_s: float
    kbit_s: float
    delay_s: float


def read_plan(path: Path, format_name: str, start_utc: datetime.datetime) -> PlanFile:
    """Read a plan. `start_utc` is time 0, against which ION's absolute times are taken."""
    if format_name == "csv":
        return _read_csv(path)
    text = read_text(path, MAX_FILE_BYTE_COUNT)
    if format_name == "hdtn":
        entries, location = list(_parse_hdtn(path, text)), "contacts[{}]"
    elif format_name == "ion":
        entries, location = _parse_ion(path, text, start_utc), "line {}"
    else:
        entries, location = list(_parse_decimal_plan(path, text, format_name)), "line {}"
    numbers = sorted({number for entry in entries for number in entry[1:3]})
    index_by_number = {number: index for index, number in enumerate(numbers)}
    return _assemble_plan(
        path,
        [PlanNode("", number) for number in numbers],
        np.array([[index_by_number[e[side]] for e in entries] for side in (1, 2)], np.int64),
        np.array([entry[3:] for entry in entries], np.float64).reshape(-1, 4).T,
        lambda row: location.format(entries[row].position),
    )


def _assemble_plan(
    path: Path,
    nodes: list[PlanNode],
    pairs: IntArray,
    values: FloatArray,
    format_location: Callable[[int], str],
) -> PlanFile:
    """Validate the contacts, drop loopbacks and those before time 0, and merge overlaps."""
    start_s, end_s, kbit_s, delay_s = values
    if len(start_s) == 0:
        raise InputError(f"{path}: the file has no contacts; check constellation.format")
    for is_valid, problem in (
        (start_s < end_s, "the start, {0:g} s, is not before the end, {1:g} s"),
        (
            (start_s >= -MAX_TIME_S) & (end_s <= MAX_TIME_S),
            f"the times {{0:g}} and {{1:g}} must be seconds within {MAX_TIME_S:g} of time 0",
        ),
        (kbit_s >= MIN_KBIT_S, f"the rate, {{2:g}} kbit/s, must be at least {MIN_KBIT_S}"),
        (
            (delay_s >= 0) & (delay_s <= MAX_DELAY_S),
            f"the delay, {{3:g}} s, must be between 0 and {MAX_DELAY_S:g}",
        ),
    ):
        if not is_valid.all():
            row = int(is_valid.argmin())
            raise InputError(f"{path}, {format_location(row)}: {problem.format(*values[:, row])}")
    start_us, end_us, delay_us = np.round(np.stack([start_s, end_s, delay_s]) * SECOND_US)
    contacts = create_rows(CONTACT_DTYPE, *pairs, start_us.clip(min=0), end_us, kbit_s, delay_us)
    rows = order_contacts(contacts)
    rows = rows[((pairs[0] != pairs[1]) & (end_us > contacts["start_us"]))[rows]]
    contacts = select_rows(contacts, rows)
    keys = compute_pair_keys(contacts["source"], contacts["destination"])
    is_first = find_union_starts(keys, contacts["start_us"], contacts["end_us"])
    conflicts = np.flatnonzero(~is_first[1:] & (np.diff(contacts["kbit_s"]) != 0))
    if len(conflicts):
        earlier, later = rows[conflicts[0] : conflicts[0] + 2].tolist()
        raise InputError(
            f"{path}, {format_location(later)}: the contact at {kbit_s[later]:g} kbit/s overlaps "
            f"the same link's contact at {kbit_s[earlier]:g} kbit/s ({format_location(earlier)})"
        )
    first_rows = np.unique(pairs.T, return_index=True)[1] // 2
    locations = [format_location(row) for row in first_rows.tolist()]
    return PlanFile(nodes, locations, merge_overlapping(contacts))


def _read_csv(path: Path) -> PlanFile:
    table = read_table(
        path,
        {"source": str, "destination": str, "start_s": float, "end_s": float, "kbit_s": float},
        {"delay_s": float},
        max_row_count=MAX_CONTACT_COUNT,
    )
    node_by_label: dict[str, PlanNode] = {}
    for column in ("source", "destination"):
        for label in dict.fromkeys(table[column].tolist()):
            match = _NODE.fullmatch(label)
            if match is None:
                line = table.get_line(int((table[column] == label).argmax()))
                raise InputError(
                    f"{path}, line {line}: {column} = {label[:80]!r} must be satellite-N, "
                    "relay-N or a node number"
                )
            node_by_label[label] = PlanNode((match[1] or "").lower(), int(match[2]))
    nodes = sorted(set(node_by_label.values()))
    index_by_label = {label: bisect.bisect_left(nodes, n) for label, n in node_by_label.items()}
    pairs = [
        np.fromiter(map(index_by_label.__getitem__, table[column].tolist()), np.int64)
        for column in ("source", "destination")
    ]
    delay_s = np.nan_to_num(table["delay_s"]) if "delay_s" in table else np.zeros(table.row_count)
    values = np.stack([table["start_s"], table["end_s"], table["kbit_s"], delay_s])
    return _assemble_plan(
        path, nodes, np.stack(pairs), values, lambda row: f"line {table.get_line(row)}"
    )


def _parse_hdtn(path: Path, text: str) -> Iterator[_Entry]:
    try:
        document = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid JSON: {error}") from None
    if not isinstance(document, dict) or not isinstance(document.get("contacts"), list):
        raise InputError(f'{path}: an HDTN plan is an object with a "contacts" array')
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
        kbit_s = bit_s / 1000 or mbit_s * 1000 or HDTN_UNLIMITED_KBIT_S
        yield _Entry(index, source, destination, start_s, end_s, kbit_s, delay_s)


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
    if not (word.isascii() and word.isdigit() and len(word) <= 20):
        raise ValueError(f"{name} = {word[:80]!r} is not a node number")
    return int(word)


def _parse_decimal_plan(path: Path, text: str, format_name: str) -> Iterator[_Entry]:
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
        yield _Entry(
            line_number, source, destination, start_s, end_s, rate * KBIT_PER_BYTE, delay_s
        )


def _parse_ion(path: Path, text: str, start_utc: datetime.datetime) -> list[_Entry]:
    contacts: list[_Entry] = []
    ranges: dict[tuple[int, int], list[_Entry]] = {}
    reference_s = 0.0
    for line_number, words in _split_commands(text):
        parse_time = functools.partial(_parse_ion_time, reference_s, start_utc)
        try:
            if words[0] == "@":
                _check_word_count(words, (2,), "@ TIME")
                reference_s = parse_time(words[1])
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
                        entry._replace(kbit_s=_parse_ion_integer("RATE", words[6]) / 125)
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
) -> _Entry:
    start_s, end_s = parse_time(words[2]), parse_time(words[3])
    if start_s >= end_s:
        raise ValueError(f"START = {words[2]} is not before STOP = {words[3]}")
    source, destination = _parse_node("FROM", words[4]), _parse_node("TO", words[5])
    if min(source, destination) == 0:
        raise ValueError("node number 0 is not valid in ION")
    return _Entry(line_number, source, destination, start_s, end_s, 0, 0)


def _apply_ion_ranges(
    path: Path, contacts: list[_Entry], ranges: dict[tuple[int, int], list[_Entry]]
) -> list[_Entry]:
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
