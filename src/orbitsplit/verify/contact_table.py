"""`contacts.csv`, of which only the contacts of one period or of some satellites are in memory."""

import functools
import io
import itertools
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.records.node_table import NodeTable
from orbitsplit.records.readers import map_in_readers
from orbitsplit.tables.parser import Converter, TableParser
from orbitsplit.tables.reader import MAX_ROW_COUNT, read_table
from orbitsplit.units import NEVER_US, SECOND_US
from orbitsplit.verify.links import Contacts, FloatArray, IntArray
from orbitsplit.verify.period_table import PeriodTable, Rows

BLOCK_BYTE_COUNT = 2**20  # of the file; a few hours of 200 relays
MAX_GROUP_ROW_COUNT = 2**19  # of the file's rows, from which `select_uplink_group` selects

_COLUMNS = {"source": str, "destination": str, "start_s": float, "end_s": float, "kbit_s": float}
_DTYPE = np.dtype(
    list(zip(Contacts.__dataclass_fields__, ("i4", "i4", "i8", "i8", "f8"), strict=True))
)


class ContactTable:
    def __init__(self, path: Path, node_table: NodeTable, reader_count: int = 1) -> None:
        self._path, self._node_table = path, node_table
        self._parse_name = functools.cache(node_table.parse_name)
        self._table = PeriodTable(_DTYPE)
        try:
            for rows in map_in_readers(self._parse_range, self._list_ranges(), reader_count):
                self._table.append_block(rows)
        except (InputError, OSError, UnicodeDecodeError):  # This names the line, if it fails too.
            self._table = PeriodTable(_DTYPE)
            columns = read_table(
                path, _COLUMNS, converters=self._create_converters(), is_partial=True
            ).columns
            self._table.append_block(_create_rows(columns))
        self._select_period = functools.lru_cache(2)(self._join_period)

    def select_overlapping(self, start_us: int, end_us: int) -> Contacts:
        """Return the contacts that are open at any time in the closed range."""
        return self._select_period(start_us, end_us)

    def select_all(self) -> Contacts:
        return _join_rows(self._table.select_rows())

    def iterate_parts(
        self, start_us: int = -NEVER_US, end_us: int = NEVER_US
    ) -> Iterator[Contacts]:
        """Yield the rows that are open in the closed range, neither sorted nor joined."""
        for rows in self._table.iterate_blocks(start_us, end_us):
            yield _create_contacts(rows).select_overlapping(start_us, end_us)

    def list_uplink_groups(self) -> range:
        return range(self._table.row_count // MAX_GROUP_ROW_COUNT + 1)

    def select_uplink_group(self, group: int) -> Contacts:
        """Return all uplinks of some satellites. Each satellite is in one group."""
        count, is_relay = len(self.list_uplink_groups()), self._node_table.is_relay
        parts = (
            rows.compress(is_relay(rows["source"]) & (rows["destination"] % count == group))
            for rows in self._table.iterate_blocks()
        )
        return _join_rows(np.frombuffer(b"".join(part.tobytes() for part in parts), _DTYPE))

    @functools.cached_property
    def last_starts_us(self) -> IntArray:
        """By source node, the start of its last contact, or 0."""
        starts_us = np.zeros(self._node_table.disk_node_limit, np.int64)
        for rows in self._table.iterate_blocks():
            part = _join_rows(rows.compress(rows["source"] < len(starts_us)))
            np.maximum.at(starts_us, part.source, part.start_us)
        return starts_us

    def compute_median_crosslink_kbit_s(self) -> float | None:
        """Return None if no crosslink has a rate."""
        counts = Counter[float]()
        for rows in self._table.iterate_blocks():
            is_router = self._node_table.is_packet_router
            is_crosslink = is_router(rows["source"]) & is_router(rows["destination"])
            count_values(
                counts, _join_rows(rows.compress(is_crosslink & (rows["kbit_s"] > 0))).kbit_s
            )
        return compute_median(counts) if counts else None

    def _join_period(self, start_us: int, end_us: int) -> Contacts:
        contacts = _join_rows(self._table.select_rows(start_us, end_us))
        return contacts.select_overlapping(start_us, end_us)

    def _list_ranges(self) -> list[tuple[int, int]]:
        """Return blocks of whole lines. The first line is the header."""
        with self._path.open("rb") as stream:
            offsets, size = [len(stream.readline())], self._path.stat().st_size
            while len(offsets) == 1 or offsets[-1] < size:
                stream.seek(offsets[-1] + BLOCK_BYTE_COUNT)
                offsets.append(min(stream.tell() + len(stream.readline()), size))
        return list(itertools.pairwise(offsets))

    def _parse_range(self, offsets: tuple[int, int]) -> Rows:
        with self._path.open("rb") as stream:
            header = stream.readline()
            stream.seek(offsets[0])
            data = header + stream.read(offsets[1] - offsets[0])
        text = io.StringIO(data.decode("utf-8-sig"), newline=None)
        parser = TableParser(self._path, text, _COLUMNS, {}, False)
        # The job wrote it. Otherwise the parser would read each block's decimals cell by cell.
        parser.decimal_separator, parser.is_separator_certain = ".", True
        return _create_rows(parser.parse_rows(MAX_ROW_COUNT, self._create_converters()).columns)

    def _create_converters(self) -> dict[str, Converter]:
        def parse_nodes(column: str, cells: NDArray[np.str_]) -> IntArray:
            try:
                return np.fromiter(map(self._parse_name, cells.tolist()), np.int64, len(cells))
            except InputError as error:
                raise InputError(f"{self._path}: column {column}: {error}") from error

        def parse_times(times_s: FloatArray) -> IntArray:
            return np.rint(times_s * SECOND_US).astype(np.int64)

        converters: dict[str, Converter] = {"start_s": parse_times, "end_s": parse_times}
        names = ("source", "destination")
        return converters | {name: functools.partial(parse_nodes, name) for name in names}


def count_values(counts: Counter[float], values: NDArray[np.number]) -> None:
    distinct, distinct_counts = np.unique(values, return_counts=True)
    counts.update(dict(zip(distinct.tolist(), distinct_counts.tolist(), strict=True)))


def compute_median(counts: Counter[float]) -> float:
    """Return that of the values, each of which occurs as often as `counts` says."""
    values = sorted(counts)
    totals = np.cumsum([counts[value] for value in values])
    lower, upper = np.searchsorted(totals, [(totals[-1] - 1) // 2, totals[-1] // 2], side="right")
    return float(values[lower] + values[upper]) / 2


def _create_rows(columns: dict[str, NDArray[np.number]]) -> Rows:
    rows = np.empty(len(columns["source"]), _DTYPE)
    for field, name in zip(Contacts.__dataclass_fields__, _COLUMNS, strict=True):
        rows[field] = columns[name]
    return rows


def _create_contacts(rows: Rows) -> Contacts:
    source, destination = (rows[name].astype(np.int64) for name in ("source", "destination"))
    return Contacts(source, destination, rows["start_us"], rows["end_us"], rows["kbit_s"])


def _join_rows(rows: Rows) -> Contacts:
    """Sort `rows`, and join consecutive ones that continue one link at one rate."""
    links = rows["source"].astype(np.int64) << 32 | rows["destination"]
    order = np.lexsort((rows["start_us"], links))
    rows, links = rows.take(order), links[order]
    is_first = np.ones(len(rows), np.bool_)
    is_first[1:] = (links[1:] != links[:-1]) | (rows["start_us"][1:] > rows["end_us"][:-1])
    is_first[1:] |= rows["kbit_s"][1:] != rows["kbit_s"][:-1]
    first_indices = np.flatnonzero(is_first)
    contacts = _create_contacts(rows).select_rows(first_indices)
    contacts.end_us[:] = np.maximum.reduceat(rows["end_us"], first_indices)
    return contacts
