"""The recordings of `import-audio --unlabelled`, which join the training split without a species."""

from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

from orbitsplit.data.directory_layout import get_skip_reason, list_files
from orbitsplit.data.recording import TEXT_SUFFIXES, Recording
from orbitsplit.data.splits import Decoded, Skip
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_name, parse_node_name


def find_unlabelled_recordings(
    directory: Path, source: Path, recordings: list[Recording]
) -> tuple[list[Recording], list[Recording]]:
    """Return the `recordings` of `source` that stay its own, and the other files of `directory`.

    Either directory may contain the other. Within `source`, the name of `directory` is no species.
    """
    if not directory.is_dir():
        raise InputError(f"unlabelled = {str(directory)!r} is not a directory")
    paths = [path for path in list_files(directory) if path.suffix.lower() not in TEXT_SUFFIXES]
    real_paths = {path: path.resolve() for path in {*paths, *(row.path for row in recordings)}}
    is_inside = source.resolve() in directory.resolve().parents
    unlabelled_paths = {real_paths[path] for path in paths} - {
        real_paths[row.path]
        for row in recordings
        if not row.skip_reason
        and not (
            is_inside
            and row.is_labelled_by_directory
            and directory.resolve() in (row.path.parent.resolve() / row.path.name).parents
        )
    }
    labelled = [row for row in recordings if real_paths[row.path] not in unlabelled_paths]
    unlabelled = [
        Recording(
            path,
            Path(directory.resolve().name, path.relative_to(directory)).as_posix(),
            "",
            split="train",
            skip_reason=get_skip_reason(path.name, True),
        )
        for path in paths
        if real_paths[path] in unlabelled_paths
    ]
    if not unlabelled:
        raise InputError(f"unlabelled = {str(directory)!r} has no recording without a label")
    if any(row.sensor is not None for row in labelled):
        unlabelled = _assign_sensors(directory, labelled, unlabelled)
    return labelled, unlabelled


def _assign_sensors(
    directory: Path, labelled: list[Recording], unlabelled: list[Recording]
) -> list[Recording]:
    """A sensor that the source does not name gets the next free index, in alphabetical order."""
    sensors = {
        normalize_name(row.sensor_name): row.sensor for row in labelled if row.sensor is not None
    }
    paths = [row.path.relative_to(directory) for row in unlabelled]
    names = [path.parts[0] if path.parts[1:] else "" for path in paths]
    has_indices = all(
        parse_node_name(row.sensor_name, "sensor") == row.sensor
        for row in labelled
        if row.sensor is not None
    )
    for name, row in sorted(zip(names, unlabelled, strict=True), key=lambda pair: pair[0].lower()):
        index = parse_node_name(name, "sensor") if has_indices else max(sensors.values()) + 1
        if name and index is not None:
            sensors.setdefault(normalize_name(name), index)
        elif not row.skip_reason:
            raise InputError(
                f"{row.path}: the source names sensors, so each unlabelled recording must be in a "
                f"subdirectory of {directory} with its sensor's {'index' if has_indices else 'name'}"
            )
    return [
        replace(row, sensor=sensors.get(normalize_name(name)))
        for name, row in zip(names, unlabelled, strict=True)
    ]


def drop_copies(
    results: list[Decoded | Skip], labelled: Iterable[Decoded]
) -> tuple[list[Decoded], list[Skip]]:
    """Return the distinct unlabelled `results` and the skips. A copy of a test recording would leak."""
    originals = {decoded.digest: decoded for decoded in labelled}
    kept, skipped = [], [result for result in results if isinstance(result, Skip)]
    for decoded in (result for result in results if isinstance(result, Decoded)):
        if (first := originals.setdefault(decoded.digest, decoded)) is decoded:
            kept.append(decoded)
        else:
            skipped.append(Skip(decoded.recording.label, f"a copy of {first.recording.name}"))
    return sorted(kept, key=lambda decoded: decoded.digest), skipped
