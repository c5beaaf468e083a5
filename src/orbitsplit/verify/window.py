"""The clients' rows and the manifests' entries of one window of base versions."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

import numpy as np

from orbitsplit.records import events
from orbitsplit.records.layout import HISTORY_LOG_PATTERN
from orbitsplit.records.names import format_contribution_id
from orbitsplit.records.row_tables import RowGroups, RowStore, RowTable, RowType
from orbitsplit.records.scheduled_rounds import RESOLVED_TYPES, DriverRow, resolve_schedules
from orbitsplit.verify.manifests import ManifestEntry
from orbitsplit.verify.run_index import RunIndex

PayloadKey = tuple[str, str]  # contribution id and payload digest in hex


def list_manifest_numbers(records: RunIndex) -> dict[int, list[int]]:
    """Return each window that has a row or an entry, with the versions that list its entries."""
    numbers: dict[int, list[int]] = {
        window: [] for window in records.list_windows(HISTORY_LOG_PATTERN)
    }
    for number, manifest in records.manifests.items():
        for window in {version // records.plan.version_count for version in manifest.id_versions}:
            numbers.setdefault(window, []).extend([number] if number else [])
    return dict(sorted(numbers.items()))


class Window:
    def __init__(self, records: RunIndex, index: int, manifest_numbers: list[int]) -> None:
        self.records = records
        self.entries = [  # with the versions that merge them
            (number, entry)
            for number in manifest_numbers
            for entry in records.manifests[number].read_manifest().contributions
            if entry.parse_id_version() // records.plan.version_count == index
        ]
        self.inferred_gradients: list[events.GradientsSent] = []  # absent from their relays' logs
        self.driver_rows: list[DriverRow] = []  # Formats 1 to 3 have none.
        self._index, self._store = index, RowStore()
        batches = records.read_near_rows(HISTORY_LOG_PATTERN, index)
        unresolved = itertools.chain.from_iterable(map(self._add_batch, batches))
        self._store.add_rows(
            resolve_schedules(unresolved, self.inferred_gradients, self.driver_rows)
        )

    def _add_batch(self, rows: list[events.Row]) -> Iterator[events.Row]:
        """Store those of `rows` that belong to this window, but return those about schedules."""
        plan, is_unresolved = self.records.plan, np.zeros(len(rows), np.bool_)
        groups = RowGroups(rows)
        for row_type, (_, matrix) in groups.matrices.items():
            is_own = plan.locate_matrix(row_type, matrix) == self._index
            self._store.get_table(row_type).append_matrix(
                matrix if is_own.all() else matrix[is_own]
            )
        for row_type, (indices, group) in groups.lists.items():
            if row_type is events.ScheduleAccepted:  # It counts only with its schedule.
                is_unresolved[indices] = True
            elif row_type in RESOLVED_TYPES:
                is_unresolved[indices] = plan.locate_rows(row_type, group) == self._index
            else:
                is_own = plan.locate_rows(row_type, group) == self._index
                self._store.add_group(row_type, list(itertools.compress(group, is_own.tolist())))
        return map(rows.__getitem__, np.flatnonzero(is_unresolved).tolist())

    def get_rows(self, row_type: type[RowType]) -> list[RowType]:
        """Return the rows in each client's own order."""
        return self._store.get_rows(row_type)

    def get_table(self, row_type: type[RowType]) -> RowTable[RowType]:
        """Return the same rows as columns. Use this for steps, gradients and sensors' adoptions."""
        return self._store.get_table(row_type)

    def iterate_trainings(self) -> Iterator[tuple[int, events.TrainingFinished]]:
        """Yield each training that has ended, with its start."""
        starts_us: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        for started in self.get_rows(events.TrainingStarted):
            bisect.insort(starts_us[started.relay, started.base_version], started.time_us)
        for row in self.get_rows(events.TrainingFinished):
            own_us = starts_us[row.relay, row.base_version]
            if index := bisect.bisect_left(own_us, row.time_us):
                yield own_us[index - 1], row

    @cached_property
    def training_starts_us(self) -> dict[tuple[int, int], int]:
        """By relay and base version, the first start of training."""
        rows = self.get_rows(events.TrainingStarted)
        return {(row.relay, row.base_version): row.time_us for row in reversed(rows)}

    @cached_property
    def sent_contributions(self) -> dict[PayloadKey, events.ContributionSent]:
        """The first `contribution_sent` row of each payload."""
        rows = self.get_rows(events.ContributionSent)
        return {get_payload_key(row): row for row in reversed(rows)}

    @cached_property
    def computed_trainings(self) -> dict[tuple[int, int], list[events.TrainingComputed]]:
        """The workers' results, by relay and base version."""
        groups = defaultdict(list)
        for row in self.driver_rows:
            if isinstance(row, events.TrainingComputed):
                groups[row.relay, row.base_version].append(row)
        return dict(groups)

    def count_payload_bytes(self, key: PayloadKey) -> int:
        """Return the payload's size. With the user's codec, that is the size of a worker's result.

        Without that row, as before format 4, it is the size that the relay has recorded.
        """
        records, sent = self.records, self.sent_contributions.get(key)
        if sent is None or records.scenario.training.update_codec_factory is None:
            release = records.run.earlier_release
            is_earlier = sent and sent.time_us < records.format_history.get_start_us(5)
            return (release if release and is_earlier else records.facts).update_byte_count
        rows = self.computed_trainings.get((sent.relay, sent.base_version), ())
        sizes = (row.byte_count for row in rows if row.payload_digest == sent.payload_digest)
        return next(sizes, sent.byte_count)

    def find_sent_row(self, entry: ManifestEntry) -> events.ContributionSent | None:
        """Return the first row that sent `entry`, or else the first that sent its payload.

        Two trainings from one base, with different clip counts, can give the same payload.
        """
        key = (entry.id, entry.payload_digest)
        first = self.sent_contributions.get(key)
        if first is None or first.clip_count == entry.clip_count:
            return first
        rows = self.get_rows(events.ContributionSent)
        matches = (
            row
            for row in rows
            if row.clip_count == entry.clip_count and get_payload_key(row) == key
        )
        return next(matches, first)

    @cached_property
    def merged_versions(self) -> dict[PayloadKey, int]:
        """The version whose manifest lists each payload."""
        return {(entry.id, entry.payload_digest): version for version, entry in self.entries}

    @cached_property
    def uploads(self) -> dict[PayloadKey, list[events.UploadSent]]:
        uploads = defaultdict(list)
        for row in self.get_rows(events.UploadSent):
            uploads[get_payload_key(row)].append(row)
        return dict(uploads)


def get_payload_key(row: events.ContributionRow) -> PayloadKey:
    return format_contribution_id(row.relay, row.base_version), row.payload_digest.hex()
