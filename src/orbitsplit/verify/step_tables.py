"""The sensors' steps as columns. Only `load_step_tables` depends on how their rows are stored."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records import events
from orbitsplit.records.row_tables import BATCH_ROW_COUNT, RowTable
from orbitsplit.verify.links import BoolArray, IntArray
from orbitsplit.verify.window import Window

_KEY_FIELDS = ("sensor", "relay", "attachment", "base_version", "step")


@dataclass(frozen=True)
class Steps:
    """Rows of one kind, in each client's own order. Rows with equal tags have the same `key`.

    Only `time_us` is certainly int64: arithmetic on another column can overflow.
    """

    key: IntArray
    time_us: IntArray
    sensor: IntArray
    relay: IntArray
    attachment: IntArray
    base_version: IntArray
    step: IntArray

    def describe_row(self, index: int) -> str:
        return (
            f"step {self.step[index]} of sensor-{self.sensor[index]} (relay-{self.relay[index]}, "
            f"attachment {self.attachment[index]}, base_version {self.base_version[index]})"
        )

    def select_rows(self, selection: BoolArray | IntArray) -> "Steps":
        return Steps(*(column[selection] for column in vars(self).values()))

    def sort_by_sensor(self) -> "Steps":
        return self.select_rows(np.argsort(self.sensor, kind="stable"))

    def mark_sensor_starts(self) -> BoolArray:
        """Return which rows have another sensor than the previous row."""
        is_first = np.ones(len(self.sensor), np.bool_)
        is_first[1:] = self.sensor[1:] != self.sensor[:-1]
        return is_first


def concatenate_steps(first: Steps, second: Steps) -> Steps:
    """The keys of different windows are not comparable."""
    return Steps(
        *map(np.concatenate, zip(vars(first).values(), vars(second).values(), strict=True))
    )


@dataclass(frozen=True)
class StepTables:
    key_count: int
    sent: Steps
    applied: Steps
    refused: Steps
    abandoned: Steps
    used: Steps  # the activation messages for which relays sent a gradient
    refusal_reasons: NDArray[np.object_]
    abandonment_reasons: NDArray[np.object_]
    refused_gradient_count: int
    adoptions: IntArray  # rows: time_us, sensor and version


def load_step_tables(window: Window) -> StepTables:
    row_types = (events.StepSent, events.StepApplied, events.StepRefused, events.StepAbandoned)
    tables = [_list_columns(window, row_type, "time_us", *_KEY_FIELDS) for row_type in row_types]
    tables.append(_expand_gradients(window.get_table(events.GradientsSent)))
    keys = number_tuples(map(np.concatenate, list(zip(*tables, strict=True))[1:]))
    offsets = np.cumsum([len(table[0]) for table in tables])
    sent, applied, refused, abandoned, used = (
        Steps(table_keys, *table)
        for table_keys, table in zip(np.split(keys, offsets[:-1]), tables, strict=True)
    )
    return StepTables(
        int(keys.max(initial=-1)) + 1,
        sent,
        applied,
        refused,
        abandoned,
        used,
        np.array([row.reason for row in window.get_rows(events.StepRefused)], np.object_),
        np.array([row.reason for row in window.get_rows(events.StepAbandoned)], np.object_),
        len(window.get_rows(events.GradientRefused)),
        np.stack(_list_columns(window, events.SensorAdopted, "time_us", "sensor", "version")),
    )


def number_tuples(columns: Iterable[IntArray]) -> IntArray:
    """Return consecutive numbers from 0 that sort like the tuples of the `columns`' values."""
    iterator = iter(columns)
    numbers = next(iterator).astype(np.int64)
    numbers -= numbers.min(initial=0)
    for column in iterator:
        lowest = int(column.min(initial=0))
        radix = int(column.max(initial=0)) - lowest + 1
        if (int(numbers.max(initial=0)) + 1) * radix >= 2**63:
            numbers, column = _rank_values(numbers).astype(np.int64), _rank_values(column)
            lowest, radix = 0, len(numbers)
        numbers *= radix
        numbers -= lowest
        numbers += column
    return _rank_values(numbers)


def _rank_values(values: IntArray) -> IntArray:
    """Equal to the inverse of `np.unique`, in half its memory."""
    order = np.argsort(values)
    is_new = np.zeros(len(values), np.bool_)
    for start in range(0, len(values), BATCH_ROW_COUNT):
        is_new[start + 1 : start + BATCH_ROW_COUNT + 1] = np.diff(
            values[order[start : start + BATCH_ROW_COUNT + 1]]
        )
    ranks: IntArray = np.empty(len(values), np.int32 if len(values) < 2**31 else np.int64)
    ranks[order] = np.cumsum(is_new, dtype=ranks.dtype)
    return ranks


def _list_columns(window: Window, row_type: type[events.Row], *fields: str) -> list[IntArray]:
    return list(map(window.get_table(row_type).get_column, fields))


def _expand_gradients(table: RowTable[events.GradientsSent]) -> list[IntArray]:
    """Return a row for each pair of a sensor and an attachment."""
    lengths = {field: table.get_list_lengths(field) for field in ("sensors", "attachments")}
    counts = np.minimum(*lengths.values())
    time_us, relay, base_version, step = (
        np.repeat(table.get_column(field), counts)
        for field in ("time_us", "relay", "base_version", "step")
    )
    is_paired = np.tile([True, False], len(table))  # A list's paired items, then its surplus.
    sensor, attachment = (
        table.get_column(field)[
            np.repeat(is_paired, np.stack((counts, length - counts), 1).ravel())
        ]
        for field, length in lengths.items()
    )
    return [time_us, sensor, relay, attachment, base_version, step]
