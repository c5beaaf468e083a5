"""Lists the recordings of a directory tree, of its annotation files, or of a CSV index."""

import os
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

from orbitsplit.data.annotated_files import assign_recordings
from orbitsplit.data.annotations import detect_format, read_audacity_labels, read_raven_table
from orbitsplit.data.directory_layout import (
    apply_layout,
    assign_directory_splits,
    label_by_directory,
)
from orbitsplit.data.index_file import read_index
from orbitsplit.data.label_text import expand_labels
from orbitsplit.data.layout_template import LayoutTemplate
from orbitsplit.data.recording import TEXT_SUFFIXES, Recording
from orbitsplit.data.recording_finder import AUDIO_SUFFIXES, RecordingFinder
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_name, unify_spellings

_NO_CALL_REASON = "its annotation file has no rows; --no-call-class would use it"
_NO_RECORDING_REASON = (
    "no recording named {} was found in a directory of its site; if it is elsewhere, put the "
    "annotation file beside or above it"
)
_UNMATCHED_REASON = _NO_RECORDING_REASON.format("like this file")


def find_recordings(
    source: Path,
    *,
    layout: str | None = None,
    label_column: str | None = None,
    no_call_class: str | None = None,
    ignore_annotations: bool = False,
    ignore_split_directories: bool = False,
) -> list[Recording]:
    """Return every file or segment that `source` holds or lists, whether or not it is usable."""
    template = None if layout is None else LayoutTemplate(layout)
    if template and not source.is_dir():
        raise InputError(f"{source}: layout = {layout!r} needs a directory as the source")
    if source.is_dir():
        recordings, layout_error = label_by_directory(source, template)
        if not ignore_annotations:
            paths = [recording.path for recording in recordings]
            recordings = _apply_annotations(source, recordings, paths, label_column)
        # An annotation file without a recording is the likelier cause, and is named as skipped.
        if layout_error and not any(
            row.segment_s or row.skip_reason in ("", _UNMATCHED_REASON) for row in recordings
        ):
            raise layout_error
    elif source.suffix.lower() in AUDIO_SUFFIXES:
        raise InputError(
            f"{source}: expected a directory with annotation files or one subdirectory per "
            "species, a Raven table, or a CSV file with the columns file and species"
        )
    elif file_format := detect_format(source):
        files, _ = label_by_directory(source.parent)
        recordings = _apply_annotations(source.parent, files, [source], label_column, False)
        if not recordings and file_format == "audacity":  # An index can also start with two times.
            recordings = _read_unmatched_labels(source)
    else:
        recordings = read_index(source)
    if not recordings:
        raise InputError(f"{source}: no files found")
    recordings = expand_labels(recordings, no_call_class)
    if template:
        recordings = apply_layout(recordings, template)
    if source.is_dir() and not ignore_split_directories:
        recordings = assign_directory_splits(recordings, template)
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
        reasons = dict.fromkeys(formats, _UNMATCHED_REASON)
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
        return read_index(source)
    reason = _UNMATCHED_REASON
    return [Recording(source, source.name, "", skip_reason=reason)]


def _add_unannotated_time(source: Path, recordings: list[Recording], name: str) -> list[Recording]:
    """Add an entry for each annotated file whose rows agree on its split."""
    if not name.strip():
        raise InputError(f"no_call_class = {name!r} must be a name")
    if not any(recording.segment_s or recording.is_unannotated_time for recording in recordings):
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
