"""Lists the recordings of a directory tree or of a CSV index."""

import os
from dataclasses import dataclass
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column, parse_node_index
from orbitsplit.tables import read_table

AUDIO_SUFFIXES = (".wav", ".flac", ".mp3", ".ogg", ".aif", ".aiff")
MAX_RECORDING_COUNT = 5_000_000


@dataclass(frozen=True)
class Recording:
    """`name` is the path relative to the source. `species` is empty outside a species directory."""

    path: Path
    name: str
    species: str
    sensor: int | None = None


def find_recordings(source: Path) -> list[Recording]:
    """Return every file that `source` holds or lists, whether or not it is usable audio."""
    if source.suffix.lower() in AUDIO_SUFFIXES and not source.is_dir():
        raise InputError(
            f"{source}: expected a directory with one subdirectory per species, or a CSV file "
            "with the columns file and species"
        )
    recordings = _walk_directory(source) if source.is_dir() else _read_index(source)
    if not recordings:
        raise InputError(f"{source}: no files found")
    return recordings


def _walk_directory(source: Path) -> list[Recording]:
    """Hidden directories are ignored, and so are hidden files without an audio suffix."""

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
            Recording(directory / name, "/".join((*parts, name)), parts[0] if parts else "")
            for name in sorted(file_names)
            if not name.startswith(".") or name.lower().endswith(AUDIO_SUFFIXES)
        ]
        if len(recordings) > MAX_RECORDING_COUNT:
            raise InputError(f"{source}: exceeds the limit of {MAX_RECORDING_COUNT} files")
    return recordings


def _read_index(source: Path) -> list[Recording]:
    table = read_table(source, {"file": str, "species": str}, {"sensor": str}, MAX_RECORDING_COUNT)
    sensors: list[int | None] = [None] * table.row_count
    if "sensor" in table and (has_sensor := table["sensor"] != "").any():
        check_column(table, "sensor", has_sensor, "is blank, but other rows name a sensor")
        sensors = _number_sensors(table["sensor"].tolist())
    names = [name.replace("\\", "/") for name in table["file"].tolist()]
    return [
        Recording(source.parent / name, name, species, sensor)
        for name, species, sensor in zip(names, table["species"].tolist(), sensors, strict=True)
    ]


def _number_sensors(labels: list[str]) -> list[int | None]:
    """Use the labels if all are indices or node names, and otherwise their alphabetical ranks."""
    indices = [parse_node_index(label, "sensor") for label in labels]
    if None not in indices:
        return indices
    ranks = {label: rank for rank, label in enumerate(sorted(set(labels)))}
    return [ranks[label] for label in labels]
