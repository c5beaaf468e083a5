"""Takes each file's species, split and sensor from the names of its directories."""

import os
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from orbitsplit.data.directory_names import get_split, is_denial, list_words, parse_split
from orbitsplit.data.index_file import rank_sensor_names
from orbitsplit.data.layout_template import LayoutTemplate, Parts
from orbitsplit.data.recording import MAX_RECORDING_COUNT, Recording
from orbitsplit.data.recording_finder import AUDIO_SUFFIXES
from orbitsplit.data.species_level import find_species_level
from orbitsplit.errors import InputError
from orbitsplit.tables.names import parse_node_name

_APPLE_DOUBLE_PREFIX = "._"  # macOS stores the attributes of `NAME.wav` in `._NAME.wav`.
_NO_SPECIES_REASON = "not in a species subdirectory"

_Tree = dict[Parts, list[str]]


def list_files(source: Path) -> list[Path]:
    """Hidden directories are ignored, and so are hidden files without a common audio suffix."""
    tree = _read_tree(source)
    return [source.joinpath(*parts, name) for parts, names in tree.items() for name in names]


def label_by_directory(
    source: Path, layout: LayoutTemplate | None = None
) -> tuple[list[Recording], InputError | None]:
    """Return `list_files(source)`, each with the species that one of its directories names.

    In an ambiguous layout, no file has a species. Its error applies unless annotations label them.
    """
    tree, layout_error = _read_tree(source), None
    species: dict[Parts, str] = {}
    depth, warning = 0, ""
    try:
        if layout:
            species, depth = _match_species(tree, layout), layout.field_depths["species"]
        else:
            species, depth, warning = _infer_species(tree)
    except InputError as error:
        layout_error = InputError(f"{source}: {error}")
    denials = {
        parts: f"the directory {name!r} denies its species; --layout would use it"
        for parts in (() if layout else species)
        for name in filter(is_denial, parts[depth + 1 :])
    }
    return [
        Recording(
            source.joinpath(*parts, name),
            "/".join((*parts, name)),
            species.get(parts, ""),
            skip_reason=get_skip_reason(name, parts in species) or denials.get(parts, ""),
            species_depth=depth if parts in species else None,
            warning=warning,
        )
        for parts, names in tree.items()
        for name in names
    ], layout_error


def get_skip_reason(name: str, has_species: bool) -> str:
    if name.startswith(_APPLE_DOUBLE_PREFIX):
        return "it holds macOS's attributes of another file"
    return "" if has_species else _NO_SPECIES_REASON


def _match_species(tree: _Tree, layout: LayoutTemplate) -> dict[Parts, str]:
    if "species" not in layout.field_depths:
        raise InputError(f"layout = {layout.text!r} has no {{species}}, and no file is annotated")
    species = {parts: fields["species"] for parts in tree if (fields := layout.match_fields(parts))}
    if not species:
        example = "/".join(sorted(tree, key=len)[-1])
        raise InputError(f"layout = {layout.text!r} matches no directory, such as {example!r}")
    return species


def _infer_species(tree: _Tree) -> tuple[dict[Parts, str], int, str]:
    """Return each directory's species, the depth of that name, and a warning or no text."""
    directories = [parts for parts, names in tree.items() if any(map(_is_audio, names))]
    directories = directories or [parts for parts, names in tree.items() if names]
    if not any(directories):
        return {}, 0, ""
    depth, excluded, warning = find_species_level(directories)
    roots = {parts[:depth] for parts in directories}
    species = {
        parts: parts[depth]
        for parts in tree
        if parts[depth:]
        and parts[:depth] in roots
        and excluded.isdisjoint(parts[:count] for count in range(1, depth + 2))
    }
    return species, depth, warning


def apply_layout(recordings: list[Recording], layout: LayoutTemplate) -> list[Recording]:
    """Skip the recordings outside `layout`, and give the others their sensors."""
    fields = {parts: layout.match_fields(parts) for parts in {*map(_get_parts, recordings)}}
    names = [(fields[_get_parts(row)] or {}).get("sensor") for row in recordings]
    sensors = _number_sensors(
        {n for n, row in zip(names, recordings, strict=True) if n and _is_used(row)}
    )
    return [
        _skip_recording(row, f"outside the layout {layout.text!r}")
        if fields[_get_parts(row)] is None
        else replace(row, sensor=sensors.get(name or ""), sensor_name=name or "")
        for name, row in zip(names, recordings, strict=True)
    ]


def _number_sensors(names: set[str]) -> dict[str, int]:
    """Return the indices if each name has one, and otherwise the alphabetical ranks."""
    indices = {name: i for name in names if (i := parse_node_name(name, "sensor")) is not None}
    return (
        indices
        if len(indices) == len(names)
        else dict(zip(names, rank_sensor_names(list(names)), strict=True))
    )


def assign_directory_splits(
    recordings: list[Recording], layout: LayoutTemplate | None
) -> list[Recording]:
    """Follow the directories of the splits. Raise InputError if a test split would be trained on."""
    rows = list(filter(_is_used, recordings))
    rows = [row for row in rows if _is_audio(row.path.name)] or rows
    directories = {_get_other_parts(row) for row in rows}
    if layout and "split" in layout.field_depths:
        return _assign_splits(recordings, rows, lambda row: _get_stated_split_name(row, layout))
    depths = range(max(map(len, directories), default=0))
    # A level with several splits precedes one with a single name, as in `dev/train/` and `dev/test/`.
    candidates = [depth for depth in depths if _is_split_level(directories, depth)]
    split_depth = max(candidates, key=lambda d: len(_get_splits(directories, d)), default=None)
    for parts in sorted(directories):
        if split_depth is None or get_split(_get_name(parts, split_depth)) == "train":
            _check_held_out(parts, [depth for depth in depths if depth != split_depth])
    if split_depth is None:
        return recordings
    return _assign_splits(recordings, rows, lambda r: _get_name(_get_other_parts(r), split_depth))


def _get_stated_split_name(recording: Recording, layout: LayoutTemplate) -> str:
    name = (layout.match_fields(_get_parts(recording)) or {}).get("split", "")
    if name and not get_split(name) and _is_used(recording) and _is_audio(recording.path.name):
        raise InputError(
            f"layout = {layout.text!r}: the directory {name!r} is no split; rename it to train, "
            "validation or test"
        )
    return name


def _get_splits(directories: set[Parts], depth: int) -> set[str | None]:
    return {get_split(_get_name(parts, depth)) for parts in directories}


def _is_split_level(directories: set[Parts], depth: int) -> bool:
    """Files outside the splits are skipped only if the splits, with training, have one parent."""
    splits = _get_splits(directories, depth)
    parents = {parts[:depth] for parts in directories if len(parts) >= depth}
    has_one_parent = len(parents) == 1 and "" not in min(parents)
    return None not in splits or (has_one_parent and "train" in splits and len(splits) > 2)


def _check_held_out(parts: Parts, depths: list[int]) -> None:
    for name in (_get_name(parts, depth) for depth in depths):
        split, affix = parse_split(name) or ("train", "")
        if split == "test" or (split == "validation" and not affix and not _is_development(name)):
            raise InputError(
                f"the directory {name!r} may be a {split} split, but its recordings would be "
                "trained on; put all recordings in directories named train, validation and test "
                "at one level, give a --layout with {split}, or give --test-fraction to split all "
                "of them again"
            )


def _assign_splits(
    recordings: list[Recording], rows: list[Recording], get_name: Callable[[Recording], str]
) -> list[Recording]:
    """`rows` are the usable `recordings`, and `get_name` returns the directory of a row's split."""
    splits = {name: get_split(name) for name in {*map(get_name, recordings)}}
    used_names = {*map(get_name, rows)}
    if "train" not in map(splits.get, used_names):  # DCASE trains on `dev`, and tests on `eval`.
        for name in splits:
            if splits[name] == "validation" and _is_development(name):
                splits[name] = "train"
    used_splits = set(map(splits.get, used_names)) - {None}
    if used_splits <= {"train"}:
        return recordings
    return [_assign_split(row, splits[get_name(row)], "test" in used_splits) for row in recordings]


def _is_development(name: str) -> bool:
    words = list_words(name)
    return all(word.startswith("dev") for word in words if get_split(word))


def _assign_split(recording: Recording, split: str | None, has_test_split: bool) -> Recording:
    if split is None:
        return _skip_recording(recording, "outside the split directories")
    if split == "validation" and not has_test_split:
        warning = "no test directory has labels, so the validation directory is the test split"
        warning = f"{recording.warning}; {warning}".removeprefix("; ")
        return replace(recording, split="test", warning=warning)
    return replace(recording, split=split)


def _skip_recording(recording: Recording, reason: str) -> Recording:
    if not recording.is_unannotated_time and recording.skip_reason not in ("", _NO_SPECIES_REASON):
        reason = recording.skip_reason
    return Recording(recording.path, recording.label, "", skip_reason=reason)


def _is_used(recording: Recording) -> bool:
    return not recording.skip_reason or recording.is_unannotated_time


def _get_parts(recording: Recording) -> Parts:
    return tuple(recording.name.split("/")[:-1])


def _get_other_parts(recording: Recording) -> Parts:
    """Return the directory names with a blank for the species, which may be `train`."""
    parts = enumerate(_get_parts(recording))
    return tuple("" if depth == recording.species_depth else name for depth, name in parts)


def _get_name(parts: Parts, depth: int) -> str:
    return parts[depth] if depth < len(parts) else ""


def _is_audio(name: str) -> bool:
    return name.lower().endswith(AUDIO_SUFFIXES) and not name.startswith(_APPLE_DOUBLE_PREFIX)


def _read_tree(source: Path) -> dict[Parts, list[str]]:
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
        tree[parts] = sorted(
            n for n in file_names if not n.startswith(".") or n.lower().endswith(AUDIO_SUFFIXES)
        )
        file_count += len(tree[parts])
        if file_count > MAX_RECORDING_COUNT:
            raise InputError(f"{source}: exceeds the limit of {MAX_RECORDING_COUNT} files")
    return tree
