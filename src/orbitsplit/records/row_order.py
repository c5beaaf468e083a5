"""The orders in which the history and the transmissions are exported."""

import itertools
from array import array
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records import events
from orbitsplit.records.events import Row
from orbitsplit.records.log import ROW_TYPES
from orbitsplit.records.row_tables import (
    BATCH_ROW_COUNT,
    TYPE_CODES,
    RowStore,
    RowTable,
    narrow_integers,
)

_DISK_TYPES = (events.DiskChanged, events.DiskListed, events.BufferChanged)
_LOSS_TYPES = (events.TransmissionLost, events.ContactFailed)
FLEET_LINK_TYPES = (*_DISK_TYPES, *_LOSS_TYPES)


def sort_fleet_rows(rows: Iterable[Row]) -> list[Row]:
    """At one time, the events come first, then the disks' rows by node, and then the losses by link."""

    def get_key(row: Row) -> tuple[int, ...]:
        if isinstance(row, _LOSS_TYPES):
            return row.time_us, 2, row.source_node, row.destination_node
        return (row.time_us, 1, row.satellite) if isinstance(row, _DISK_TYPES) else (row.time_us, 0)

    return sorted(rows, key=get_key)


def sort_transmissions(rows: Iterable[Row]) -> Iterator[events.Transmission]:
    """Yield the transmissions among `rows` by time, source and destination."""
    table = RowStore(rows).get_table(events.Transmission)
    keys = [table.get_column(name) for name in ("destination_node", "source_node", "time_us")]
    return table.select_rows(np.lexsort(keys))


def sort_history(rows: Iterable[Row]) -> Iterator[Row]:
    """Sort by time, tier and index. The sort is stable, which keeps each client's own order."""
    code_buffer = array("B")

    def read_batches(iterator: Iterator[Row]) -> Iterator[list[Row]]:
        while batch := list(itertools.islice(iterator, BATCH_ROW_COUNT)):
            code_buffer.extend(map(TYPE_CODES.__getitem__, map(type, batch)))
            yield batch

    groups = RowStore(itertools.chain.from_iterable(read_batches(iter(rows)))).get_groups()
    codes = np.frombuffer(code_buffer, np.uint8)
    times_us, clients = np.zeros((2, len(codes)), np.int64)
    tiers, group_indices = np.zeros(len(codes), np.int8), np.zeros(len(codes), np.uint32)
    for row_type, group in groups.items():
        is_member = codes == TYPE_CODES[row_type]
        group_indices[is_member] = np.arange(len(group))
        times_us[is_member] = _read_column(group, "time_us")
        if issubclass(row_type, events.SensorRow):
            tiers[is_member], clients[is_member] = 2, _read_column(group, "sensor")
        elif issubclass(row_type, events.RelayRow):
            tiers[is_member], clients[is_member] = 1, _read_column(group, "relay")
    # A trainer that runs ahead of the clock logs a round before its relay logs the adoption.
    is_after_adoption = codes != TYPE_CODES[events.RelayAdopted]
    order = np.lexsort((is_after_adoption, narrow_integers(clients), tiers, times_us))

    def create_batch(start: int) -> Iterator[Row]:
        batch = order[start : start + BATCH_ROW_COUNT]
        batch_codes, indices = codes[batch], group_indices[batch].astype(np.int64)
        iterators = {
            code: _select_rows(groups[ROW_TYPES[code]], indices[batch_codes == code])
            for code in np.unique(batch_codes).tolist()
        }
        return map(next, map(iterators.__getitem__, batch_codes.tolist()))

    return itertools.chain.from_iterable(map(create_batch, range(0, len(order), BATCH_ROW_COUNT)))


def _read_column(group: RowTable[Any] | list[Any], name: str) -> NDArray[Any]:
    if isinstance(group, RowTable):
        return group.get_column(name)
    return np.fromiter(map(attrgetter(name), group), np.int64, len(group))


def _select_rows(group: RowTable[Any] | list[Any], indices: NDArray[np.int64]) -> Iterator[Row]:
    if isinstance(group, RowTable):
        return group.select_rows(indices)
    return map(group.__getitem__, indices.tolist())
