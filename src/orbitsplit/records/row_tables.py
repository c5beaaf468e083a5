"""Holds a job's rows in memory: the frequent types as columns, which are a tenth of their objects."""

import functools
import itertools
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from orbitsplit.records import events
from orbitsplit.records.events import Row
from orbitsplit.records.log import ROW_TYPES
from orbitsplit.records.step_columns import tabulate_steps

RowType = TypeVar("RowType", bound=Row)

BATCH_ROW_COUNT = 2**12  # The objects of a batch stay in the L2 cache.
TYPE_CODES = {row_type: code for code, row_type in enumerate(ROW_TYPES)}
_COLUMNAR_TYPES = (
    events.StepSent,
    events.StepApplied,
    events.SensorAdopted,
    events.FramesRepeated,
    events.ClipsHeld,
    events.FrontReturned,
    events.GradientsSent,
    events.Transmission,
)
INTEGER_TYPES = frozenset(
    row_type
    for row_type in _COLUMNAR_TYPES
    if all(field.type is int for field in msgspec.structs.fields(row_type))
)
_INTEGER_LIMITS = {dtype: np.iinfo(dtype).max for dtype in (np.int8, np.int16, np.int32, np.int64)}


def narrow_integers(values: NDArray[Any]) -> NDArray[Any]:
    """Return `values` in the smallest signed type that holds them. Arithmetic on it can overflow."""
    limit = max(-int(values.min(initial=0)) - 1, int(values.max(initial=0)))
    dtype = next(dtype for dtype, maximum in _INTEGER_LIMITS.items() if limit <= maximum)
    return values.astype(dtype, copy=False)


def batch_rows(rows: Iterable[Row]) -> Iterator[list[Row]]:
    iterator = iter(rows)
    return iter(lambda: list(itertools.islice(iterator, BATCH_ROW_COUNT)), [])


def tabulate_integers(row_type: type[Row], rows: Sequence[Row]) -> NDArray[np.int64]:
    """Return a matrix of `rows`, which have `row_type`, one of `INTEGER_TYPES`."""
    field_count = len(row_type.__struct_fields__)
    pack_fields = struct.Struct(f"{field_count}q").pack
    data = b"".join(itertools.starmap(pack_fields, map(msgspec.structs.astuple, rows)))
    return np.frombuffer(data, np.int64).reshape(-1, field_count)


def group_rows(rows: list[Row]) -> dict[type[Row], tuple[NDArray[np.int64], list[Any]]]:
    """Return, by type, the indices of `rows` that have it, and those rows."""
    codes = np.frombuffer(bytes(map(TYPE_CODES.__getitem__, map(type, rows))), np.uint8)
    objects, groups = np.fromiter(rows, object, len(rows)), {}
    for code in np.flatnonzero(np.bincount(codes)).tolist():
        indices = np.flatnonzero(codes == code)
        groups[ROW_TYPES[code]] = indices, objects[indices].tolist()
    return groups


class RowGroups:
    """Stored rows by type, each with its index: those of `INTEGER_TYPES` as matrices."""

    def __init__(self, rows: list[Row]) -> None:
        self.lists = group_rows(rows)
        self.matrices: dict[type[Row], tuple[NDArray[np.int64], NDArray[np.int64]]] = {}
        for row_type in filter(INTEGER_TYPES.__contains__, list(self.lists)):
            indices, group = self.lists.pop(row_type)
            self.matrices[row_type] = indices, tabulate_integers(row_type, group)
        if events.PackedSteps in self.lists:
            pack_indices, packs = self.lists.pop(events.PackedSteps)
            for row_type, (owners, matrix) in tabulate_steps(packs).items():
                self._add_matrix(row_type, pack_indices[owners], matrix)

    def _add_matrix(
        self, row_type: type[Row], indices: NDArray[np.int64], matrix: NDArray[np.int64]
    ) -> None:
        if row_type in self.matrices:
            other_indices, other = self.matrices[row_type]
            order = np.argsort(indices := np.append(indices, other_indices), kind="stable")
            indices, matrix = indices[order], np.vstack((matrix, other)).take(order, axis=0)
        self.matrices[row_type] = indices, matrix


class _Column:
    """Numbers in a buffer that grows in place. None can be appended while its array is in use."""

    def __init__(self, dtype: type = np.int64, is_narrowed: bool = True) -> None:
        self._input_dtype, self._is_narrowed = dtype, is_narrowed
        self._buffer = bytearray()
        self._dtype: np.dtype[Any] = np.dtype(np.int8 if is_narrowed else dtype)

    def append_values(self, values: Iterable[Any]) -> None:
        self.append_array(np.fromiter(values, self._input_dtype))

    def append_array(self, part: NDArray[Any]) -> None:
        if self._is_narrowed:
            part = narrow_integers(part)
        if part.itemsize > self._dtype.itemsize:
            self._buffer = bytearray(self.get_array().astype(part.dtype).data)
            self._dtype = part.dtype
        self._buffer += np.ascontiguousarray(part, self._dtype).data

    def get_array(self) -> NDArray[Any]:
        return np.frombuffer(self._buffer, self._dtype)

    def read_values(self, indices: NDArray[np.int64]) -> list[Any]:
        values: list[Any] = self.get_array()[indices].tolist()
        return values


class _CodedColumn(_Column):
    """Strings or digests, of which few are distinct. The array has their indices in `codes`."""

    def __init__(self) -> None:
        super().__init__()
        self.codes: defaultdict[Any, int] = defaultdict(itertools.count().__next__)

    def append_values(self, values: Iterable[Any]) -> None:
        super().append_values(map(self.codes.__getitem__, values))

    def read_values(self, indices: NDArray[np.int64]) -> list[Any]:
        return list(map(list(self.codes).__getitem__, super().read_values(indices)))


class _ListColumn(_Column):
    """Lists of integers. The array has their items, and `ends` where each list ends in it."""

    def __init__(self) -> None:
        super().__init__()
        self.ends, self._item_count = _Column(is_narrowed=False), 0

    def append_values(self, values: Iterable[Any]) -> None:
        lists = list(values)
        ends = list(itertools.accumulate(map(len, lists), initial=self._item_count))
        self.ends.append_values(ends[1:])
        self._item_count = ends[-1]
        super().append_values(itertools.chain.from_iterable(lists))

    def read_values(self, indices: NDArray[np.int64]) -> list[Any]:
        items, ends = self.get_array(), self.ends.get_array()
        starts = np.where(indices > 0, ends[indices - 1], 0)
        bounds = zip(starts.tolist(), ends[indices].tolist(), strict=True)
        return [items[start:end].tolist() for start, end in bounds]


@functools.cache
def _list_fields(row_type: type[Row]) -> tuple[msgspec.structs.FieldInfo, ...]:
    return msgspec.structs.fields(row_type)


def _create_column(field: msgspec.structs.FieldInfo) -> _Column:
    if field.type is int:
        return _Column(is_narrowed=not field.name.endswith("_us"))
    if field.type is float:
        return _Column(np.float64, is_narrowed=False)
    return _ListColumn() if field.type == list[int] else _CodedColumn()


class RowTable(Generic[RowType]):
    """Rows of one type, in the order added. Times are int64; other integers are narrowed."""

    def __init__(self, row_type: type[RowType], rows: Sequence[RowType] = ()) -> None:
        self._row_type, self._row_count = row_type, 0
        self._columns = {field.name: _create_column(field) for field in _list_fields(row_type)}
        self.append_rows(rows)

    def __len__(self) -> int:
        return self._row_count

    def __iter__(self) -> Iterator[RowType]:
        return self.select_rows(np.arange(len(self)))

    def append_rows(self, rows: Sequence[RowType]) -> None:
        if self._row_type in INTEGER_TYPES:
            self.append_matrix(tabulate_integers(self._row_type, rows))
            return
        self._row_count += len(rows)
        for name, column in self._columns.items():
            column.append_values(map(attrgetter(name), rows))

    def append_matrix(self, matrix: NDArray[np.int64]) -> None:
        """Append a result of `tabulate_integers`."""
        self._row_count += len(matrix)
        for column, values in zip(self._columns.values(), matrix.T, strict=True):
            column.append_array(values)

    def get_column(self, name: str) -> NDArray[Any]:
        """Return a field's numbers. For a list, these are the items of all rows."""
        return self._columns[name].get_array()

    def get_list_lengths(self, name: str) -> NDArray[np.int64]:
        column = self._columns[name]
        assert isinstance(column, _ListColumn)
        return np.diff(column.ends.get_array(), prepend=0)

    def list_distinct_values(self, name: str) -> list[Any]:
        """Return the strings or digests that the numbers of `get_column(name)` index."""
        column = self._columns[name]
        assert isinstance(column, _CodedColumn)
        return list(column.codes)

    def select_rows(self, indices: NDArray[np.int64]) -> Iterator[RowType]:
        """Yield the rows at `indices`, creating a batch of objects at a time."""

        def create_batch(start: int) -> Iterator[RowType]:
            batch = indices[start : start + BATCH_ROW_COUNT]
            values = (column.read_values(batch) for column in self._columns.values())
            return map(self._row_type, *values)

        starts = range(0, len(indices), BATCH_ROW_COUNT)
        return itertools.chain.from_iterable(map(create_batch, starts))


class RowStore:
    """Rows by type, each in the order given."""

    def __init__(self, rows: Iterable[Row] = ()) -> None:
        self._lists: defaultdict[type, list[Any]] = defaultdict(list)
        self._tables: dict[type, RowTable[Any]] = {key: RowTable(key) for key in _COLUMNAR_TYPES}
        self.add_rows(rows)

    def add_rows(self, rows: Iterable[Row]) -> None:
        for batch in batch_rows(rows):
            for row_type, (_, group) in group_rows(batch).items():
                self.add_group(row_type, group)

    def add_group(self, row_type: type[RowType], rows: list[RowType]) -> None:
        if row_type in self._tables:
            self._tables[row_type].append_rows(rows)
        else:
            self._lists[row_type] += rows

    def get_rows(self, row_type: type[RowType]) -> list[RowType]:
        """Return the rows as objects. For a frequent type, `get_table` needs far less memory."""
        table = self._tables.get(row_type)
        return self._lists[row_type] if table is None else list(table)

    def get_table(self, row_type: type[RowType]) -> RowTable[RowType]:
        table = self._tables.get(row_type)
        return RowTable(row_type, self._lists[row_type]) if table is None else table

    def get_groups(self) -> dict[type, RowTable[Any] | list[Any]]:
        """Return every row, by type, in the form in which it is held."""
        return {**self._lists, **self._tables}
