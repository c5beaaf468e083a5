"""Reads a CSV index of recordings or of their segments."""

import re
import unicodedata
from pathlib import Path

import numpy as np

from orbitsplit.data.index_times import read_unnamed_segments
from orbitsplit.data.recording import MAX_RECORDING_COUNT, SPLIT_NAMES, Recording
from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column, parse_node_column
from orbitsplit.tables.names import normalize_name, unify_spellings
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import read_table

_NUMERIC_LABEL = re.compile(r"(sensor[\s_-]*)?[-+\d.,\s]+(e[-+]\d+)?", re.IGNORECASE)


def read_index(source: Path) -> list[Recording]:
    table = read_table(
        source,
        {"file": str, "species": str},
        {"sensor": str, "start_s": float, "end_s": float, "split": str},
        MAX_RECORDING_COUNT,
        standard_columns=("seconds",),  # BirdCLEF's
    )
    return [
        Recording(
            source.parent / name, name, species, sensor, segment_s, split, sensor_name=sensor_name
        )
        for name, species, sensor, sensor_name, segment_s, split in zip(
            [name.replace("\\", "/") for name in table["file"].tolist()],
            table["species"].tolist(),
            _number_sensors(table),
            table["sensor"].tolist() if "sensor" in table else [""] * table.row_count,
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
        return read_unnamed_segments(table)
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
    splits = [SPLIT_NAMES.get(normalize_name(name)) for name in table["split"].tolist()]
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
    return [*rank_sensor_names(labels)]


def rank_sensor_names(labels: list[str]) -> list[int]:
    """Return each label's alphabetical rank among the distinct names."""
    labels = unify_spellings(labels)
    ranks = {
        label: rank for rank, label in enumerate(sorted(set(labels), key=_get_alphabetical_key))
    }
    return [ranks[label] for label in labels]


def _get_alphabetical_key(label: str) -> str:
    """Case and separators do not count, and an accent follows its letter."""
    return unicodedata.normalize("NFD", normalize_name(label))
