"""The sensors' steps as columns. Only `load_step_tables` depends on how their rows are stored."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records import events
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.run_records import RunRecords

_KEY_FIELDS = ("sensor", "relay", "attachment", "base_version", "step")


@dataclass(frozen=True)
class Steps:
    """Rows of one kind, in each client's own order. Rows with equal tags have the same `key`."""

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
    moves: IntArray  # rows: time_us, sensor, relay and attachment


def load_step_tables(records: RunRecords) -> StepTables:
    row_types = (events.StepSent, events.StepApplied, events.StepRefused, events.StepAbandoned)
    tables = [
        _collect_columns(records.get_rows(row_type), "time_us", *_KEY_FIELDS)
        for row_type in row_types
    ]
    tables.append(_expand_gradients(records.get_rows(events.GradientsSent)))
    keys = number_tuples(np.concatenate([table[1:] for table in tables], axis=1))
    offsets = np.cumsum([table.shape[1] for table in tables])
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
        np.array([row.reason for row in records.get_rows(events.StepRefused)], np.object_),
        np.array([row.reason for row in records.get_rows(events.StepAbandoned)], np.object_),
        len(records.get_rows(events.GradientRefused)),
        _collect_columns(records.get_rows(events.SensorAdopted), "time_us", "sensor", "version"),
        _collect_columns(
            records.get_rows(events.SensorMoved), "time_us", "sensor", "relay", "attachment"
        ),
    )


def number_tuples(columns: IntArray) -> IntArray:
    """Return consecutive numbers from 0 that sort like the tuples of the `columns`' values."""
    numbers = np.zeros(columns.shape[1], np.int64)
    for column in columns:
        offsets = column - column.min(initial=0)
        radix = int(offsets.max(initial=0)) + 1
        if (int(numbers.max(initial=0)) + 1) * radix >= 2**63:
            numbers, offsets, radix = _rank_values(numbers), _rank_values(offsets), len(numbers)
        numbers = numbers * radix + offsets
    return _rank_values(numbers)


def _rank_values(values: IntArray) -> IntArray:
    return np.unique(values, return_inverse=True)[1]


def _collect_columns(rows: Sequence[events.Row], *fields: str) -> IntArray:
    values = itertools.chain.from_iterable(map(attrgetter(*fields), rows))
    return np.fromiter(values, np.int64, len(rows) * len(fields)).reshape(-1, len(fields)).T.copy()


def _expand_gradients(rows: list[events.GradientsSent]) -> IntArray:
    counts = [min(len(row.sensors), len(row.attachments)) for row in rows]
    time_us, relay, base_version, step = np.repeat(
        _collect_columns(rows, "time_us", "relay", "base_version", "step"), counts, axis=1
    )
    sensor, attachment = (
        np.fromiter(
            itertools.chain.from_iterable(
                map(itertools.islice, map(attrgetter(field), rows), counts)
            ),
            np.int64,
        )
        for field in ("sensors", "attachments")
    )
    return np.stack((time_us, sensor, relay, attachment, base_version, step))
