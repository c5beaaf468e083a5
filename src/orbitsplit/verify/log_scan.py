"""The first pass over a log: where each window's rows are, and the few rows that stay in memory."""

import itertools
from array import array
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.records import events
from orbitsplit.records.log import FrameBatch, decode_rows, encode_frame
from orbitsplit.records.row_tables import RowGroups, RowTable
from orbitsplit.verify.adoptions import ADOPTION_TYPES, AdoptionLog
from orbitsplit.verify.links import HANDOFF_KINDS, IntArray
from orbitsplit.verify.manifests import ManifestHeader
from orbitsplit.verify.window_plan import WindowPlan, read_column

_MAX_SKIPPED_BYTE_COUNT = 2048  # of other windows' frames within one range
_JOINABLE_RANGE_COUNT = 8  # A new range is compared with this many of the latest.
# Only a window has these, and the rows with a base version.
_WINDOWED_TYPES = (
    events.RelayAdopted,
    events.SensorAdopted,
    events.ScheduleAccepted,
    events.Transmission,
)
_UNREAD_TYPES = (events.BatteriesReported, events.SensorAvailability)
_STORED_TYPES: dict[type[events.Row], type[events.Row]] = {events.DiskListed: events.DiskChanged}


class ScanContext(NamedTuple):
    plan: WindowPlan
    manifests: Mapping[int, ManifestHeader]
    blob_digests: Collection[bytes]  # of the versions and their manifests


class LogScan:
    def __init__(self, name: str) -> None:
        self.name = name
        self.end = 0  # the offset up to which the log has been read
        # Triples of a window and a byte range that holds its rows. It can hold other rows too.
        self.ranges = array("q")
        # The rare rows by type, encoded: their objects take six times the memory.
        self._frames: defaultdict[type, bytearray] = defaultdict(bytearray)
        self.moves = RowTable(events.SensorMoved)
        self.adoptions = AdoptionLog()
        self.last_transmission_us = 0  # its start
        self._has_disk_row = False

    def add_batch(self, batch: FrameBatch, context: ScanContext) -> None:
        rows, plan = batch.list_rows(), context.plan
        frame_indices = np.repeat(np.arange(len(batch.frames)), list(map(len, batch.frames)))
        located: list[IntArray] = []  # windows, and the frames that have a row of them
        kept_indices: list[int] = []
        groups = RowGroups(rows)
        for row_type, (indices, matrix) in groups.matrices.items():
            located.append(np.stack((plan.locate_matrix(row_type, matrix), frame_indices[indices])))
        for row_type, (indices, group) in groups.lists.items():
            if row_type in ADOPTION_TYPES:
                self.adoptions.add_rows(group, context.manifests)
            if row_type in _WINDOWED_TYPES or "base_version" in row_type.__struct_fields__:
                windows = plan.locate_rows(row_type, group)
                located.append(np.stack((windows, frame_indices[indices])))
            elif row_type is events.SensorMoved:
                self.moves.append_rows(group)
            elif row_type is events.DiskChanged:
                kept_indices += self._select_disk_changes(indices, group, context)
            elif row_type not in _UNREAD_TYPES:
                kept_indices += indices.tolist()
            if row_type is events.Transmission:
                located += self._locate_long_transmissions(plan, group, located[-1])
                last_us = int(read_column(group, "time_us").max())
                self.last_transmission_us = max(self.last_transmission_us, last_us)
                kept_indices += indices[[row.kind in HANDOFF_KINDS for row in group]].tolist()
        kept_rows = defaultdict(list)
        for row in map(rows.__getitem__, sorted(kept_indices)):
            kept_rows[_STORED_TYPES.get(type(row), type(row))].append(row)
        for row_type, group in kept_rows.items():
            self._frames[row_type] += encode_frame(group)
        offsets = np.array([self.end, *batch.ends])
        if located:
            self._add_ranges(np.hstack(located), offsets)
        self.end = int(offsets[-1])

    def iterate_rows(self, row_type: type[events.Row]) -> Iterator[Any]:
        """Yield those of a rare type in the order written. `DiskChanged` includes `DiskListed`."""
        data = self._frames.get(row_type)
        return decode_rows(Path(self.name), bytes(data)) if data else iter(())

    def _select_disk_changes(
        self, indices: IntArray, rows: list[events.DiskChanged], context: ScanContext
    ) -> list[int]:
        """Return those that concern a version, and the log's first, which shows that it has any."""
        digests = context.blob_digests
        is_kept = [
            any(digest in digests for digest in (*row.stored_digests, *row.deleted_digests))
            for row in rows
        ]
        is_kept[0] |= not self._has_disk_row
        self._has_disk_row = True
        return list(itertools.compress(indices.tolist(), is_kept))

    @staticmethod
    def _locate_long_transmissions(
        plan: WindowPlan, rows: list[Any], located: IntArray
    ) -> list[IntArray]:
        """A transmission also loads its link in the later windows that it reaches."""
        is_long = plan.locate_times(read_column(rows, "end_us")) > located[0]
        return [
            np.array([[window], [located[1, index]]])
            for index in np.flatnonzero(is_long).tolist()
            for window in plan.list_windows(rows[index].time_us, rows[index].end_us)
        ]

    def _add_ranges(self, located: IntArray, offsets: IntArray) -> None:
        # Most rows repeat a neighbour's.
        is_new = np.append(True, (np.diff(located[0]) | np.diff(located[1])) != 0)
        located = located[:, is_new]
        windows, frames = located[:, np.lexsort(located[::-1])]
        starts, ends = offsets[frames], offsets[frames + 1]
        is_first = np.ones(len(windows), np.bool_)
        is_first[1:] = (np.diff(windows) != 0) | (starts[1:] - ends[:-1] > _MAX_SKIPPED_BYTE_COUNT)
        columns = (windows[is_first], starts[is_first], ends[np.roll(is_first, -1)])
        for window, start, end in zip(*(column.tolist() for column in columns), strict=True):
            latest = range(len(self.ranges) - 3, -1, -3)[:_JOINABLE_RANGE_COUNT]
            index = next((index for index in latest if self.ranges[index] == window), None)
            if index is not None and start - self.ranges[index + 2] <= _MAX_SKIPPED_BYTE_COUNT:
                self.ranges[index + 2] = end
            else:
                self.ranges.extend((window, start, end))


class RangeTable:
    """The byte ranges of several logs, by window."""

    def __init__(self, scans: list[LogScan]) -> None:
        self._names = [scan.name for scan in scans]
        triples = np.frombuffer(b"".join(scan.ranges for scan in scans), np.int64).reshape(-1, 3)
        logs = np.repeat(np.arange(len(scans)), [len(scan.ranges) // 3 for scan in scans])
        order = np.argsort(triples[:, 0], kind="stable")
        self._windows = triples[order, 0]
        self._ranges = np.column_stack((logs[order], triples[order, 1:]))

    def list_windows(self) -> list[int]:
        return list(np.unique(self._windows).tolist())

    def list_ranges(self, window: int) -> list[tuple[str, int, int]]:
        """Return the logs' names and ranges, log by log in the order written."""
        first, last = (np.searchsorted(self._windows, window, side) for side in ("left", "right"))
        rows = self._ranges[first:last].tolist()
        return [(self._names[log], start, end) for log, start, end in rows]
