"""Contacts and transmissions as arrays."""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records.events import Transmission
from orbitsplit.records.node_table import NodeTable
from orbitsplit.records.row_tables import RowTable

IntArray = NDArray[np.int64]
FloatArray = NDArray[np.float64]
BoolArray = NDArray[np.bool_]
Neighbors = dict[int, list[int]]

HANDOFF_KINDS = ("handoff", "rotation")


@dataclass(frozen=True)
class Transmissions:
    source: IntArray
    destination: IntArray
    start_us: IntArray
    end_us: IntArray
    byte_count: FloatArray
    is_round_traffic: BoolArray  # anything but control messages and archive copies
    is_upload: BoolArray
    is_version: BoolArray

    def select_rows(self, selection: BoolArray) -> "Transmissions":
        return Transmissions(*(column[selection] for column in vars(self).values()))


@dataclass(frozen=True)
class Contacts:
    """Directed contacts between node numbers. Unless noted, by source, destination and start."""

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

    def select_crosslinks(self, node_table: NodeTable) -> "Contacts":
        """Return the links that can carry the quorum's packets."""
        is_router = node_table.is_packet_router
        return self.select_rows(is_router(self.source) & is_router(self.destination))

    def select_uplinks(self, node_table: NodeTable) -> "Contacts":
        return self.select_rows(node_table.is_relay(self.source))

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


def concatenate_contacts(parts: list[Contacts]) -> Contacts:
    integers = np.empty(0, np.int64)
    empty = Contacts(integers, integers, integers, integers, np.empty(0))
    columns = zip(*(vars(part).values() for part in (empty, *parts)), strict=True)
    return Contacts(*map(np.concatenate, columns))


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


def collect_transmissions(table: RowTable[Transmission]) -> Transmissions:
    kinds = table.list_distinct_values("kind")
    is_round_kind = np.array([kind not in ("control", "archive") for kind in kinds], np.bool_)
    names, kind_indices = np.array(kinds, np.str_), table.get_column("kind")
    return Transmissions(
        source=table.get_column("source_node").astype(np.int64),
        destination=table.get_column("destination_node").astype(np.int64),
        start_us=table.get_column("time_us"),
        end_us=table.get_column("end_us"),
        byte_count=table.get_column("byte_count"),
        is_round_traffic=is_round_kind[kind_indices],
        is_upload=(names == "upload")[kind_indices],
        is_version=(names == "version")[kind_indices],
    )
