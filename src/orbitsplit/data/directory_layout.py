"""Takes each file's species and split from the names of its directories."""

import itertools
import math
import os
import re
import statistics
from dataclasses import replace
from datetime import datetime
from pathlib import Path

from orbitsplit.data.recording import MAX_RECORDING_COUNT, SPLIT_NAMES, Recording
from orbitsplit.data.recording_finder import AUDIO_SUFFIXES
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_column, normalize_name

_CONTAINER = "(?:audio|clips|data|dataset|files|recordings|set|soundscapes?|split|wavs?)"
_SPLIT_AFFIX = f"(?:(?:short|long|raw|labell?ed)?{_CONTAINER})?"
_SPLIT = re.compile(f"{_SPLIT_AFFIX}({'|'.join(SPLIT_NAMES)}){_SPLIT_AFFIX}")
_LABELLED = "(labell?ed|annotated|sorted|classified)"
_UNLABELLED = re.compile(f"{_SPLIT_AFFIX}un{_LABELLED}{_SPLIT_AFFIX}")
_MONTH = (
    "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|"
    "oct(ober)?|nov(ember)?|dec(ember)?|spring|summer|autumn|fall|winter)"
)
# Unlike a bare number, none of these is a taxon's id.
_DATE = re.compile(
    r"(19|20)\d\d[-_. ](w?\d\d?([-_. ]\d\d?)?|(19|20)\d\d)([-_ t][\d:._-]+z?)?"
    r"|(19|20)\d\d[01]\d[0-3]\d[-_ t][\d:._-]+z?"
    r"|\d\d?[-_. ](\d\d?[-_. ](19|20)?|19|20)\d\d"
    rf"|[\d_. -]+{_MONTH}[\d_., -]*|{_MONTH}[\d_., -]+",
    re.IGNORECASE,
)
_EMBEDDED_DATE = re.compile(r"(?<!\d)(19|20)\d\d([-_.]?)(0[1-9]|1[0-2])\2[0-3]\d(?!\d)")
_NUMBERED_GROUP = re.compile(
    r"(batch|day|fold|location|month|night|part|plot|recorder|season|sensor|session|site|station"
    r"|week|year)[ _-]?\d+",
    re.IGNORECASE,
)
_MONTH_AND_DAY = "(0[1-9]|1[0-2])[0-3][0-9]|[0-3][0-9](0[1-9]|1[0-2])"
_SHORT_DATE = re.compile(rf"(\d\d({_MONTH_AND_DAY})|({_MONTH_AND_DAY})\d\d)(?!\d)")  # or an id
_YEAR = re.compile(r"(19|20)\d\d([01]\d([0-3]\d)?)?")  # with its month and day, if any
_GROUP = re.compile(
    rf"{_NUMBERED_GROUP.pattern}|{_SHORT_DATE.pattern}([-_ t]\d+)?"
    r"|(batch|day|fold|location|part|plot|recorder|sensor|site|station)[\W_].+"
    rf"|{_YEAR.pattern}|{_MONTH}|{_DATE.pattern}",
    re.IGNORECASE,
)
# A month, a day, a time or a recorder, below a date. Other six digits are a date or a taxon's id.
_DATE_PART = re.compile(r"(?!\d{6})\d\d?([-_.]?\d\d){0,2}|[0-3]\d([0-5]\d){2}")
_POSSIBLE_ID = re.compile(r"(?!(19|20)\d\d$)\d{3,6}")
_YEAR_OR_MONTH = re.compile(r"(^|/)(19|20)\d\d([-_. /]?\d\d?)?$")  # at the end of a path
_DATE_PATTERNS = ("%y%m%d", "%d%m%y", "%m%d%y", "%Y%m")  # of six digits
_MAX_GAP_DAYS = 93  # between the dates of a quarterly survey
_SOUND_TYPE = re.compile(r"(?<![a-z])(song|call|alarm|drumming)s?(?![a-z])", re.IGNORECASE)
_DIRECTION = re.compile("(north|south|east|west)(east|west)?", re.IGNORECASE)

_Parts = tuple[str, ...]


def list_files(source: Path) -> list[Path]:
    """Hidden directories are ignored, and so are hidden files without a common audio suffix."""
    tree = _read_tree(source)
    return [source.joinpath(*parts, name) for parts, names in tree.items() for name in names]


def label_by_directory(source: Path) -> tuple[list[Recording], InputError | None]:
    """Return `list_files(source)`, each with the species that one of its directories names.

    In an ambiguous layout, no file has a species. Its error applies unless annotations label them.
    """
    tree = _read_tree(source)
    audio_directories = [parts for parts, names in tree.items() if any(map(_is_audio, names))]
    try:
        species, layout_error = _find_species(audio_directories or list(tree), list(tree)), None
    except InputError as error:
        species, layout_error = {}, error
    warning = _describe_skipped_numbers(species)
    return [
        Recording(
            source.joinpath(*parts, name),
            "/".join((*parts, name)),
            species.get(parts, ""),
            skip_reason="" if parts in species else "not in a species subdirectory",
            is_labelled_by_directory=True,
            warning=warning,
        )
        for parts, names in tree.items()
        for name in names
    ], layout_error


def _describe_skipped_numbers(species: dict[_Parts, str]) -> str:
    """No name tells `260501/owl/` from an id with a site, but an id has no leading zero."""
    parents = {parent for parts, name in species.items() for parent in parts[: parts.index(name)]}
    numbers = sorted(filter(_POSSIBLE_ID.fullmatch, parents))
    if len(numbers) < 2 or numbers[0].startswith("0"):
        return ""
    return (
        f"the directories {numbers[0]!r} and {numbers[1]!r} are read as dates or times, and those "
        "below them as species; if the numbers are species' ids, import an index"
    )


def assign_directory_splits(recordings: list[Recording]) -> list[Recording]:
    """Follow the directories of the splits, if there is one for training and another."""
    rows = [row for row in recordings if not row.skip_reason or row.is_unannotated_time]
    names = {row.name for row in rows if _is_audio(row.name)} or {row.name for row in rows}
    directories = {tuple(name.split("/")[:-1]) for name in names}
    for depth in range(max(map(len, directories), default=0)):
        splits = {_get_split(parts, depth) for parts in directories}
        has_one_parent = len({p[:depth] for p in directories if len(p) >= depth}) == 1
        if "train" in splits and splits - {"train", None} and (has_one_parent or all(splits)):
            return [_assign_split(row, depth, "test" in splits) for row in recordings]
    return recordings


def _assign_split(recording: Recording, depth: int, has_test_split: bool) -> Recording:
    split = _get_split(tuple(recording.name.split("/")[:-1]), depth)
    if split is None:
        reason = "outside the split directories"
        if not recording.is_unannotated_time:
            reason = recording.skip_reason or reason
        return Recording(recording.path, recording.label, "", skip_reason=reason)
    if split == "validation" and not has_test_split:
        warning = "no test directory has labels, so the validation directory is the test split"
        warning = f"{recording.warning}; {warning}".removeprefix("; ")
        return replace(recording, split="test", warning=warning)
    return replace(recording, split=split)


def _get_split(parts: _Parts, depth: int) -> str | None:
    match = _SPLIT.fullmatch(normalize_column(parts[depth])) if depth < len(parts) else None
    return SPLIT_NAMES[match[1]] if match else None


def _is_unlabelled(parts: _Parts) -> bool:
    return any(_UNLABELLED.fullmatch(normalize_column(name)) for name in parts)


def _is_container(name: str) -> bool:
    """Return whether `name` is such as `audio` or `train_audio`."""
    key = normalize_column(name)
    return key not in ("", *SPLIT_NAMES) and bool(
        _SPLIT.fullmatch(key) or re.fullmatch(f"{_SPLIT_AFFIX}|{_LABELLED}", key)
    )


def _find_species(audio_directories: list[_Parts], directories: list[_Parts]) -> dict[_Parts, str]:
    """Soundscapes are sorted by site, unless they share a species with the other recordings."""
    depth, root = _find_species_depth(audio_directories)
    species = {
        parts: parts[depth]
        for parts in directories
        if parts[depth:] and parts[: len(root)] == root and not _is_unlabelled(parts[: depth + 1])
    }
    soundscapes = {parts for parts in species if "soundscape" in "".join(parts[:depth]).lower()}
    others = species.keys() - soundscapes & {*audio_directories}
    keys = {normalize_name(species[parts]) for parts in others}
    if keys and keys.isdisjoint(normalize_name(species[parts]) for parts in soundscapes):
        species = {parts: name for parts, name in species.items() if parts not in soundscapes}
    names = (species[parts] for parts in species.keys() & audio_directories)
    if name := min(filter(_NUMBERED_GROUP.fullmatch, names), default=None):
        raise InputError(
            f"the directory {name!r} may be a site or a batch, but it is at the level of the "
            "species; move it, or import an index"
        )
    return species


def _find_species_depth(directories: list[_Parts]) -> tuple[int, _Parts]:
    """Return the level below those of splits and groups, and the directory with all species.

    Beside species, "train" is a sound.
    """
    species_depth, is_below_date = 0, False
    root: _Parts = ()
    for depth in range(max(map(len, directories))):
        directories = [parts for parts in directories if not _is_unlabelled(parts[: depth + 1])]
        if not (names := {parts[depth] for parts in directories if len(parts) > depth}):
            break
        has_next_level = any(len(parts) > depth + 1 for parts in directories)
        splits = {_get_split((name,), 0) for name in names}
        are_date_parts = is_below_date and has_next_level and all(map(_DATE_PART.fullmatch, names))
        is_grouping = are_date_parts or all(splits) or all(map(_GROUP.fullmatch, names))
        is_grouping |= len(names) == 1 and _is_container(*names)
        are_dates = all(map(_DATE.fullmatch, names))
        are_groups = are_dates or all(map(_NUMBERED_GROUP.fullmatch, names))
        if len(splits - {None}) > 1 or (is_grouping and has_next_level) or are_groups:
            if all(map(str.isdecimal, names)):
                _check_numeric_groups(directories, depth, is_below_date)
            species_depth = depth + 1
            is_below_date = are_dates or all(name[0].isdigit() for name in names)
        elif len(names) > 1:
            if container := _find_container(directories, depth):
                root, species_depth = container, depth + 1
                directories = [parts for parts in directories if parts[: depth + 1] == root]
                continue
            _check_unknown_splits(directories, depth)
            _check_dates(directories, depth, is_below_date)
            break
    return species_depth, root


def _find_container(directories: list[_Parts], depth: int) -> _Parts | None:
    """Return a directory such as `train_audio`, if it has all subdirectories and most names."""
    children = {parts[: depth + 2] for parts in directories if len(parts) > depth + 1}
    parents = {parts[:-1] for parts in children}
    names = {parts[depth] for parts in directories if len(parts) > depth}
    other_names = set(itertools.filterfalse(_is_container, names))
    for parent in sorted(parents):
        if _is_container(parent[-1]) or (_get_split(parent, depth) and len(other_names) == 1):
            if len(parents) == 1 and len(children) > len(other_names - {parent[-1]}):
                return parent
            raise InputError(
                f"the directory {'/'.join(parent)!r} is no species, but others beside it may be; "
                "import the directory that holds the species, or an index"
            )
    return None


def _check_dates(directories: list[_Parts], depth: int, is_below_date: bool) -> None:
    """Refuse a date among the species, and numbers that may be months or days."""
    names = sorted({parts[depth] for parts in directories if len(parts) > depth})
    children = [
        {
            parts[depth + 1]
            for parts in directories
            if parts[depth:][:1] == (name,) and parts[depth + 1 :]
        }
        for name in names[:2]
    ]
    are_padded = all(re.fullmatch("[0-3][0-9]", name) for name in names) and names[0][0] == "0"
    if are_padded and (is_below_date or len(children[0] & children[1]) > 1):
        dates = names
    else:
        parents = {parts[depth] for parts in directories if len(parts) > depth + 1}
        dates = [*filter(_DATE.fullmatch, names), *filter(_EMBEDDED_DATE.search, sorted(parents))]
        short_dates = [*filter(_SHORT_DATE.match, sorted(parents))]
        dates += short_dates if 2 * len(short_dates) > len(names) else ()
    if dates:
        raise InputError(
            f"the directory {dates[0]!r} may be a date, but it is at the level of the species; "
            "put each species in a directory below its date, or import an index"
        )


def _check_numeric_groups(directories: list[_Parts], depth: int, is_below_date: bool) -> None:
    """A number is a date only if its recordings are in subdirectories. It may be a taxon's id."""
    if parts := next((parts for parts in directories if len(parts) == depth + 1), None):
        raise InputError(
            f"the directory {'/'.join(parts)!r} may be a date or a species, because it holds "
            "recordings and others like it hold directories; move them, or import an index"
        )
    pairs = {
        (parts[depth], child)
        for parts in directories
        for child in parts[depth + 1 :]
        if child == parts[-1]
        or not (_is_container(child) or _GROUP.fullmatch(child) or _get_split((child,), 0))
    }
    names, children = {name for name, _ in pairs}, {child for _, child in pairs}
    parents = {"/".join(parts[:depth]) for parts in directories if len(parts) > depth}
    is_below_day = is_below_date and not all(map(_YEAR_OR_MONTH.search, parents))
    if len(names) < 2 or (is_below_day and min(names).startswith("0")):  # No id has a leading zero.
        return
    has_sites = all(map(_POSSIBLE_ID.fullmatch, names)) and all(map(_DIRECTION.fullmatch, children))
    if all(len(name) != 6 or _YEAR.fullmatch(name) for name in names):
        if not has_sites:
            return
        cause = "each subdirectory names a direction"
    elif len(pairs) == len(children) and (not is_below_day or all(map(_SHORT_DATE.match, names))):
        cause = "it has no subdirectory in common with others like it"
    elif not is_below_day and all(
        _measure_median_gap(names, pattern) > _MAX_GAP_DAYS for pattern in _DATE_PATTERNS
    ):
        cause = "it and others like it are too far apart for the dates of a survey"
    elif has_sites or all(map(_SOUND_TYPE.search, children)):
        cause = "each subdirectory names a type of sound or a direction"
    else:
        return
    raise InputError(
        f"the directory {min(names)!r} may be a date or a species, because {cause}; write dates "
        "as 2026-05-01, or import an index"
    )


def _measure_median_gap(names: set[str], date_pattern: str) -> float:
    """Return the days between successive dates, or infinity if a name is no date of that pattern."""
    try:
        dates = sorted(datetime.strptime(name, date_pattern) for name in names)
    except ValueError:
        return math.inf
    return statistics.median_low((end - start).days for start, end in itertools.pairwise(dates))


def _check_unknown_splits(directories: list[_Parts], depth: int) -> None:
    """Refuse a split's name that has a sibling's subdirectories, or as many as all siblings."""
    children = {parts[depth]: set[str]() for parts in directories if len(parts) > depth}
    for parts in (parts for parts in directories if len(parts) > depth + 1):
        if not (_GROUP.fullmatch(parts[depth + 1]) or _get_split(parts, depth + 1)):
            children[parts[depth]].add(parts[depth + 1])
    total_count = sum(max(len(names), 1) for names in children.values())
    splits = [name for name in children if _get_split((name,), 0) and len(children[name]) > 1]
    for name, sibling in itertools.product(splits, children):
        is_shared = len(children) <= 5 and len(children[name] & children[sibling]) > 1
        if sibling != name and (is_shared or 2 * len(children[name]) >= total_count):
            raise InputError(
                f"the directories {name!r} and {sibling!r} may be splits or species, because the "
                "subdirectories of the first may be species; name the splits train, validation "
                "and test, or import an index"
            )


def _is_audio(name: str) -> bool:
    return name.lower().endswith(AUDIO_SUFFIXES)


def _read_tree(source: Path) -> dict[_Parts, list[str]]:
    """Return the files' names by their directory's path relative to `source`."""

    def raise_input_error(error: OSError) -> None:
        raise InputError(f"{error.filename}: {error.strerror}")

    tree, file_count = {}, 0
    for directory_name, subdirectories, file_names in os.walk(
        source, onerror=raise_input_error, followlinks=True
    ):
        directory = Path(directory_name)
        parts = directory.relative_to(source).parts
        ancestors = {source.joinpath(*parts[:depth]).resolve() for depth in range(len(parts) + 1)}
        subdirectories[:] = sorted(
            name
            for name in subdirectories
            if not name.startswith(".") and (directory / name).resolve() not in ancestors
        )
        tree[parts] = sorted(n for n in file_names if not n.startswith(".") or _is_audio(n))
        file_count += len(tree[parts])
        if file_count > MAX_RECORDING_COUNT:
            raise InputError(f"{source}: exceeds the limit of {MAX_RECORDING_COUNT} files")
    return tree
