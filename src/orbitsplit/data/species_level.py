"""Finds the one directory level that can hold the species, or refuses a tree that has several."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from orbitsplit.data import directory_names
from orbitsplit.data.layout_template import Parts
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_name

_LISTED_NAME_COUNT = 4
_SHORT_DATE_PATTERNS = ("%y%m%d", "%d%m%y", "%m%d%y")
_DATE_PART = re.compile(r"\d+([-_.]\d\d){0,2}")  # a month, a day, a time or a recorder's number
_POSSIBLE_ID = re.compile(r"[1-9]\d{2,}")


class SpeciesLevel(NamedTuple):
    depth: int
    excluded_directories: set[Parts]  # Nothing below these has a species.
    warning: str


class _Level(NamedTuple):
    """`role` is `split`, `date`, `group`, `name` for a constant, or `species` if it could be that."""

    depth: int
    role: str
    names: set[str]


def find_species_level(directories: Collection[Parts]) -> SpeciesLevel:
    """Return the level of the species in `directories`, which are those that hold recordings."""
    excluded: set[Parts] = set()
    levels: list[_Level] = []
    readings: list[_Level] = []
    while names := _get_names(directories, depth := len(levels)):
        if not readings and (others := _find_excluded_names(directories, depth)):
            excluded |= {
                parts[: depth + 1] for parts in directories if others & {*parts[depth:][:1]}
            }
            directories = [parts for parts in directories if parts[: depth + 1] not in excluded]
            continue
        level = _Level(depth, _find_role(directories, names, levels, bool(readings)), names)
        is_nested = bool(readings) and _repeats_species(directories, level, readings[0])
        levels.append(level := level._replace(role="species") if is_nested else level)
        if is_nested or (
            level.role == "species"
            and not (readings and _is_subdivision(directories, depth, readings[-1].names))
        ):
            readings.append(level)
    if not readings:  # One species at most.
        readings = [level for level in levels if level.role == "name"][-1:]
    if len(readings) > 1:
        raise _create_error("several levels of directories could be the species", levels, readings)
    if not readings:
        cause = "the directories are splits, sites or dates, so no recording has a species"
        raise _create_error(cause, levels, [each for each in levels if each.role != "split"][-1:])
    depth, _, names = readings[0]
    if name := min(filter(_is_reserved, names), default=None):
        cause = f"the directory {name!r} may be a date, a site or a split, beside the species"
        raise _create_error(
            cause, levels, [each for each in levels[depth:] if each.role != "split"]
        )
    return SpeciesLevel(depth, excluded, _describe_skipped_numbers(levels[:depth]))


def _get_names(directories: Iterable[Parts], depth: int) -> set[str]:
    return {parts[depth] for parts in directories if len(parts) > depth}


def _get_children(directories: Iterable[Parts], depth: int) -> dict[str, set[str]]:
    """Return the normalised names of the subdirectories of each name at `depth`."""
    children: dict[str, set[str]] = defaultdict(set)
    for parts in directories:
        if len(parts) > depth:
            children[parts[depth]].update(map(normalize_name, parts[depth + 1 : depth + 2]))
    return children


def _share_species(directories: Iterable[Parts], depth: int) -> bool:
    """Return whether one name occurs below two of the directories at `depth`."""
    pairs = {
        (parts[: depth + 1], normalize_name(name))
        for parts in directories
        for name in parts[depth + 1 :]
        if not (directory_names.get_split(name) or directory_names.is_date_or_group(name))
    }
    return len(pairs) > len({name for _, name in pairs})


def _repeats_species(directories: Iterable[Parts], level: _Level, species: _Level) -> bool:
    """Return whether a directory of `level` has the name of another species, as in `backup/owl`."""
    keys = set(map(normalize_name, species.names))
    return level.role in ("species", "name") and any(
        normalize_name(name) in keys
        and normalize_name(name) != normalize_name(parts[species.depth])
        for parts in directories
        for name in parts[level.depth :][:1]
    )


def _find_excluded_names(directories: Collection[Parts], depth: int) -> set[str]:
    """Return the names at `depth` that hold other recordings than the labelled ones."""
    children = _get_children(directories, depth)
    if unlabelled := set(filter(directory_names.is_unlabelled, children)):
        return unlabelled
    parents = [name for name in children if children[name]]
    if len(parents) == 1 and "audio" in directory_names.list_words(parents[0]):
        return children.keys() - parents if len(children[parents[0]]) >= len(children) else set()
    named = [name for name in children if "soundscape" not in name.casefold()]
    if not any(_are_splits(names, bool(parents)) for names in (children, named) if names):
        return set()
    # Soundscapes, and directories beside the splits, count only if they have one of the species.
    others = {
        n for n in children if "soundscape" in n.casefold() or not directory_names.get_split(n)
    }
    deeper = [parts for parts in directories if len(parts) > depth + 1]
    species = {normalize_name(parts[-1]) for parts in deeper if parts[depth] not in others}
    shared = {parts[depth] for parts in deeper if normalize_name(parts[-1]) in species}
    return others - shared if species else set()


def _are_splits(names: Collection[str], has_other_level: bool) -> bool:
    """Beside other names, two splits must have the same affix: `train` alone is also a sound."""
    parsed = set(filter(None, map(directory_names.parse_split, names)))
    if all(map(directory_names.get_split, names)):
        return has_other_level or len({split for split, _ in parsed}) > 1
    return len(parsed) > len({affix for _, affix in parsed})


def _find_role(
    directories: Collection[Parts], names: set[str], levels: list[_Level], is_below_species: bool
) -> str:
    depth = len(levels)
    children = _get_children(directories, depth)
    has_other_level = is_below_species or any(children.values())
    if _are_splits(names, has_other_level) and not _has_unrelated_splits(children):
        return "split"
    if all(map(directory_names.is_date, names)):
        return "date"
    if all(map(directory_names.is_date_or_group, names)):
        return "group"
    is_mixed = not is_below_species and len(set(map(bool, children.values()))) > 1
    if all(map(_DATE_PART.fullmatch, names)) and not is_mixed:
        has_species = is_below_species or all(children.values())
        is_shared = is_below_species or len(names) == 1 or _share_species(directories, depth)
        if _are_numeric_dates(names, levels, has_species, is_shared):
            return "date"
    if len(names) > 1:
        return "species"
    if directory_names.list_words(min(names)) == ["audio"]:
        return "group"
    # Below several sites or dates, it may be their only species, unless they share deeper names.
    is_repeated = bool(levels) and levels[-1].role != "split" and len(levels[-1].names) > 1
    is_container = is_below_species or not is_repeated or _share_species(directories, depth)
    return "name" if is_container else "species"


def _has_unrelated_splits(children: dict[str, set[str]]) -> bool:
    """Return whether two directories of one split have subdirectories, but none in common."""
    by_split = defaultdict(list)
    for name, names in children.items():
        if names and (split := directory_names.get_split(name)):
            by_split[split].append(names)
    return any(
        len(sets) > 1 and sum(map(len, sets)) == len(set().union(*sets))
        for sets in by_split.values()
    )


def _are_numeric_dates(
    names: set[str], levels: list[_Level], has_species: bool, is_shared: bool
) -> bool:
    """Return whether the numbers `names` are dates or their parts, although ids are numbers too.

    `has_species` tells whether another level can hold the species, and `is_shared` whether those
    recur below several of `names`.
    """
    if all(map(directory_names.is_year, names)):
        return True
    is_below_date = bool(levels) and levels[-1].role == "date"
    are_possible_ids = all(map(_POSSIBLE_ID.fullmatch, names))
    is_padded = any(name.startswith("0") and len(name) > 1 for name in names)
    if is_below_date and not are_possible_ids and max(map(len, names)) <= 8:
        return is_padded or (has_species and max(map(len, names)) <= 2)
    if any(directory_names.are_short_dates(names, pattern) for pattern in _SHORT_DATE_PATTERNS):
        is_documented = is_shared and directory_names.are_short_dates(names, "%y%m%d")
        return not has_species or is_padded or is_documented
    is_below_day = is_below_date and (
        [level.role for level in levels[-3:]] == ["date"] * 3
        or all(map(directory_names.contains_date, levels[-1].names))
    )
    return is_below_day and has_species and is_shared and max(map(len, names)) < 6


def _is_subdivision(directories: Collection[Parts], depth: int, species: set[str]) -> bool:
    """Return whether the names at `depth` only divide `species`, which are at a level above them.

    Species would recur below several parents, or would hold most of the tree's recordings.
    """
    directories = [
        parts[:depth] if any(map(_is_reserved, parts[depth:][:1])) else parts
        for parts in directories
    ]
    names = _get_names(directories, depth)
    if len(names) < 2:
        return True
    parents = {parts[:depth] for parts in directories}
    if len({parts[: depth + 1] for parts in directories if parts[depth:]}) > len(
        set(map(normalize_name, names))
    ):
        return False
    filled_count = len({parts for parts in directories if len(parts) <= depth})
    is_serial = directory_names.are_serial(names) and (
        len(species) == 1 or not directory_names.are_serial(species)
    )
    return is_serial or filled_count > len(names) or filled_count == len(parents)


def _is_reserved(name: str) -> bool:
    split, affix = directory_names.parse_split(name) or ("train", "")
    return (
        (directory_names.is_date_or_group(name) and not name.isalpha() and not name.isdecimal())
        or directory_names.contains_date(name)
        or (split != "train" and affix in ("", "audio", "set", "data", "soundscapes"))
    )


def _describe_skipped_numbers(levels: list[_Level]) -> str:
    """The manual's `260501/owl/` has the structure of an id with a site."""
    for _, _, names in levels:
        numbers = sorted(n for n in names if _POSSIBLE_ID.fullmatch(n) and len(n) <= 6)
        if len(numbers) == len(names) > 1 and not all(
            len(n) == 4 and directory_names.is_year(n) for n in names
        ):
            return (
                f"the directories {numbers[0]!r} and {numbers[1]!r} are read as dates or recorders, "
                "and those below them as species; if the numbers are species' ids, give --layout"
            )
    return ""


def _name_field(level: _Level) -> str:
    """No suggested layout ignores a level that has a split, because that would train on it."""
    if any(map(directory_names.get_split, level.names)):
        return "split"
    return "group" if level.role == "species" else level.role


def _create_error(cause: str, levels: list[_Level], readings: list[_Level]) -> InputError:
    lines = []
    for reading in readings:
        fields = ["species" if level is reading else _name_field(level) for level in levels]
        layout = "/".join(f"{{{field}}}" for field in fields)
        layout = re.sub(r"(/\{(group|date|name)\})+$", "", layout)
        names = sorted(reading.names)
        listed = ", ".join(map(repr, names[:_LISTED_NAME_COUNT]))
        others = f" and {count} others" if (count := len(names) - _LISTED_NAME_COUNT) > 0 else ""
        lines.append(f"\n  --layout '{layout}' gives the species {listed}{others}")
    return InputError(
        f"{cause}; state the layout, or import an index{''.join(lines)}\n"
        "Each level is {species}, {split}, {sensor} or any other name in braces, which is ignored. "
        "A name without braces imports only that directory, as in '{species}/confirmed'"
    )
