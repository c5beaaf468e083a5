"""Gives each annotation its recording, and divides one that continues in the next recording."""

import functools
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

from orbitsplit.data.annotations import OFFSET_TOLERANCE_S, Annotation
from orbitsplit.data.decoding import measure_duration_s
from orbitsplit.data.recording_finder import RecordingFinder
from orbitsplit.errors import InputError


def assign_recordings(
    path: Path, annotations: list[Annotation], finder: RecordingFinder
) -> Iterator[tuple[Path | None, Annotation | None]]:
    """Yield each of the file's `annotations` after its recording, or else its recording alone."""
    if not annotations:
        yield finder.find_annotated(path), None

    @functools.cache
    def find_recording(file: str | None) -> Path | None:
        return finder.find_named(file, path) if file else finder.find_annotated(path)

    measure_cached_s = functools.cache(measure_duration_s)
    for annotation in annotations:
        first = find_recording(annotation.file)
        last = find_recording(annotation.end_file) if annotation.end_file else first
        if annotation.end_file is None or (first and first == last):
            yield first, annotation
        else:
            yield from _divide_annotation(path, annotation, first, last, finder, measure_cached_s)


def _divide_annotation(
    table_path: Path,
    annotation: Annotation,
    first: Path | None,
    last: Path | None,
    finder: RecordingFinder,
    measure_s: Callable[[Path], float | None],
) -> list[tuple[Path | None, Annotation]]:
    """Return its part in the recording `first`, and any part in `last`."""
    rest = replace(annotation, file=annotation.end_file, start_s=0.0)
    if first is None or (duration_s := measure_s(first)) is None:
        reason = f"it may continue a call of {annotation.file}, whose duration is unknown"
        length_s = annotation.end_s - annotation.start_s
        return [(first, annotation), (last, replace(rest, end_s=length_s, skip_reason=reason))]
    if (rest_s := round(annotation.end_s - duration_s, 9)) <= OFFSET_TOLERANCE_S:
        return [(first, annotation)]
    head = replace(annotation, end_s=duration_s)
    paths_between = finder.list_between(first, last) if last else []
    for path in paths_between:
        if (measure_s(path) or 0) < rest_s:
            raise InputError(
                f"{table_path}: the selection at {annotation.start_s:g} s of {annotation.file} ends "
                f"in {annotation.end_file}, and may cover {path.name}; make one for each file"
            )
    # A table can merge the sequences of two directories, whose times then overlap.
    if (
        last
        and annotation.is_end_file_inferred
        and (paths := paths_between or finder.list_beyond(first, last))
    ):
        reason = f"it may continue in {paths[0].name} or {annotation.end_file}; add End File"
        return [(first, head), (first, replace(annotation, start_s=duration_s, skip_reason=reason))]
    return [(first, head), (last, replace(rest, end_s=rest_s))]
