"""Takes each file's species and split from the names of its directories."""

import itertools
import os
import re
from dataclasses import replace
from pathlib import Path

from orbitsplit.data.recording import MAX_RECORDING_COUNT, SPLIT_NAMES, Recording
from orbitsplit.data.recording_finder import AUDIO_SUFFIXES
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_column

_SPLIT_AFFIX = "(?:audio|clips|data|dataset|files|recordings|set|soundscapes|split|wavs?)?"
_SPLIT = re.compile(f"{_SPLIT_AFFIX}({'|'.join(SPLIT_NAMES)}){_SPLIT_AFFIX}")
_GROUP = re.compile(
    r"(batch|day|fold|location|part|plot|recorder|sensor|site|station)(\d+|[\W_].+)"
    r"|(19|20)\d\d([-_.]?[01]\d([-_.]?[0-3]\d)?)?",
    re.IGNORECASE,
)

_Parts = tuple[str, ...]


def list_files(source: Path) -> list[Path]:
    """Hidden directories are ignored, and so are hidden files without a common audio suffix."""
    tree = _read_tree(source)
    return [source.joinpath(*parts, name) for parts, names in tree.items() for name in names]


def label_by_directory(source: Path) -> list[Recording]:
    """Return `list_files(source)`, each with the species that one of its directories names."""
    tree = _read_tree(source)
    audio_directories = [parts for parts, names in tree.items() if any(map(_is_audio, names))]
    depth = _find_species_depth(audio_directories or list(tree))
    return [
        Recording(
            source.joinpath(*parts, name),
            "/".join((*parts, name)),
            parts[depth] if len(parts) > depth else "",
            skip_reason="" if len(parts) > depth else "not in a species subdirectory",
            is_labelled_by_directory=True,
        )
        for parts, names in tree.items()
        for name in names
    ]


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
        return replace(recording, split="test", warning=warning)
    return replace(recording, split=split)


def _get_split(parts: _Parts, depth: int) -> str | None:
    match = _SPLIT.fullmatch(normalize_column(parts[depth])) if depth < len(parts) else None
    return SPLIT_NAMES[match[1]] if match else None


def _find_species_depth(directories: list[_Parts]) -> int:
    """Return the level below those of splits and groups. Beside species, "train" is a sound."""
    species_depth, level_count = 0, max(map(len, directories))
    for depth in range(level_count):
        names = {parts[depth] for parts in directories if len(parts) > depth}
        splits = {_get_split((name,), 0) for name in names}
        is_grouping = all(splits) or all(map(_GROUP.fullmatch, names))
        if len(splits - {None}) > 1 or (is_grouping and depth + 1 < level_count):
            if all(map(str.isdecimal, names)):
                _check_numeric_groups(directories, depth)
            species_depth = depth + 1
        elif len(names) > 1:
            _check_unknown_splits(directories, depth)
            break
    return species_depth


def _check_numeric_groups(directories: list[_Parts], depth: int) -> None:
    """A number is a date only if its recordings are in subdirectories. It may be a taxon's id."""
    if parts := next((parts for parts in directories if len(parts) == depth + 1), None):
        raise InputError(
            f"the directory {'/'.join(parts)!r} may be a date or a species, because it holds "
            "recordings and others like it hold directories; move them, or import an index"
        )


def _check_unknown_splits(directories: list[_Parts], depth: int) -> None:
    """Refuse a sibling of a split's directory that has the same species in it."""
    children: dict[str, set[str]] = {}
    for parts in (parts for parts in directories if len(parts) > depth + 1):
        if not (_GROUP.fullmatch(parts[depth + 1]) or _get_split(parts, depth + 1)):
            children.setdefault(parts[depth], set()).add(parts[depth + 1])
    for name, sibling in itertools.permutations(children, 2) if len(children) <= 5 else ():
        if _get_split((name,), 0) and len(children[name] & children[sibling]) > 1:
            raise InputError(
                f"the directories {name!r} and {sibling!r} may be splits or species, because they "
                "have the same subdirectories; name the splits train, validation and test, or "
                "import an index"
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
