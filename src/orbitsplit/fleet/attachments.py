"""The mobile sensors' attachments, computed in time blocks that processes share as files.

An attachment is the interval that a sensor spends at one relay. A block holds every attachment
that some relay lists during the block's time range, uncut, so it answers all queries in that range
and is the only input to the next block. No result depends on the block length.
"""

import copy
import mmap
import os
from bisect import bisect_left, bisect_right
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.attributes import InlineAttributes
from orbitsplit.fleet.moves import Integers, KeyedStream, MoveSource, compute_cache_key
from orbitsplit.records.files import write_atomically
from orbitsplit.scenario import Scenario
from orbitsplit.units import NEVER_US, SECOND_US, to_microseconds

_FORMAT_VERSION = 2
_HEADER_BYTES = 8  # A block's file has the number of rows, and then the rows.
_RESIDENT_BLOCK_COUNT = 4
_WORKING_BLOCK_COUNT = 4  # the temporary arrays while one block is computed and stored
_MIN_BLOCK_S, _MAX_BLOCK_S = 300, 14_400
_TARGET_MOVES_PER_BLOCK = 500_000

# Rows are sorted by sensor and start_us. relay_order is the permutation that sorts them by relay.
_ROW_TYPE = np.dtype(
    [(name, np.int64) for name in ("start_us", "end_us", "listed_until_us")]
    + [(name, np.int32) for name in ("sensor", "relay", "move_count", "relay_order")]
)
Rows = NDArray[np.void]


class AttachmentBlock:
    """Binary searches over one block. Indexing a memoryview avoids NumPy's per-call overhead."""

    def __init__(self, rows: Rows) -> None:
        self.rows = rows
        self._sensors = rows["sensor"].data
        self._relays = rows["relay"].data
        self._starts_us = rows["start_us"].data
        self._ends_us = rows["end_us"].data
        self._listed_until_us = rows["listed_until_us"].data
        self._move_counts = rows["move_count"].data
        self._relay_order = rows["relay_order"].data

    def __reduce__(self) -> tuple[type, tuple[Rows]]:
        return AttachmentBlock, (self.rows,)

    def get_attachment(self, sensor: int, time_us: int) -> tuple[int, int, int]:
        first = bisect_left(self._sensors, sensor)
        end = bisect_right(self._sensors, sensor, first)
        row = bisect_right(self._starts_us, time_us, first, end) - 1
        return self._relays[row], self._move_counts[row], self._ends_us[row]

    def list_attached(self, relay: int, time_us: int) -> list[int]:
        """Return the sensors that `relay` lists. An unnotified move and a return list one twice."""
        first = bisect_left(self._relay_order, relay, key=self._relays.__getitem__)
        end = bisect_right(self._relay_order, relay, first, key=self._relays.__getitem__)
        return [
            self._sensors[row]
            for row in self._relay_order[first:end]
            if self._starts_us[row] <= time_us < self._listed_until_us[row]
        ]


class AttachmentBlocks(InlineAttributes):
    """Computes, stores and loads blocks, and keeps the most recently used few in memory."""

    def __init__(
        self,
        scenario: Scenario,
        source: MoveSource,
        home_relay: Integers,
        cache_directory: Path | None,
    ) -> None:
        self._source = source
        self._home_relay = home_relay
        self._unannounced_fraction = scenario.mobility.unannounced_fraction
        self._unannounced_stream = KeyedStream(scenario.seed, "untold move")
        self.timeout_us = 0
        if self._unannounced_fraction > 0:
            self.timeout_us = to_microseconds(scenario.mobility.association_timeout_s)
        block_s = _TARGET_MOVES_PER_BLOCK / max(source.moves_per_second, 1.0)
        self._block_us = int(min(max(block_s, _MIN_BLOCK_S), _MAX_BLOCK_S)) * SECOND_US
        self._resident: dict[int, AttachmentBlock] = {}
        self._prepared_count = 0
        self._directory = None
        if cache_directory is not None:
            unannounced_key = (scenario.seed, self._unannounced_fraction, self.timeout_us)
            key = (_FORMAT_VERSION, source.digest, self._block_us, unannounced_key)
            self._directory = cache_directory / f"mobility-{compute_cache_key(key, home_relay)}"

    def copy_blocks(self) -> "AttachmentBlocks":
        """Return a copy that has the same blocks now, and retains its own from here on."""
        blocks = copy.copy(self)
        blocks._resident = dict(self._resident)
        return blocks

    def estimate_cache_bytes(self, duration_us: int) -> int:
        """A block has a row for each mobile sensor, and one for each move."""
        source, block_count = self._source, duration_us // self._block_us + 1
        move_count = source.moves_per_second * block_count * self._block_us / SECOND_US
        row_count = block_count * len(source.mobile_sensors)
        return (row_count + round(min(move_count, source.total_move_count))) * _ROW_TYPE.itemsize

    def estimate_memory_bytes(self) -> int:
        """Return the peak of the process that computes the blocks. The others map their files."""
        return (_RESIDENT_BLOCK_COUNT + _WORKING_BLOCK_COUNT) * self.estimate_cache_bytes(0)

    def get_block(self, time_us: int) -> AttachmentBlock:
        index = time_us // self._block_us
        block = self._resident.pop(index, None) or self._build_block(index)
        self._resident[index] = block
        if len(self._resident) > _RESIDENT_BLOCK_COUNT:
            del self._resident[next(iter(self._resident))]
        return block

    def list_starting_rows(self, start_us: int, end_us: int) -> Rows:
        """Return the attachments that start in the half-open range, which must not be empty."""
        parts = []
        for block_us in range(start_us - start_us % self._block_us, end_us, self._block_us):
            rows = self.get_block(block_us).rows
            starts_us = rows["start_us"]
            parts.append(rows[(max(start_us, block_us) <= starts_us) & (starts_us < end_us)])
        return np.concatenate(parts)

    def prepare_until(self, until_us: int) -> None:
        """Store every block up to the one that holds `until_us`."""
        if self._directory is None:
            return
        while self._prepared_count * self._block_us <= until_us:
            path = _get_block_path(self._directory, self._prepared_count)
            if not os.path.exists(path):
                rows = self.get_block(self._prepared_count * self._block_us).rows
                self._directory.mkdir(parents=True, exist_ok=True)
                header = len(rows).to_bytes(_HEADER_BYTES, "little")
                write_atomically(Path(path), header + rows.tobytes())
            self._prepared_count += 1

    def compute_listing_ends(self, sensors: Integers, moves_us: Integers) -> Integers:
        """Return until when the old relay lists each sensor that leaves it at `moves_us`."""
        if self.timeout_us == 0:
            return moves_us
        is_unannounced = (
            self._unannounced_stream.draw_uniform(sensors, moves_us) < self._unannounced_fraction
        )
        return np.minimum(moves_us + is_unannounced * self.timeout_us, NEVER_US)

    def _build_block(self, index: int) -> AttachmentBlock:
        """Load block `index`, or compute it from the latest earlier block that is available."""
        known_index = index
        while (rows := self._find_rows(known_index)) is None:
            known_index -= 1
        for next_index in range(known_index + 1, index + 1):
            rows = self._compute_rows(rows, next_index)
        return AttachmentBlock(rows)

    def _find_rows(self, index: int) -> Rows | None:
        """Return a resident or stored block's rows, or the initial attachments for index -1."""
        if index < 0:
            sensors = self._source.mobile_sensors
            zeros = np.zeros_like(sensors)
            return self._create_rows(sensors, self._home_relay[sensors], zeros, zeros)
        if index in self._resident:
            return self._resident[index].rows
        if self._directory is None:
            return None
        try:
            with open(_get_block_path(self._directory, index), "rb", buffering=0) as stream:
                data = mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_READ)
        except (OSError, ValueError):  # absent or empty: it can be recomputed
            return None
        row_count = int.from_bytes(data[:_HEADER_BYTES], "little")
        if len(data) != _HEADER_BYTES + row_count * _ROW_TYPE.itemsize:
            return None
        return np.frombuffer(data, _ROW_TYPE, row_count, _HEADER_BYTES)

    def _compute_rows(self, previous: Rows, index: int) -> Rows:
        start_us, end_us = index * self._block_us, (index + 1) * self._block_us
        parts = [previous[previous["listed_until_us"] > start_us]]
        latest = previous[previous["end_us"] >= start_us]
        while len(ending := latest[latest["end_us"] < end_us]):
            sensors, relays, move_counts = (
                ending[name].astype(np.int64) for name in ("sensor", "relay", "move_count")
            )
            relays = self._source.compute_destinations(sensors, move_counts, relays)
            latest = self._create_rows(sensors, relays, move_counts + 1, ending["end_us"])
            parts.append(latest)
        rows = np.concatenate(parts)
        rows = rows.take(np.argsort(rows["sensor"], kind="stable"))
        rows["relay_order"] = np.argsort(rows["relay"], kind="stable")
        return rows

    def _create_rows(
        self, sensors: Integers, relays: Integers, move_counts: Integers, starts_us: Integers
    ) -> Rows:
        rows = np.zeros(len(sensors), dtype=_ROW_TYPE)
        rows["sensor"], rows["relay"], rows["move_count"] = sensors, relays, move_counts
        ends_us = self._source.compute_next_times(sensors, move_counts, starts_us)
        rows["start_us"], rows["end_us"] = starts_us, ends_us
        rows["listed_until_us"] = self.compute_listing_ends(sensors, ends_us)
        return rows


def _get_block_path(directory: Path, index: int) -> str:
    return f"{directory}/{index:06d}.rows"
