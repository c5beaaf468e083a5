"""Lists the recordings of a directory tree, of its annotation files, or of a CSV index."""

import os
import re
from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from orbitsplit.data.annotated_files import assign_recordings
from orbitsplit.data.annotations import detect_format, read_audacity_labels, read_raven_table
from orbitsplit.data.index_times import TIME_UNIT, check_unnamed_times
from orbitsplit.data.recording_finder import AUDIO_SUFFIXES, RecordingFinder
from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column, parse_node_column
from orbitsplit.tables.names import normalize_name, unify_spellings
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import read_table

MAX_RECORDING_COUNT = 5_000_000

TEXT_SUFFIXES = (".txt", ".tsv", ".csv", ".aup3", ".json", ".xml")
_SPLIT_NAMES = {
    **dict.fromkeys(("train", "training"), "train"),
    **dict.fromkeys(("validation", "valid", "val", "dev"), "validation"),
    **dict.fromkeys(("test", "testing"), "test"),
}
_NO_CALL_REASON = "its annotation file has no rows; --no-call-class would use it"
_NO_RECORDING_REASON = (
    "no recording named {} was found in a directory of its site; if it is elsewhere, put the "
    "annotation file beside or above it"
)
_SYNONYMS = {
    "start_s": f"^(t|time|segment|clip|call)?(start|begin|onset|offset){TIME_UNIT}|^(from|tmin)s?$",
    "end_s": f"^(t|time|segment|clip|call)?(end|stop|offset){TIME_UNIT}|^(to|tmax)s?$",
    "split": "split|^(fold|set|subset|partition|(is)?(train|test)(ing)?|traintest)$",
    "sensor": "^(sensor|recorder|device|client)(id|name|index|number)?$",
}
_NUMERIC_LABEL = re.compile(r"(sensor[\s_-]*)?[-+\d.,\s]+(e[-+]\d+)?", re.IGNORECASE)


@dataclass(frozen=True)
class Recording:
    """`name` is the path relative to the source. `species` is empty if it is unknown.

    `segment_s` is a start and an end; None is the whole file.
    """

    path: Path
    name: str
    species: str
    sensor: int | None = None
    segment_s: tuple[float, float] | None = None
    split: str | None = None
    skip_reason: str = ""
    is_unannotated_time: bool = False

    @property
    def label(self) -> str:
        if self.is_unannotated_time:
            return f"{self.name}, unannotated time"
        if self.segment_s is None:
            return self.name
        return f"{self.name} from {self.segment_s[0]:g} to {self.segment_s[1]:g} s"


def find_recordings(
    source: Path,
    *,
    label_column: str | None = None,
    no_call_class: str | None = None,
    ignore_annotations: bool = False,
) -> list[Recording]:
    """Return every file or segment that `source` holds or lists, whether or not it is usable."""
    if source.is_dir():
        recordings = walk_directory(source)
        if not ignore_annotations:
            paths = [recording.path for recording in recordings]
            recordings = _apply_annotations(source, recordings, paths, label_column)
    elif source.suffix.lower() in AUDIO_SUFFIXES:
        raise InputError(
            f"{source}: expected a directory with annotation files or one subdirectory per "
            "species, a Raven table, or a CSV file with the columns file and species"
        )
    elif file_format := detect_format(source):
        files = walk_directory(source.parent)
        recordings = _apply_annotations(source.parent, files, [source], label_column, False)
        if not recordings and file_format == "audacity":  # An index can also start with two times.
            recordings = _read_unmatched_labels(source)
    else:
        recordings = _read_index(source)
    if not recordings:
        raise InputError(f"{source}: no files found")
    if no_call_class is not None:
        recordings = _add_unannotated_time(source, recordings, no_call_class)
    species = unify_spellings(recording.species for recording in recordings)
    return [
        recording if recording.species == name else replace(recording, species=name)
        for recording, name in zip(recordings, species, strict=True)
    ]


def _apply_annotations(
    directory: Path,
    files: list[Recording],
    candidate_paths: list[Path],
    label_column: str | None,
    lists_other_files: bool = True,
) -> list[Recording]:
    """Replace `files` by the segments of the annotation files among `candidate_paths`, if any."""
    formats = {path: kind for path in candidate_paths if (kind := detect_format(path))}
    audio_paths = [file.path for file in files if file.path.suffix.lower() not in TEXT_SUFFIXES]
    finder = RecordingFinder(directory, audio_paths, list(formats))
    contents = {}
    for path, file_format in formats.items():
        if file_format == "raven":
            contents[path] = read_raven_table(path, label_column)
            finder.add_references(path, {item.file for item in contents[path] if item.file})
    segments, used_paths = [], set()
    for path in formats:
        if path not in contents and finder.find_annotated(path) is None:
            continue  # It may be any other table of numbers.
        annotations = contents.pop(path) if path in contents else read_audacity_labels(path)
        for audio_path, annotation in assign_recordings(path, annotations, finder):
            if audio_path is None and annotation is None:
                continue
            target = audio_path or path
            used_paths |= {path, target}
            segment = Recording(target, os.path.relpath(target, directory), "")
            if annotation is None:
                segment = replace(segment, is_unannotated_time=True, skip_reason=_NO_CALL_REASON)
            else:
                reason = (
                    annotation.skip_reason if annotation.label else f"{path.name} gives it no label"
                )
                if audio_path is None:
                    reason = _NO_RECORDING_REASON.format(annotation.file or "like this file")
                segment_s = annotation.start_s, annotation.end_s
                segment = replace(
                    segment, species=annotation.label, segment_s=segment_s, skip_reason=reason
                )
            segments.append(segment)
    if not lists_other_files:
        return segments
    if not any(segment.segment_s for segment in segments):
        reasons = dict.fromkeys(formats, _NO_RECORDING_REASON.format("like this file"))
        reasons |= dict.fromkeys(used_paths, _NO_CALL_REASON)
        return [
            replace(file, skip_reason=file.skip_reason and reasons.get(file.path, file.skip_reason))
            for file in files
        ]
    species = {normalize_name(segment.species) for segment in segments if segment.species}
    return segments + [
        file
        if normalize_name(file.species) in species
        else replace(file, skip_reason="neither annotated nor the annotation file of a recording")
        for file in files
        if file.path not in used_paths
    ]


def _read_unmatched_labels(source: Path) -> list[Recording]:
    """Read a file that resembles Audacity labels, but has no recording."""
    try:
        read_audacity_labels(source)
    except InputError:
        return _read_index(source)
    reason = _NO_RECORDING_REASON.format("like this file")
    return [Recording(source, source.name, "", skip_reason=reason)]


def _add_unannotated_time(source: Path, recordings: list[Recording], name: str) -> list[Recording]:
    """Add an entry for each annotated file whose rows agree on its split."""
    if not name.strip():
        raise InputError(f"no_call_class = {name!r} must be a name")
    if not any(recording.segment_s for recording in recordings):
        raise InputError(
            f"{source}: no_call_class needs annotated segments, but there are none; "
            "a CSV file of segments is read only if it is the source"
        )
    by_path = defaultdict(list)
    for recording in recordings:
        if recording.is_unannotated_time or (
            recording.segment_s and recording.path.suffix.lower() not in TEXT_SUFFIXES
        ):
            by_path[recording.path].append(recording)
    return [recording for recording in recordings if not recording.is_unannotated_time] + [
        replace(
            rows[0],
            species=name,
            segment_s=None,
            is_unannotated_time=True,
            skip_reason="" if len({row.split for row in rows}) == 1 else "its rows' splits differ",
        )
        for rows in by_path.values()
    ]


def walk_directory(source: Path) -> list[Recording]:
    """Hidden directories are ignored, and so are hidden files without a common audio suffix."""

    def raise_input_error(error: OSError) -> None:
        raise InputError(f"{error.filename}: {error.strerror}")

    recordings = []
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
        recordings += [
            Recording(
                directory / name,
                "/".join((*parts, name)),
                parts[0] if parts else "",
                skip_reason="" if parts else "not in a species subdirectory",
            )
            for name in sorted(file_names)
            if not name.startswith(".") or name.lower().endswith(AUDIO_SUFFIXES)
        ]
        if len(recordings) > MAX_RECORDING_COUNT:
            raise InputError(f"{source}: exceeds the limit of {MAX_RECORDING_COUNT} files")
    return recordings


def _read_index(source: Path) -> list[Recording]:
    table = read_table(
        source,
        {"file": str, "species": str},
        {"sensor": str, "start_s": float, "end_s": float, "split": str},
        MAX_RECORDING_COUNT,
        _SYNONYMS,
    )
    return [
        Recording(source.parent / name, name, species, sensor, segment_s, split)
        for name, species, sensor, segment_s, split in zip(
            [name.replace("\\", "/") for name in table["file"].tolist()],
            table["species"].tolist(),
            _number_sensors(table),
            _read_segments(table),
            _read_splits(table),
            strict=True,
        )
    ]


def _read_segments(table: Table) -> list[tuple[float, float] | None]:
    """A row with neither `start_s` nor `end_s` is a whole file."""
    if ("start_s" in table) != ("end_s" in table):
        raise InputError(f"{table.path}: a segment needs both of the columns start_s and end_s")
    if "start_s" not in table:
        check_unnamed_times(table)
        return [None] * table.row_count
    starts_s, ends_s = table["start_s"], table["end_s"]
    is_whole = np.isnan(starts_s) & np.isnan(ends_s)
    for column in ("start_s", "end_s"):
        is_valid = is_whole | ~np.isnan(table[column])
        check_column(table, column, is_valid, "is blank, but the segment's other time is not")
    check_column(table, "start_s", is_whole | (starts_s >= 0), "must be 0 or more")
    is_valid = is_whole | ((ends_s > starts_s) & (ends_s <= 1e9))
    check_column(table, "end_s", is_valid, "must be after start_s, and at most 1e9")
    segments_s = zip(starts_s.tolist(), ends_s.tolist(), strict=True)
    return [None if whole else pair for whole, pair in zip(is_whole, segments_s, strict=True)]


def _read_splits(table: Table) -> list[str | None]:
    if "split" not in table or not (table["split"] != "").any():
        return [None] * table.row_count
    splits = [_SPLIT_NAMES.get(normalize_name(name)) for name in table["split"].tolist()]
    is_valid = np.array([split is not None for split in splits])
    check_column(table, "split", is_valid, "must be train, validation or test")
    return splits


def _number_sensors(table: Table) -> list[int | None]:
    """Return the sensor indices, or the alphabetical ranks if no label is a number."""
    if "sensor" not in table or not (has_sensor := table["sensor"] != "").any():
        return [None] * table.row_count
    check_column(table, "sensor", has_sensor, "is blank, but other rows name a sensor")
    labels = table["sensor"].tolist()
    if any(_NUMERIC_LABEL.fullmatch(label) for label in labels):
        indices: list[int | None] = parse_node_column(table, "sensor").tolist()
        return indices
    labels = unify_spellings(labels)
    ranks = {label: rank for rank, label in enumerate(sorted(set(labels)))}
    return [ranks[label] for label in labels]
