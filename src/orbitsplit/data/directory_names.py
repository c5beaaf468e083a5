"""Recognises the directory names that the manual reserves: splits, dates, folds and sites.

A name that is not recognised may be a species. So a gap in these patterns adds a reading of the
tree, which causes a refusal instead of a wrong class.
"""

import functools
import itertools
import re
import statistics
from collections.abc import Collection
from datetime import datetime

from orbitsplit.data.recording import SPLIT_NAMES

_SPLIT_WORD = re.compile(rf"\b({'|'.join(SPLIT_NAMES)})(?:set|data|audio)?\b")
_GROUP = re.compile(
    r"(batch|fold|location|plot|recorder|sensor|site|station)([\W_].+|\d+)"
    r"|(day|month|night|part|season|session|week|year)[ _-]?\d+",
    re.IGNORECASE,
)
_MONTH = (
    "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|"
    "oct(ober)?|nov(ember)?|dec(ember)?|spring|summer|autumn|fall|winter)"
)
_FULL_DATE = r"(19|20)\d\d(?P<separator>[-_.]?)(0[1-9]|1[0-2])(?P=separator)[0-3]\d"
_DATE = re.compile(
    r"(19|20)\d\d[-_. ](w?\d\d?([-_. ]\d\d?)?|(19|20)\d\d)([-_ t][\d:._-]+z?)?"
    rf"|{_FULL_DATE}([-_ t]?[\d:._-]{{2,}}z?)?|\d{{6}}[-_ t]\d{{4,6}}"
    r"|\d\d?[-_. ](\d\d?[-_. ](19|20)?|19|20)\d\d|[0-3]\d[0-3]\d20\d\d"
    rf"|[\d_. -]*{_MONTH}[\d_., -]*",
    re.IGNORECASE,
)
_EMBEDDED_DATE = re.compile(rf"(?<!\d){_FULL_DATE}(?!\d)")
_UNLABELLED_WORD = re.compile("un(labell?ed|annotated|sorted|classified)")
_DENIAL = re.compile(
    r"^not\b|\b(absent|false|incorrect|misidentified|neg(atives?)?|reject(s|ed)?|wrong)\b"
)
_YEAR = re.compile(r"(19|20)\d\d(0[1-9]|1[0-2])?")  # with its month, if any
_SERIAL_NUMBER = re.compile(r"\d+|(?<=[\W_])[^\W\d_]$")
_FIRST_SURVEY_YEAR = 2020
_MAX_GAP_DAYS = 93  # between the dates of a quarterly survey


def list_words(name: str) -> list[str]:
    """Return the lower-case words of `name`, without its digits."""
    text = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).casefold()
    return re.findall(r"[^\W\d_]+", re.sub(r"(h[oe]ld)[\W_]out", r"\1out", text))


@functools.lru_cache(maxsize=2**16)
def parse_split(name: str) -> tuple[str, str] | None:
    """Return the split that `name` mentions and its other words, as ("test", "birds")."""
    text = " ".join(list_words(name))
    splits = [SPLIT_NAMES[word] for word in _SPLIT_WORD.findall(text)]
    if not splits or {"train", "test"} <= {*splits}:  # `train_test_split` holds both.
        return None
    # `train_val` is trained on. In DCASE's `dev_test`, the last word divides the first one's split.
    return "train" if "train" in splits else splits[-1], _SPLIT_WORD.sub("", text).strip()


def get_split(name: str) -> str | None:
    return parsed[0] if (parsed := parse_split(name)) else None


def is_unlabelled(name: str) -> bool:
    return any(map(_UNLABELLED_WORD.fullmatch, list_words(name)))


def is_denial(name: str) -> bool:
    """Return whether a directory `name` below a species holds a reviewer's rejected detections."""
    return bool(_DENIAL.search(" ".join(list_words(name))))


def is_date_or_group(name: str) -> bool:
    """Return whether `name` is a date, a fold or a site in a form that no taxon's id has."""
    return bool(_DATE.fullmatch(name) or _GROUP.fullmatch(name))


def is_date(name: str) -> bool:
    return bool(_DATE.fullmatch(name))


def is_year(name: str) -> bool:
    return bool(_YEAR.fullmatch(name))


def contains_date(name: str) -> bool:
    return bool(_EMBEDDED_DATE.search(name))


def are_short_dates(names: Collection[str], date_pattern: str) -> bool:
    """Return whether `names` are six digits in `date_pattern`, as recent and close as a survey's."""
    try:
        dates = sorted(datetime.strptime(name, date_pattern) for name in names)
    except ValueError:
        return False
    gaps_days = [(end - start).days for start, end in itertools.pairwise(dates)]
    return (
        all(len(name) == 6 for name in names)
        and dates[0].year >= _FIRST_SURVEY_YEAR
        and statistics.median_low(gaps_days or [0]) <= _MAX_GAP_DAYS
    )


def are_serial(names: Collection[str]) -> bool:
    """Return whether `names` differ only in numbers or a final letter, as `XC12` and `XC345` do."""
    return len({_SERIAL_NUMBER.sub("#", name.casefold()) for name in names}) == 1
