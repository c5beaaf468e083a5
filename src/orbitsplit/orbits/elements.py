"""Mean orbital elements, and readers of TLE and OMM (JSON, CSV, XML) files.

The fields of a TLE are checked here, because the sgp4 package parses garbled lines into NaN.
"""

import dataclasses
import datetime
import json
import math
import re
from collections.abc import Iterator, Mapping
from pathlib import Path
from xml.etree import ElementTree

from sgp4.alpha5 import from_alpha5
from sgp4.api import WGS72, Satrec, jday
from sgp4.io import compute_checksum

from orbitsplit.errors import InputError
from orbitsplit.orbits.text_files import read_text
from orbitsplit.tables.reader import read_table

DAY_S = 86400
MAX_FILE_BYTE_COUNT = 256 * 2**20
_SGP4_EPOCH = datetime.datetime(1949, 12, 31, tzinfo=datetime.UTC)
# OMM key: (field of Elements, minimum, maximum).
_NUMERIC_FIELDS = {
    "MEAN_MOTION": ("revolutions_per_day", 0.01, 20),
    "ECCENTRICITY": ("eccentricity", 0, 0.9999999),
    "INCLINATION": ("inclination_deg", 0, 180),
    "RA_OF_ASC_NODE": ("ascending_node_deg", 0, 360),
    "ARG_OF_PERICENTER": ("perigee_argument_deg", 0, 360),
    "MEAN_ANOMALY": ("mean_anomaly_deg", 0, 360),
    "BSTAR": ("drag_term", -100, 100),
}
# OMM key: the values under which the elements are SGP4's. CelesTrak's JSON and CSV omit these keys.
_METADATA_VALUES = {
    "MEAN_ELEMENT_THEORY": ("SGP4", "SGP/SGP4", "SDP4", "TLE"),
    "REF_FRAME": ("TEME",),
    "TIME_SYSTEM": ("UTC",),
}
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


@dataclasses.dataclass(frozen=True)
class Elements:
    """One SGP4 element set. `origin` names the file, the line and the object in messages."""

    origin: str = dataclasses.field(repr=False, compare=False)
    catalog_number: int
    epoch: datetime.datetime
    revolutions_per_day: float
    eccentricity: float
    inclination_deg: float
    ascending_node_deg: float
    perigee_argument_deg: float
    mean_anomaly_deg: float
    drag_term: float

    def create_propagator(self) -> Satrec:
        propagator = Satrec()
        propagator.sgp4init(
            WGS72,
            "i",
            0,
            (self.epoch - _SGP4_EPOCH).total_seconds() / DAY_S,
            self.drag_term,
            0.0,  # SGP4 does not use the derivatives of the mean motion.
            0.0,
            self.eccentricity,
            math.radians(self.perigee_argument_deg),
            math.radians(self.inclination_deg),
            math.radians(self.mean_anomaly_deg),
            self.revolutions_per_day * math.tau / 1440,
            math.radians(self.ascending_node_deg),
        )
        return propagator


def compute_julian_date(time_utc: datetime.datetime) -> tuple[float, float]:
    """Return the Julian date of the preceding midnight, and the fraction of the day."""
    seconds = time_utc.second + time_utc.microsecond / 1e6
    day, fraction = jday(*time_utc.timetuple()[:5], seconds)
    return day, fraction


def read_elements(path: Path) -> list[Elements]:
    """Read element sets in file order. The content, not the suffix, identifies the format."""
    text = read_text(path, MAX_FILE_BYTE_COUNT)
    if re.match(r"\s*(\{|\[\s*[{\]])", text):
        records = _parse_json(path, text)
    elif text.lstrip().startswith("<"):
        records = _parse_xml(path, text)
    elif re.search(r"CCSDS_OMM_VERS\s*=", text):
        raise InputError(f"{path}: OMM in KVN form is not supported; use JSON, CSV, XML or TLE")
    elif re.search(r"mean.motion", text, re.IGNORECASE):
        records = _parse_csv(path)
    else:
        records = _parse_tle(path, text)
    elements: dict[int, Elements] = {}
    for location, fields in records:
        element = _convert_fields(f"{path}, {location}", fields)
        first = elements.setdefault(element.catalog_number, element)
        if first is not element:
            raise InputError(
                f"{element.origin} repeats catalog number {element.catalog_number} of "
                f"{first.origin}; keep one element set per satellite"
            )
    return list(elements.values())


_Records = Iterator[tuple[str, Mapping[str, object]]]


def _convert_fields(location: str, fields: Mapping[str, object]) -> Elements:
    origin = f"{location}: {str(fields.get('OBJECT_NAME') or fields.get('NORAD_CAT_ID'))[:60]!r}"
    for key in ("NORAD_CAT_ID", "EPOCH", *_NUMERIC_FIELDS):
        if fields.get(key) in (None, ""):
            raise InputError(f"{origin} has no {key}")
    if str(fields.get("EPHEMERIS_TYPE", "")).strip() == "4":
        raise InputError(f"{origin} has EPHEMERIS_TYPE = 4 (SGP4-XP), which SGP4 cannot propagate")
    for key, values in _METADATA_VALUES.items():
        if str(fields.get(key) or values[0]).strip().upper() not in values:
            raise InputError(f"{origin} has {key} = {fields[key]!r}; SGP4 needs {values[0]}")

    def parse_number(key: str, low: float, high: float) -> float:
        try:
            value = float(str(fields[key]))
        except ValueError:
            value = math.nan
        if not low <= value <= high:
            raise InputError(
                f"{origin} has {key} = {fields[key]!r}; expected a number from {low} to {high}"
            )
        return value

    try:
        epoch = datetime.datetime.fromisoformat(str(fields["EPOCH"]).strip())
        epoch = epoch.astimezone(datetime.UTC) if epoch.tzinfo else epoch
    except (ValueError, OverflowError):
        raise InputError(
            f"{origin} has EPOCH = {fields['EPOCH']!r}; expected ISO 8601, such as "
            "2026-04-27T08:35:20.349"
        ) from None
    return Elements(
        origin=origin,
        catalog_number=int(parse_number("NORAD_CAT_ID", 0, 999_999_999)),
        epoch=epoch.replace(tzinfo=datetime.UTC),
        **{
            name: parse_number(key, low, high) for key, (name, low, high) in _NUMERIC_FIELDS.items()
        },
    )


def _parse_json(path: Path, text: str) -> _Records:
    try:
        document = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid JSON: {error}") from None
    for number, record in enumerate(document if isinstance(document, list) else [document], 1):
        if not isinstance(record, dict):
            raise InputError(f"{path}, record {number}: expected an OMM object")
        yield f"record {number}", record


def _parse_xml(path: Path, text: str) -> _Records:
    try:
        root = ElementTree.fromstring(text.lstrip())
    except ElementTree.ParseError as error:
        raise InputError(f"{path}: invalid XML: {error}") from None
    for number, segment in enumerate(root.iterfind(".//{*}segment"), 1):
        fields = {node.tag.rpartition("}")[2]: (node.text or "").strip() for node in segment.iter()}
        yield f"record {number}", fields


def _parse_csv(path: Path) -> _Records:
    required = {"norad_cat_id": int, "epoch": str} | {key.lower(): float for key in _NUMERIC_FIELDS}
    optional = {key.lower(): str for key in ("OBJECT_NAME", "EPHEMERIS_TYPE", *_METADATA_VALUES)}
    table = read_table(path, required, optional)
    columns = {name.upper(): values.tolist() for name, values in table.columns.items()}
    for row in range(table.row_count):
        yield f"line {table.get_line(row)}", {key: values[row] for key, values in columns.items()}


def _parse_tle(path: Path, text: str) -> _Records:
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
