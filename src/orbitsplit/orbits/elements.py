"""Mean orbital elements, and readers of TLE and OMM (JSON, CSV, XML, KVN) files."""

import dataclasses
import datetime
import functools
import math
import re
from collections.abc import Mapping
from pathlib import Path
from xml.etree import ElementTree

from sgp4.api import WGS72, Satrec, jday

from orbitsplit.errors import InputError
from orbitsplit.orbits.text_files import decode_json, read_text
from orbitsplit.orbits.tle import Records, parse_tle
from orbitsplit.tables.names import normalize_column
from orbitsplit.tables.reader import read_table
from orbitsplit.units import DAY_S

MAX_FILE_BYTE_COUNT = 256 * 2**20
_SGP4_EPOCH = datetime.datetime(1949, 12, 31, tzinfo=datetime.UTC)
# OMM key: (field of Elements, minimum, maximum).
_NUMERIC_FIELDS = {
    "MEAN_MOTION": ("revolutions_per_day", 0.01, 20),
    "ECCENTRICITY": ("eccentricity", 0, 0.9999999),
    "INCLINATION": ("inclination_deg", 0, 180),
    "RA_OF_ASC_NODE": ("ascending_node_deg", -360, 360),
    "ARG_OF_PERICENTER": ("perigee_argument_deg", -360, 360),
    "MEAN_ANOMALY": ("mean_anomaly_deg", -360, 360),
    "BSTAR": ("drag_term", -100, 100),
}
# OMM key: the values under which the elements are SGP4's. CelesTrak's JSON and CSV omit these keys.
_METADATA_VALUES = {
    "MEAN_ELEMENT_THEORY": ("SGP4", "SGP/SGP4", "SDP4", "TLE"),
    "REF_FRAME": ("TEME",),
    "TIME_SYSTEM": ("UTC",),
    "CENTER_NAME": ("EARTH",),
}
_OPTIONAL_KEYS = ("OBJECT_NAME", "EPHEMERIS_TYPE", "DECAY_DATE", *_METADATA_VALUES)
_KEYS = {
    normalize_column(key): key
    for key in ("NORAD_CAT_ID", "EPOCH", *_NUMERIC_FIELDS, *_OPTIONAL_KEYS)
}
_normalize_key = functools.lru_cache(maxsize=256)(normalize_column)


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
    decay_utc: datetime.datetime | None = None  # Space-Track's DECAY_DATE.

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
    elif re.search(r"^\s*MEAN_MOTION\s*=", text, re.IGNORECASE | re.MULTILINE):
        records = _parse_kvn(path, text)
    elif re.search(r"mean.?motion", text, re.IGNORECASE):
        records = _parse_csv(path)
    else:
        records = parse_tle(path, text)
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


def _convert_fields(location: str, fields: Mapping[str, object]) -> Elements:
    fields = {_KEYS.get(_normalize_key(key), key): value for key, value in fields.items()}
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

    def parse_time(key: str) -> datetime.datetime:
        try:
            return _parse_time(str(fields[key]).strip())
        except (ValueError, OverflowError):
            raise InputError(
                f"{origin} has {key} = {fields[key]!r}; expected ISO 8601, such as "
                "2026-04-27T08:35:20.349 or 2026-117T08:35:20.349"
            ) from None

    return Elements(
        origin=origin,
        catalog_number=int(parse_number("NORAD_CAT_ID", 0, 999_999_999)),
        epoch=parse_time("EPOCH"),
        decay_utc=parse_time("DECAY_DATE") if fields.get("DECAY_DATE") else None,
        **{
            name: parse_number(key, low, high) for key, (name, low, high) in _NUMERIC_FIELDS.items()
        },
    )


def _parse_time(text: str) -> datetime.datetime:
    """Parse a calendar or day-of-year time, which CCSDS allows to fall in a leap second."""
    if match := re.fullmatch(r"(\d{4})-(\d{3})([T ].*)?", text):
        date = datetime.date(int(match[1]), 1, 1) + datetime.timedelta(int(match[2]) - 1)
        if date.year != int(match[1]):
            raise ValueError(f"year {match[1]} has no day {match[2]}")
        text = f"{date}{match[3] or ''}"
    text, leap_second_count = re.subn("23:59:60", "23:59:59", text)
    time = datetime.datetime.fromisoformat(text) + datetime.timedelta(seconds=leap_second_count)
    return time.astimezone(datetime.UTC) if time.tzinfo else time.replace(tzinfo=datetime.UTC)


def _parse_kvn(path: Path, text: str) -> Records:
    """Yield one record per `CCSDS_OMM_VERS` line. Numbers may have a unit in brackets."""
    records: list[tuple[str, dict[str, object]]] = []
    for number, line in enumerate(text.split("\n"), 1):
        key, separator, value = (part.strip() for part in line.partition("="))
        key = key.upper().removeprefix("USER_DEFINED_")
        if key == "CCSDS_OMM_VERS":
            records.append((f"line {number}", {}))
        elif not key or key.startswith("COMMENT"):
            continue
        elif not separator or not records:
            expected = "KEYWORD = value" if records else "CCSDS_OMM_VERS = 2.0 or 3.0"
            raise InputError(f"{path}, line {number}: expected {expected}, got {line[:80]!r}")
        elif key in records[-1][1]:
            raise InputError(
                f"{path}, line {number}: {key} is repeated; each message starts with CCSDS_OMM_VERS"
            )
        else:
            records[-1][1][key] = value.partition("[")[0] if key in _NUMERIC_FIELDS else value
    yield from records


def _parse_json(path: Path, text: str) -> Records:
    document = decode_json(path, text)
    for number, record in enumerate(document if isinstance(document, list) else [document], 1):
        if not isinstance(record, dict):
            raise InputError(f"{path}, record {number}: expected an OMM object")
        yield f"record {number}", record


def _parse_xml(path: Path, text: str) -> Records:
    try:
        root = ElementTree.fromstring(text.lstrip())
    except ElementTree.ParseError as error:
        raise InputError(f"{path}: invalid XML: {error}") from None
    for number, segment in enumerate(root.iterfind(".//{*}segment"), 1):
        fields = {
            node.get("parameter") or node.tag.rpartition("}")[2]: (node.text or "").strip()
            for node in segment.iter()
        }
        yield f"record {number}", fields


def _parse_csv(path: Path) -> Records:
    required = {"norad_cat_id": int, "epoch": str} | {key.lower(): float for key in _NUMERIC_FIELDS}
    optional = {key.lower(): str for key in _OPTIONAL_KEYS}
    table = read_table(path, required, optional, format_name=f"OMM {path}")
    columns = {name.upper(): values.tolist() for name, values in table.columns.items()}
    for row in range(table.row_count):
        yield f"line {table.get_line(row)}", {key: values[row] for key, values in columns.items()}
