"""`contacts.csv` and the transmission log as arrays."""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.records.events import Transmission
from orbitsplit.records.names import NodeNames
from orbitsplit.tables.reader import read_table
from orbitsplit.units import SECOND_US

IntArray = NDArray[np.int64]
FloatArray = NDArray[np.float64]
BoolArray = NDArray[np.bool_]
Neighbors = dict[int, list[int]]

_CONTACT_COLUMNS = {
    "source": str,
    "destination": str,
    "start_s": float,
    "end_s": float,
    "kbit_s": float,
}


@dataclass(frozen=True)
class Transmissions:
    source: IntArray
    destination: IntArray
    start_us: IntArray
    end_us: IntArray
    byte_count: FloatArray
    is_handoff: BoolArray
    is_round_traffic: BoolArray  # anything but control messages and archive copies


@dataclass(frozen=True)
class Contacts:
    """Directed contacts between node numbers, sorted by source, destination and start."""

    source: IntArray
    destination: IntArray
    start_us: IntArray
    end_us: IntArray
    kbit_s: FloatArray

    def select_rows(self, selection: BoolArray | IntArray | slice) -> "Contacts":
        return Contacts(*(column[selection] for column in vars(self).values()))

    def select_source(self, node: int) -> "Contacts":
        first, end = np.searchsorted(self.source, [node, node + 1]).tolist()
        return self.select_rows(slice(first, end))

    def select_crosslinks(self, satellite_count: int) -> "Contacts":
        return self.select_rows(np.maximum(self.source, self.destination) < satellite_count)

    def select_overlapping(self, start_us: int, end_us: int) -> "Contacts":
        """Return the contacts that are open at any time in the closed range."""
        return self.select_rows((self.start_us <= end_us) & (start_us < self.end_us))

    def list_neighbors(self, time_us: int, nodes: Collection[int]) -> Neighbors:
        """Return, by source, the destinations of the links among `nodes` that are open."""
        contacts = self.select_overlapping(time_us, time_us)
        neighbors: Neighbors = {node: [] for node in nodes}
        for source, destination in zip(
            contacts.source.tolist(), contacts.destination.tolist(), strict=True
        ):
            if source in neighbors and destination in neighbors:
                neighbors[source].append(destination)
        return neighbors


def count_hops(neighbors: Neighbors, origin: int) -> dict[int, int]:
    """Return the hops from `origin` to each node that it reaches."""
    hop_counts, queue = {origin: 0}, deque([origin])
    while queue:
        node = queue.popleft()
        for neighbor in neighbors[node]:
            if neighbor not in hop_counts:
                hop_counts[neighbor] = hop_counts[node] + 1
                queue.append(neighbor)
    return hop_counts


def collect_transmissions(rows: list[Transmission]) -> Transmissions:
    def collect_integers(field: str) -> IntArray:
        return np.fromiter(map(attrgetter(field), rows), np.int64, len(rows))

    kinds = np.array(list(map(attrgetter("kind"), rows)), np.object_)
    return Transmissions(
        source=collect_integers("source_node"),
        destination=collect_integers("destination_node"),
        start_us=collect_integers("time_us"),
        end_us=collect_integers("end_us"),
        byte_count=np.fromiter(map(attrgetter("byte_count"), rows), np.float64, len(rows)),
        is_handoff=(kinds == "handoff") | (kinds == "rotation"),
        is_round_traffic=(kinds != "control") & (kinds != "archive"),
    )


def load_contacts(path: Path, names: NodeNames) -> Contacts:
    """Read `contacts.csv`, joining consecutive rows that continue one link at one rate."""
    table = read_table(path, _CONTACT_COLUMNS)

    def parse_nodes(column: str) -> IntArray:
        cells = table[column].tolist()
        try:
            nodes = {name: names.parse(name) for name in set(cells)}
        except InputError as error:
            raise InputError(f"{path}: column {column}: {error}") from error
        return np.fromiter(map(nodes.__getitem__, cells), np.int64, len(cells))

    def parse_times(column: str) -> IntArray:
        times_us: IntArray = np.rint(table[column] * SECOND_US).astype(np.int64)
        return times_us

    rows = Contacts(
        parse_nodes("source"),
        parse_nodes("destination"),
        parse_times("start_s"),
        parse_times("end_s"),
        table["kbit_s"],
    )
    rows = rows.select_rows(np.lexsort((rows.start_us, rows.destination, rows.source)))
    if table.row_count == 0:
        return rows
    is_continuation = (
        (rows.source[1:] == rows.source[:-1])
        & (rows.destination[1:] == rows.destination[:-1])
        & (rows.kbit_s[1:] == rows.kbit_s[:-1])
        & (rows.start_us[1:] <= rows.end_us[:-1])
    )
    first_indices = np.flatnonzero(np.concatenate(([True], ~is_continuation)))
    contacts = rows.select_rows(first_indices)
    contacts.end_us[:] = np.maximum.reduceat(rows.end_us, first_indices)
    return contacts
