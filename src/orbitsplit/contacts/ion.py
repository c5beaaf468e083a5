"""Reads the contacts and ranges that a file of `ionadmin` commands leaves in ION's database."""

import bisect
import datetime
import itertools
import logging
import math
import re
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from orbitsplit.contacts.parsers import (
    BYTES_PER_KBIT,
    Entry,
    check_word_count,
    parse_decimal,
    parse_node,
    split_commands,
)
from orbitsplit.errors import InputError

_IGNORED_COMMANDS = frozenset("1behilmqrstvx^?!")
_ALLOCATOR_UNIT = 2**32
_ABBREVIATIONS = {"add": "a", "change": "c", "delete": "d"}
# The start of a registration or of a hypothetical contact. `b contact` writes 0 as a date.
_UNSCHEDULED_STARTS = ("-1", "0", "1970/01/01-00:00:00")
# A line that `l contact` or `l range` prints.
_LISTED_ENTRY = re.compile(
    r"^[: ]*From +(\S+) to +(\S+) the (xmit rate|OWLT) from node (\S+) to node (\S+) is +(\d+) .*",
    re.MULTILINE,
)
# Another program's section in a combined `ionstart` file.
_OTHER_SECTION = re.compile(r"^## begin (?!ionadmin)(\w+)$.*?^## end \1", re.MULTILINE | re.DOTALL)

_logger = logging.getLogger(__name__)


def parse_ion(path: Path, text: str, start_utc: datetime.datetime) -> list[Entry]:
    text = _OTHER_SECTION.sub(lambda match: "\n" * match[0].count("\n"), text)
    database = _Database(start_utc)
    for line_number, words in split_commands(_LISTED_ENTRY.sub(_format_add_command, text)):
        try:
            database.execute_command(line_number, words)
        except ValueError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from None
    contacts = sorted(itertools.chain.from_iterable(database.entries["contact"].values()))
    return _apply_ranges(path, contacts, database.entries["range"])


def _format_add_command(match: re.Match[str]) -> str:
    kind = "range" if match[3] == "OWLT" else "contact"
    return " ".join(("a", kind, *match.group(1, 2, 4, 5, 6)))


class _Database:
    """`entries` holds the contacts and the ranges by their pair of nodes."""

    def __init__(self, start_utc: datetime.datetime) -> None:
        self.start_utc = start_utc
        self.reference_s = 0.0
        self.entries: dict[str, dict[tuple[int, int], list[Entry]]] = {
            kind: defaultdict(list) for kind in ("contact", "range")
        }

    def execute_command(self, line_number: int, words: list[str]) -> None:
        match [_ABBREVIATIONS.get(words[0], words[0]), *words[1:2]]:
            case ["@", *_]:
                check_word_count(words, (2,), "@ TIME")
                self.reference_s = 0.0 if words[1] == "0" else self._parse_time(words[1])
            case ["a", "contact"]:
                self._add_contact(line_number, words)
            case ["a", "range"]:
                check_word_count(words, (7,), "a range START STOP FROM TO LIGHT_SECONDS")
                self._add_entry(line_number, words, 0, _parse_integer("LIGHT_SECONDS", words[6]))
            case ["c", "contact"]:
                check_word_count(words, (6, 7), "c contact START FROM TO RATE [CONFIDENCE]")
                kbit_s = _parse_integer("RATE", words[5]) / BYTES_PER_KBIT
                for entry in self._remove_entries(words):
                    pair = entry.source, entry.destination
                    self.entries["contact"][pair].append(entry._replace(kbit_s=kbit_s))
            case ["d", "contact" | "range"]:
                check_word_count(words, (5,), f"d {words[1]} START FROM TO")
                self._remove_entries(words)
            case [command, *_] if command not in _IGNORED_COMMANDS:
                raise ValueError(
                    f"{' '.join(words)[:120]!r} is not an ionadmin command, such as 'a contact', "
                    "'a range' or '@'"
                )

    def _add_contact(self, line_number: int, words: Sequence[str]) -> None:
        check_word_count(words, (7, 8), "a contact START STOP FROM TO RATE [CONFIDENCE]")
        if len(words) == 8 and not 0 <= parse_decimal("CONFIDENCE", words[7]) <= 1:
            raise ValueError(
                f"CONFIDENCE = {words[7]} must be between 0 and 1; if it is a light time, use "
                'constellation.format = "pycgr"'
            )
        # `b contact` writes a registration as a loopback that starts when it stops.
        is_registration = words[2] == words[3] and words[4] == words[5]
        if words[2] not in _UNSCHEDULED_STARTS and words[3] != "0" and not is_registration:
            self._add_entry(
                line_number, words, _parse_integer("RATE", words[6]) / BYTES_PER_KBIT, 0
            )

    def _add_entry(
        self, line_number: int, words: Sequence[str], kbit_s: float, delay_s: float
    ) -> None:
        start_s = self._parse_time(words[2])
        end_s = math.inf if words[3] == "0" else self._parse_time(words[3])
        if start_s >= end_s:
            raise ValueError(f"START = {words[2]} is not before STOP = {words[3]}")
        pair = _parse_pair(words[4], words[5])
        if min(pair) == 0:
            raise ValueError("node number 0 is not valid in ION")
        self.entries[words[1]][pair].append(
            Entry(line_number, *pair, start_s, end_s, kbit_s, delay_s)
        )

    def _remove_entries(self, words: Sequence[str]) -> list[Entry]:
        """Remove and return the entries of `KIND START FROM TO`; the start `*` matches all."""
        if words[2] in _UNSCHEDULED_STARTS:
            return []
        start_s = None if words[2] == "*" else self._parse_time(words[2])
        entries = self.entries[words[1]][_parse_pair(words[3], words[4])]
        removed = [entry for entry in entries if start_s in (None, entry.start_s)]
        if not removed and start_s is not None:
            raise ValueError(
                f"no earlier {words[1]} from {words[3]} to {words[4]} has START = {words[2]}"
            )
        entries[:] = [entry for entry in entries if start_s not in (None, entry.start_s)]
        return removed

    def _parse_time(self, word: str) -> float:
        if word[0] == "+":
            return self.reference_s + _parse_integer("time", word[1:])
        try:
            time_utc = datetime.datetime.strptime(word + "Z", "%Y/%m/%d-%H:%M:%S%z")
        except ValueError:
            raise ValueError(
                f"time = {word[:80]!r} must be +SECONDS or yyyy/mm/dd-hh:mm:ss"
            ) from None
        return (time_utc - self.start_utc).total_seconds()


def _parse_pair(source: str, destination: str) -> tuple[int, int]:
    return _parse_node("FROM", source), _parse_node("TO", destination)


def _parse_node(name: str, word: str) -> int:
    """`ALLOCATOR.NODE` stands for the fully qualified node number of RFC 9758."""
    if match := re.fullmatch(r"([0-9]{1,10})\.([1-9][0-9]{0,9})", word):
        allocator, node = map(int, match.groups())
        if max(allocator, node) < _ALLOCATOR_UNIT:
            return allocator * _ALLOCATOR_UNIT + node
    return parse_node(name, word)


def _parse_integer(name: str, word: str) -> int:
    if not re.fullmatch(r"0x[0-9a-f]{1,16}|0[0-7]{0,20}|[1-9][0-9]{0,19}", word):
        raise ValueError(
            f"{name} = {word[:80]!r} is not an ION integer, in which a leading zero means octal; "
            'for zero-padded decimals, use constellation.format = "pycgr"'
        )
    return int(word, 16 if "x" in word else 8 if word[0] == "0" else 10)


def _apply_ranges(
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
            raise InputError(
                f"{problem}; add ranges, such as the ranges.ionrc that 'b range' writes, or use "
                'constellation.format = "pycgr"'
            )
        _logger.warning("%s; they are ignored", problem)
    return ranged
