"""Lists the recordings of a directory tree or of a CSV index."""

import os
import re
from dataclasses import dataclass
from pathlib import Path
from unicodedata import normalize

from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column, parse_node_column
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import read_table

AUDIO_SUFFIXES = (".wav", ".flac", ".mp3", ".ogg", ".aif", ".aiff")
MAX_RECORDING_COUNT = 5_000_000

_NUMERIC_LABEL = re.compile(r"(sensor-)?[-+\d.,\s]+(e[-+]\d+)?", re.IGNORECASE)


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
    names = [name.replace("\\", "/") for name in table["file"].tolist()]
    # Labels that differ only in white space or Unicode form would become separate classes.
    species = [" ".join(normalize("NFKC", label).split()) for label in table["species"].tolist()]
    return [
        Recording(source.parent / name, name, label, sensor)
        for name, label, sensor in zip(names, species, _number_sensors(table), strict=True)
    ]


def _number_sensors(table: Table) -> list[int | None]:
    """Return the sensor indices, or the alphabetical ranks if no label is a number."""
    if "sensor" not in table or not (has_sensor := table["sensor"] != "").any():
        return [None] * table.row_count
    check_column(table, "sensor", has_sensor, "is blank, but other rows name a sensor")
    labels = table["sensor"].tolist()
    if any(_NUMERIC_LABEL.fullmatch(label) for label in labels):
        indices: list[int | None] = parse_node_column(table, "sensor").tolist()
        return indices
    ranks = {label: rank for rank, label in enumerate(sorted(set(labels)))}
    return [ranks[label] for label in labels]
