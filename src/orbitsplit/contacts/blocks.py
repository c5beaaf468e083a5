"""One hour of the contact plan as flat arrays, and the file cache that processes share.

A block file is four row counts followed by the arrays. It is memory-mapped, so a process pays
only for the rows that it reads, and all processes share one copy.
"""

import bisect
import contextlib
import copy
import itertools
import mmap
import pickle
import struct
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import BrokenExecutor
from pathlib import Path
from typing import TypeVar

import numpy as np

from orbitsplit.attributes import InlineAttributes
from orbitsplit.contacts.adjacency import Adjacency, encode_adjacency
from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    REGION_PASS_DTYPE,
    Contact,
    RegionPass,
    Rows,
    compute_region_passes,
    order_contacts,
    select_ground_contacts,
    select_overlapping,
    select_packet_links,
    select_rows,
)
from orbitsplit.contacts.sources import ContactSource, compute_cache_key
from orbitsplit.fleet.geodesy import IntArray
from orbitsplit.process_pool import map_in_pool
from orbitsplit.records.files import write_atomically
from orbitsplit.system_limits import count_workers
from orbitsplit.units import SECOND_US

BLOCK_US = 3600 * SECOND_US
RETAINED_BLOCK_COUNT = 6
PERMANENT_BLOCK_COUNT = 8  # in the cache directory, because each job of a sweep begins with them
# Pairs of a router and a node. With fewer a block takes under 0.1 s, and with more, gigabytes.
PARALLEL_PAIR_COUNTS = range(200_000, 8_000_000)
# Increase this when the file layout or the computation of contacts changes.
CACHE_FORMAT_VERSION = 4
_ROW_DTYPES = (CONTACT_DTYPE, CONTACT_DTYPE, REGION_PASS_DTYPE, np.dtype(np.uint8))
_INDEX_DTYPE = np.dtype("<i8")
_CONTACT = struct.Struct("<iiqqdq")  # a row of CONTACT_DTYPE
_Key = TypeVar("_Key")
_Entry = TypeVar("_Entry")


class Block:
    """Everything that overlaps one hour. Rows become Python objects on first use."""

    def __init__(
        self, buffer: bytes | memoryview | mmap.mmap, node_count: int, router_count: int
    ) -> None:
        """Raise ValueError if `buffer` is truncated."""
        header = np.frombuffer(buffer, _INDEX_DTYPE, len(_ROW_DTYPES) + node_count + 1)
        offset, arrays = header.nbytes, []
        for dtype, row_count in zip(_ROW_DTYPES, header[: len(_ROW_DTYPES)].tolist(), strict=True):
            arrays.append(np.frombuffer(buffer, dtype, row_count, offset))
            offset += arrays[-1].nbytes
        self.contacts: Rows = arrays[0]  # Sorted by source, destination and start.
        self.crosslinks: Rows = arrays[1]  # Those of `select_packet_links`, sorted by start.
        self.region_pass_rows: Rows = arrays[2]  # Sorted by start.
        self._buffer = view = memoryview(buffer)
        self.byte_count = view.nbytes
        # Unlike NumPy, a memoryview needs little code for one lookup, which often finds cold caches.
        self._source_offsets = view[: header.nbytes].cast("q")[len(_ROW_DTYPES) :]
        self._rows = view[header.nbytes :][: self.contacts.nbytes]
        self._destinations = self._rows.cast("i")[1 :: _CONTACT.size // 4]
        self._crosslink_rows = view[header.nbytes + self.contacts.nbytes :][
            : self.crosslinks.nbytes
        ]
        self.adjacency = Adjacency(view[offset - arrays[3].nbytes : offset], router_count)
        self._counts = (node_count, router_count)
        self._by_link: dict[tuple[int, int], list[Contact]] = {}
        self._by_source: dict[int, list[Contact]] = {}
        # The passes, their starts, and the longest duration
        self._region_passes: tuple[list[RegionPass], list[int], int] | None = None

    def __reduce__(self) -> tuple[type["Block"], tuple[pickle.PickleBuffer, int, int]]:
        return Block, (pickle.PickleBuffer(self._buffer), *self._counts)

    def iterate_crosslinks(self, after_us: int) -> Iterator[Contact]:
        """Yield the crosslinks that start after `after_us`, in order of start."""
        rows = self._crosslink_rows
        first = bisect.bisect(rows.cast("q")[1 :: _CONTACT.size // 8], after_us)
        return itertools.starmap(Contact, _CONTACT.iter_unpack(rows[first * _CONTACT.size :]))

    def list_contacts(self, source: int) -> list[Contact]:
        contacts = self._by_source.get(source)
        if contacts is None:
            start, stop = self._source_offsets[source : source + 2]
            contacts = self._by_source[source] = self._read_contacts(start, stop)
        return contacts

    def list_contacts_below(self, source: int, destination_limit: int) -> list[Contact]:
        """Return the contacts of `source` to lower nodes than `destination_limit`."""
        contacts = self._by_link.get((source, -destination_limit))
        if contacts is None:
            start, stop = self._source_offsets[source : source + 2]
            stop = bisect.bisect_left(self._destinations, destination_limit, start, stop)
            contacts = self._by_link[source, -destination_limit] = self._read_contacts(start, stop)
        return contacts

    def list_link_contacts(self, source: int, destination: int) -> list[Contact]:
        contacts = self._by_link.get((source, destination))
        if contacts is None:
            start, stop = self._source_offsets[source : source + 2]
            start = bisect.bisect_left(self._destinations, destination, start, stop)
            stop = bisect.bisect_right(self._destinations, destination, start, stop)
            contacts = self._by_link[source, destination] = self._read_contacts(start, stop)
        return contacts

    def release_contacts(self) -> None:
        """Free the rows' Python objects, which are several times larger than the rows."""
        self._by_source, self._by_link = {}, {}

    def _read_contacts(self, start: int, stop: int) -> list[Contact]:
        rows = self._rows[start * _CONTACT.size : stop * _CONTACT.size]
        return list(itertools.starmap(Contact, _CONTACT.iter_unpack(rows)))

    def list_region_passes(self, earliest_us: int, start_us: int, end_us: int) -> list[RegionPass]:
        """Return the passes that overlap the range, and start at or after `earliest_us`."""
        if self._region_passes is None:
            rows = self.region_pass_rows
            self._region_passes = (
                [RegionPass(*row) for row in rows.tolist()],
                rows["start_us"].tolist(),
                int((rows["end_us"] - rows["start_us"]).max(initial=0)),
            )
        passes, starts_us, longest_us = self._region_passes
        first = bisect.bisect_left(starts_us, max(earliest_us, start_us - longest_us))
        stop = bisect.bisect_left(starts_us, end_us)
        return [item for item in passes[first:stop] if item.end_us > start_us]


def retain_entry(
    cache: dict[_Key, _Entry], index: _Key, entry: _Entry, max_count: int = RETAINED_BLOCK_COUNT
) -> _Entry:
    """Insert and return `entry`, and evict the oldest entry beyond `max_count`."""
    cache[index] = entry
    if len(cache) > max_count:
        del cache[next(iter(cache))]
    return entry


class BlockStore(InlineAttributes):
    """Blocks by index: from memory, else from the cache directory, else computed."""

    def __init__(
        self, source: ContactSource, region_index: IntArray, cache_directory: Path | None
    ) -> None:
        self.source = source
        self._region_index = region_index
        self._blocks: dict[int, Block] = {}
        self._ground_contacts: dict[int, Rows] = {}
        digest = compute_cache_key(
            CACHE_FORMAT_VERSION, source.digest, source.node_table.relays, region_index
        )
        self.directory = cache_directory and cache_directory / f"contacts-{digest[:32]}"

    def copy_blocks(self) -> "BlockStore":
        """Return a copy that has the same blocks now, and retains its own from here on."""
        store = copy.copy(self)
        store._blocks, store._ground_contacts = dict(self._blocks), {}
        return store

    def is_shared(self) -> bool:
        """Return whether other processes find the blocks that this one computes."""
        return self.directory is not None

    def get_block(self, index: int) -> Block:
        block = self._blocks.pop(index, None) or self._map_block(index) or self._build_block(index)
        return retain_entry(self._blocks, index, block)

    def prepare_blocks(self, indices: Sequence[int]) -> None:
        """Fill the cache directory in parallel, if the fleet is large enough to gain from that."""
        node_table = self.source.node_table
        pair_count = len(node_table.routers) * node_table.disk_node_limit
        if self.directory is None or pair_count not in PARALLEL_PAIR_COUNTS:
            return
        missing = [index for index in indices if not (self.directory / f"{index}.bin").exists()]
        worker_count = min(len(missing), count_workers())
        if worker_count > 1:
            with contextlib.suppress(OSError, BrokenExecutor):  # `get_block` computes what is left.
                deque(map_in_pool(self._store_block, missing, worker_count), maxlen=0)

    def _store_block(self, index: int) -> None:
        self.get_block(index)

    def get_contacts(self, index: int) -> Rows:
        """Return the `contacts` of block `index`. It adds no block to the cache."""
        if block := self._blocks.get(index) or self._map_block(index):
            return block.contacts
        range_us = (index * BLOCK_US, (index + 1) * BLOCK_US)
        contacts = select_overlapping(self.source.compute_contacts(*range_us), *range_us)
        return select_rows(contacts, order_contacts(contacts))

    def evict_block(self, index: int) -> None:
        """A process that has mapped it keeps it. Another one, as of a later job, computes it again."""
        if self.directory is not None and index >= PERMANENT_BLOCK_COUNT:
            with contextlib.suppress(OSError):
                (self.directory / f"{index}.bin").unlink()

    def get_ground_contacts(self, index: int) -> Rows:
        """Return the uplinks and downlinks of block `index`, in any order.

        The cost of crosslinks is quadratic in the satellite count, so they are computed only if a
        cache directory shares the block with other processes.
        """
        if self.directory is not None or index in self._blocks:
            contacts = self.get_block(index).contacts
            return select_ground_contacts(contacts, self.source.node_table)
        if index in self._ground_contacts:
            return self._ground_contacts[index]
        range_us = (index * BLOCK_US, (index + 1) * BLOCK_US)
        contacts = select_overlapping(self.source.compute_ground_contacts(*range_us), *range_us)
        return retain_entry(self._ground_contacts, index, contacts)

    def _map_block(self, index: int) -> Block | None:
        if self.directory is None:
            return None
        try:
            with open(f"{self.directory}/{index}.bin", "rb", buffering=0) as stream:
                return self._open_block(mmap.mmap(stream.fileno(), 0, prot=mmap.PROT_READ))
        except (OSError, ValueError):
            return None

    def _build_block(self, index: int) -> Block:
        data = self._encode_block(index * BLOCK_US, (index + 1) * BLOCK_US)
        if self.directory is not None:
            # A full or read-only cache costs only time: each process then computes the block.
            with contextlib.suppress(OSError):
                self.directory.mkdir(parents=True, exist_ok=True)
                write_atomically(self.directory / f"{index}.bin", data, sync=True)
        return self._map_block(index) or self._open_block(data)

    def _open_block(self, buffer: bytes | mmap.mmap) -> Block:
        node_table = self.source.node_table
        return Block(buffer, node_table.disk_node_limit, len(node_table.routers))

    def _encode_block(self, start_us: int, end_us: int) -> bytes:
        node_table = self.source.node_table
        contacts = self.source.compute_contacts(start_us, end_us)
        passes = compute_region_passes(contacts, node_table, self._region_index)
        contacts = select_overlapping(contacts, start_us, end_us)
        contacts = select_rows(contacts, order_contacts(contacts))
        crosslinks = select_packet_links(contacts, node_table)
        adjacency = encode_adjacency(crosslinks, len(node_table.routers), start_us, end_us)
        crosslinks = select_rows(crosslinks, np.argsort(crosslinks["start_us"], kind="stable"))
        passes = select_overlapping(passes, start_us, end_us)
        arrays = (contacts, crosslinks, passes, np.frombuffer(adjacency, np.uint8))
        source_offsets = np.searchsorted(
            contacts["source"], np.arange(node_table.disk_node_limit + 1)
        )
        header = np.concatenate([[len(array) for array in arrays], source_offsets])
        return b"".join(array.data for array in (header.astype(_INDEX_DTYPE), *arrays))
