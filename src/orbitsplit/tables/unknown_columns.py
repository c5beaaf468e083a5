"""The rule for a column that no reader uses: it is named, or refused if it could be an absent one.

It could be if it has nearly the spelling, a word or the physical dimension of an absent optional
column, unless its unit, another of its words or its cells show that it holds something else.
"""

import difflib
import hashlib
import itertools
import logging
import mmap
import re
from collections.abc import Callable, Collection, Iterable
from unicodedata import normalize

from orbitsplit.tables.cells import are_dates, are_words, may_be_fractions
from orbitsplit.tables.earlier_columns import is_format_5_synonym
from orbitsplit.tables.names import is_ignored_column, normalize_column
from orbitsplit.tables.reader_rules import get_reader_rules

# The unit at the end of a name's words. A compound unit precedes the units that it ends with.
_UNITS = {
    "data rate": r"[kmg]?i?(bits?|b|bytes?) ?(per |p)?(s|sec|second)|[kmg](bits?|baud)|baud",
    "other": r"(k?m|ft|deg) (per )?(s2?|h)|[km]p[hs]|kts?|knots|[kmg]?hz|m?v|volts?|[mk]?w|ma|"
    r"db[a-z]{0,3}|(deg )?[cf]|k?g|[hk]?pa|mbar|gb|usd|eur",
    "length": r"[kc]?m|(kilo)?met(er|re)s?|ft|feet|m? ?(a ?s ?l|a?msl|agl)",
    "time": r"[mu]?s|m?secs?|(milli)?seconds?|mins|minutes|h|hrs?|hours|days",
    "angle": r"deg|degrees?|rad|radians",
    "energy": r"[km]? ?w ?h|m? ?a ?h|[km]?j|joules?|watt hours?",
    "fraction": r"fraction|ratio|percent|pct",
    "count": r"counts?",
}
_DIMENSIONLESS = ("fraction", "count")
_IMPLIED_DIMENSIONS = {"time": "time", "owlt": "time", "rate": "data rate"}  # of HDTN's keys
# Words with one meaning. One after `|` is common, so it counts only in a name without another subject.
_MEANINGS = (
    "altitude height elevation elev ele hgt höhe hoehe altura flightlevel hae | z h ht",
    "elevation mask horizon cutoff elev | el angle",
    "pass | contact duration visibility",
    "antenna dish",
    "battery capacity energy",
    "step compute | duration",
    "awake duty dutycycle uptime sleep | active on",
    "period interval | cycle dutycycle duration",
    "wake wakeup phase | offset",
    "kbit bandwidth throughput bitrate datarate uplink | rate data bit link tx rx",
    "rate bitrate datarate bandwidth throughput kbit",
    "uplink upload | up",
    "downlink download | down",
    "delay latency propagation | owlt light",
    "owlt delay latency propagation | light",
    "landed landing grounded airborne flying inflight inair | on ground",
    "start begin onset | offset from tmin",
    "end stop | offset to tmax",
    "split subset | fold set partition train training test testing",
    "sensor client | recorder device",
    "class | species category categories label target",
    "validation | dev x y",
)
_COMMON_WORDS = {"min", "time", "count", "fraction", "class", "names", "relay"}
_QUALIFIERS = "gps|gnss|baro|pos|minimum|min|max|msl|agl|asl|number|num|time|index|list"
_FILLER_WORDS = {*_QUALIFIERS.split("|"), "n", "of", "per", "in", "is", "id", "name"}
_AFFIX = re.compile(
    rf"^(?!minimum$|minutes$)({_QUALIFIERS})(?=..)|(?<=...)({_QUALIFIERS}|[kmg]bps|k?wh|mah|(?<!o)id)$"
)
# Quantities and attributes that no optional column holds. One that is missing here causes a refusal.
_OTHER_SUBJECTS = frozenset(
    re.findall(
        r"\w+",
        "acc precision resolution drift distance dist range "
        "radius diameter width beamwidth depth spacing area coverage cover age x y easting northing "
        "latitude lat longitude lon azimuth heading bearing course groundspeed voltage temperature "
        "gain weights file files recordings deployment type kind model make "
        "vendor manufacturer owner serial firmware version status date utc fiber fibre road "
        "odometer displacement separation east north hacc vacc eph epv volume wingspan aperture "
        "wavelength rain rainfall slew polarization freq frequency fft temp health "
        "chemistry brand changed replaced warranty tether cable rope transect trip leg visibility "
        "tilt band state source last service clock zone",
    )
)
_ATTRIBUTES = {"accuracy", "error", "uncertainty", "std", "sigma", "cost", "price"}  # in any unit
_OTHER_DIMENSIONS = {"voltage", "temp", "temperature", "freq", "frequency"}
_CHARGE_WORDS = {"level", "soc", "charge", "remaining", "cycles"}  # other subjects of a battery
# These have a height, a capacity or a data rate of their own.
_OTHER_OBJECTS = {"wave", "snow", "fence", "cover", "sd", "card"}
_OTHER_STREAMS = {"audio", "last", "fiber", "fibre", "serial", "file", "recordings"}
_OTHER_INTERVALS = {"deployment", "file", "date", "utc"}  # Their start is no offset in a recording.
_PREPOSITION = re.compile(r"\b(?:above|below|over|at|in|of|per)\b")
# These measure the subject that another word names, as in `pass_length_s` and `clip_length_s`.
_MEASURES = {"length", "duration", "peak"}

# A hash table in shared memory, because the forked tasks of a sweep all read the same files.
_reported_digests = mmap.mmap(-1, 256 * 32)
_logger = logging.getLogger(__name__)


def find_intended_column(
    name: str,
    absent_columns: Iterable[str],
    required_columns: Iterable[str] = (),
    *,
    is_spelling_only: bool = False,
    read_cells: Callable[[str], list[str]] = lambda name: [],
) -> str | None:
    """Return the absent column that the unknown column `name` could be, if any.

    `read_cells` returns some cells of a column, and is called only if its name resembles one.
    """
    if is_ignored_column(name) or not get_reader_rules().is_strict:
        return None
    columns = _rank_columns(name, absent_columns, required_columns, is_spelling_only)
    if not columns:
        return None
    cells = read_cells(name)
    if are_dates(cells):
        return None
    if cells and not any(cells):  # An export keeps the column of dates that nobody has entered.
        columns = [column for column in columns if column not in ("start_s", "end_s")]
    if are_words(cells):  # A fraction or a flag may be written as `yes` or `always`.
        columns = [column for column in columns if _find_dimension(column) in (None, "fraction")]
    if not may_be_fractions(cells):
        columns.sort(key=lambda column: _find_dimension(column) == "fraction")
    return next(iter(columns), None)


def _rank_columns(
    name: str,
    absent_columns: Iterable[str],
    required_columns: Iterable[str],
    is_spelling_only: bool,
) -> list[str]:
    """Return the `absent_columns` that `name` resembles, with the closest first."""
    key, format_version = normalize_column(name), get_reader_rules().format_version
    columns = {normalize_column(column): column for column in absent_columns}
    if format_version >= 6 and not is_spelling_only:
        dimension = _parse_name(name)[1]
        columns = {k: c for k, c in columns.items() if dimension in (None, _find_dimension(c))}
    if matches := difflib.get_close_matches(key, columns, 1, cutoff=0.8):
        return [columns[matches[0]]]
    if is_spelling_only:
        return []
    if format_version < 6:
        return [column for column in columns.values() if is_format_5_synonym(key, column)]
    table_words = {word for column in required_columns for word in _parse_name(column)[0]}
    scores = {column: _score_match(name, column, table_words) for column in columns.values()}
    return sorted(filter(scores.__getitem__, scores), key=scores.__getitem__, reverse=True)


def report_unused_columns(source: str, names: Iterable[str]) -> None:
    """Warn once of `names`, except blank ones and notes."""
    unused = [name for name in names if normalize_column(name) and not is_ignored_column(name)]
    message = f"{source}: unused columns: {', '.join(repr(name[:80]) for name in unused)}"
    digest = hashlib.sha256(message.encode(errors="replace")).digest()
    offset = digest[0] * len(digest)
    if unused and _reported_digests[offset : offset + len(digest)] != digest:
        _reported_digests[offset : offset + len(digest)] = digest
        _logger.warning("%s", message)


def _parse_name(name: str) -> tuple[list[str], str | None]:
    """Return the words without the unit, and the unit's dimension."""
    text = normalize("NFKC", name[:200]).replace("°", " deg ").replace("%", " percent ")
    text = re.sub(r"(?<=[a-z]{2})(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z]{2})", " ", text).casefold()
    words = re.findall(r"[^\W\d_]+", text)
    text = " ".join(part for word in words for part in _AFFIX.split(word) if part)
    text = text.replace(
        "duty cycle", "dutycycle"
    )  # It is a fraction, although a cycle is a period.
    for dimension, pattern in _UNITS.items():
        # Alone, a letter is rather a variable, such as `h` for a height.
        if len(text) > 1 and (match := re.search(rf"\b({pattern})$", text)):
            return text[: match.start()].split(), dimension
    return text.split(), "count" if re.match("(n|num|number) ", text) else None


def _find_dimension(column: str) -> str | None:
    words, dimension = _parse_name(column)
    return dimension or _IMPLIED_DIMENSIONS.get(words[-1])


def _score_match(name: str, column: str, table_words: Collection[str]) -> int:
    """Return 0 if `name` cannot be `column`, and otherwise more for each word in common."""
    words, dimension = _parse_name(name)
    column_words, column_dimension = _parse_name(column)[0], _find_dimension(column)
    subjects = {*column_words, *(["kbit"] if column_dimension == "data rate" else [])}
    specific = {word for word in subjects if word not in _COMMON_WORDS and word not in table_words}
    own_words, common = set(specific), {word for word in column_words if word not in table_words}
    for meaning in _MEANINGS:
        specific_words, _, common_words = map(str.split, meaning.partition("|"))
        if specific_words[0] in subjects and specific_words[0] not in table_words:
            specific.update(set(specific_words) - _COMMON_WORDS)
            common.update(common_words)
    objects = _OTHER_OBJECTS | (_OTHER_STREAMS if column_dimension == "data rate" else set())
    other_subjects = {*_OTHER_SUBJECTS, *_ATTRIBUTES, *objects}
    other_subjects |= {"id", "name"} if column_dimension else set()
    other_subjects |= _CHARGE_WORDS if column_dimension == "energy" else set()
    # The subject is the last known word of the first phrase that has one: `in_service_altitude`.
    matches = {word for word in words if _score_word(word, specific, own_words)}
    phrases = map(str.split, _PREPOSITION.split(" ".join(words)))
    phrase = next((each for each in phrases if {*each} & {*matches, *other_subjects}), [])
    suffix = itertools.takewhile(lambda word: word not in matches, reversed(phrase))
    # Such a unit names the subject itself, as in `deployment_wh`.
    others = {*suffix} & (_ATTRIBUTES if dimension in ("energy", "data rate") else other_subjects)
    if own_words.isdisjoint(phrase):
        owner = words[words.index("of") :] if "of" in words else []  # as in `height_of_snow`
        others |= objects.intersection(phrase + owner)
    if not dimension:
        others |= _OTHER_DIMENSIONS.intersection(phrase)
        others |= _OTHER_INTERVALS.intersection(phrase) if own_words & {"start", "end"} else set()
    if others - specific - common:
        return 0
    measures = _MEASURES.intersection(words) - common
    subject_words = [word for word in words if word not in _FILLER_WORDS | measures]
    score = sum(_score_word(word, specific, own_words) for word in subject_words)
    is_common = [any(_is_form_of(word, other) for other in common) for word in subject_words]
    if any(is_common) and all(
        is_match or word in table_words
        for word, is_match in zip(subject_words, is_common, strict=True)
    ):
        score += 1
    score += "".join(words) in specific
    if dimension and not _MEASURES.intersection(words):
        score += dimension not in _DIMENSIONLESS or not words
    # Its pattern also divides a compound such as `hMSL` or `rtk_z`, whose parts are too short here.
    if column == "altitude_m" and not score:
        score = is_format_5_synonym(normalize_column(name), column)
    return score and score + len(set(words).intersection(column_words))


def _score_word(word: str, specific_words: set[str], own_words: set[str]) -> int:
    """Add 1 if `word` is a form of one of `specific_words`, and 1 if it begins one of `own_words`."""
    is_prefix = len(word) > 2 and any(other.startswith(word) for other in own_words)
    return any(_is_form_of(word, other) for other in specific_words) + is_prefix


def _is_form_of(word: str, other: str) -> bool:
    """Return whether `word` is `other`, its plural, or a compound that has it."""
    return (
        word in (other, f"{other}s", f"{other}es")
        or (len(other) >= 5 and word.startswith(other))
        or (len(other) >= 6 and word.endswith((other, f"{other}s")))
    )
