"""Converts two-line element sets to OMM fields.

The fields are checked here, because the sgp4 package parses garbled lines into NaN.
"""

import datetime
import re
from collections.abc import Iterator, Mapping
from pathlib import Path

from sgp4.alpha5 import from_alpha5
from sgp4.io import compute_checksum

from orbitsplit.errors import InputError

Records = Iterator[tuple[str, Mapping[str, object]]]  # Each location in the file, with its fields.

_ANGLE = r" *[0-9]+\.[0-9]+"
# OMM key: (line number in the pair, first column, last column, pattern). Columns count from 1.
_TLE_FIELDS = {
    "NORAD_CAT_ID": (1, 3, 7, r"[A-HJ-NP-Z][0-9]{4}| *[0-9]+"),
    "EPOCH": (1, 19, 32, r"[ 0-9][0-9][ 0-9]{2}[0-9]\.[0-9]{8}"),
    "BSTAR": (1, 54, 61, r"[ +-][ 0-9]{4}[0-9][ +-][0-9]"),
    "INCLINATION": (2, 9, 16, _ANGLE),
    "RA_OF_ASC_NODE": (2, 18, 25, _ANGLE),
    "ECCENTRICITY": (2, 27, 33, r" *[0-9]+"),
    "ARG_OF_PERICENTER": (2, 35, 42, _ANGLE),
    "MEAN_ANOMALY": (2, 44, 51, _ANGLE),
    "MEAN_MOTION": (2, 53, 63, _ANGLE),
}
_TLE_DATA_LINE = re.compile(r"[12]\s+[A-Z]?[0-9]+[A-Z]?\s.{20,}")


def parse_tle(path: Path, text: str) -> Records:
    lines = (
        (number, line.strip())
        for number, line in enumerate(text.split("\n"), 1)
        if line.strip() and not line.lstrip().startswith("#")
    )
    name, name_line = "", 0
    for number, line in lines:
        if not _TLE_DATA_LINE.fullmatch(line):
            # Text above the first element set is a title; later, it is a truncated element set.
            if name and name_line:
                raise InputError(f"{path}, line {number}: expected TLE line 1, got {line[:80]!r}")
            name, name_line = line.removeprefix("0 "), name_line and number
            continue
        second = next(lines, None)
        if line[0] != "1" or second is None or not second[1].startswith("2"):
            missing = "its line 2 does not follow" if line[0] == "1" else "its line 1 is missing"
            raise InputError(f"{path}, line {number}: TLE line {line[0]} is alone: {missing}")
        yield (
            f"line {number}",
            {"OBJECT_NAME": name, **_parse_tle_pair(path, (number, line), second)},
        )
        name, name_line = "", number
    if name:
        raise InputError(f"{path}: the file ends with {name[:80]!r}, which no TLE lines follow")


def _parse_tle_pair(path: Path, *pair: tuple[int, str]) -> dict[str, object]:
    for number, line in pair:
        _check_tle_line(f"{path}, line {number}", line)
    texts = {}
    for key, (line_number, first_column, last_column, pattern) in _TLE_FIELDS.items():
        number, line = pair[line_number - 1]
        texts[key] = line[first_column - 1 : last_column]
        if not re.fullmatch(pattern, texts[key]) or line[first_column - 2] != " ":
            raise InputError(
                f"{path}, line {number}: columns {first_column}-{last_column} ({key}) are garbled "
                f"or shifted: {texts[key]!r}"
            )
    (first_number, first_line), (second_number, second_line) = pair
    if first_line[2:7].lstrip(" 0") != second_line[2:7].lstrip(" 0"):
        raise InputError(
            f"{path}, line {second_number}: catalog number {second_line[2:7]!r} differs from "
            f"{first_line[2:7]!r} on line {first_number}"
        )
    year, day = int(texts["EPOCH"][:2]), float(texts["EPOCH"][2:].replace(" ", "0"))
    if not 1 <= day < 367:
        raise InputError(f"{path}, line {first_number}: epoch day {day} is not from 1 to 366")
    year_start = datetime.datetime(year + (2000 if year < 57 else 1900), 1, 1)
    drag = texts["BSTAR"]
    return {
        **texts,
        "NORAD_CAT_ID": from_alpha5(texts["NORAD_CAT_ID"].replace(" ", "0")),
        "EPOCH": (year_start + datetime.timedelta(days=day - 1)).isoformat(),
        "ECCENTRICITY": "0." + texts["ECCENTRICITY"].replace(" ", "0"),
        "BSTAR": f"{drag[0]}0.{drag[1:6].replace(' ', '0')}e{drag[6:].strip()}",
        "EPHEMERIS_TYPE": first_line[62],
    }


def _check_tle_line(location: str, line: str) -> None:
    for column, character in enumerate(line[:69], 1):
        if not " " <= character <= "~":
            raise InputError(
                f"{location}: column {column} has the character U+{ord(character):04X}; a TLE "
                "holds only ASCII characters and plain spaces"
            )
    if len(line) < 68:
        raise InputError(
            f"{location}: the line has {len(line)} columns instead of 69; it is truncated, or "
            "its spaces were collapsed"
        )
    checksum = line[68:69].strip()
    if checksum and checksum != str(compute_checksum(line)):
        raise InputError(
            f"{location}: the checksum is {checksum!r}, but the line's digits give "
            f"{compute_checksum(line)}; the line is garbled"
        )
