"""What the measures need of the logs, summed in one pass that holds few rows at a time."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records import events
from orbitsplit.records.layout import HISTORY_LOG_PATTERN, LINK_LOG_PATTERN
from orbitsplit.records.log import FrameBatch, merge_batches
from orbitsplit.records.readers import collect_garbage_rarely, count_readers, map_in_readers
from orbitsplit.records.row_tables import RowGroups, RowStore, RowTable
from orbitsplit.records.run import Run
from orbitsplit.verify.energy import TRAFFIC_ROW_TYPES, SensorTraffic, list_sensor_traffic

MAX_HELD_ROW_COUNT = 2**18
TASKS_PER_READER = 3
_REASON_TYPES = (events.StepRefused, events.StepAbandoned, events.GradientRefused)
_RELAY_TYPES = (
    events.UploadSent,
    events.ContributionAcknowledged,
    events.TrainingStarted,
    events.TrainingFinished,
    events.TrainingComputed,
)

TrafficKey = tuple[str, str]  # a tier and a kind


class HistoryTotals:
    """Of some logs. A relay's rows are all in one."""

    def __init__(self, run: Run, times_us: Sequence[int], stop_us: int) -> None:
        self._run, self._times_us, self._stop_us = run, times_us, stop_us
        self.byte_counts: dict[TrafficKey, float] = {}  # until `stop_us`
        # The bytes by the first of `times_us` at which they had been sent, or after the last.
        self.interval_byte_counts: dict[TrafficKey, NDArray[np.float64]] = {}
        self.traffic = SensorTraffic(run, RowTable, stop_us)
        self.row_counts: Counter[type] = Counter()
        self.reason_counts: Counter[tuple[type, str]] = Counter()
        self.upload_counts: Counter[str] = Counter()  # complete, and accepted
        self.training_times_us: Counter[int] = Counter()  # by relay
        # A row for each result of a job with sensor types: its `hash_result`, then each type's clips
        self.type_results: list[NDArray[np.int64]] = []

    def add_logs(
        self, logs: Iterable[Iterable[FrameBatch]], crashes_us: dict[int, list[int]]
    ) -> None:
        """`crashes_us` has each relay's crashes and cold starts."""
        store, held_count = RowStore(), 0
        for batches in logs:
            relay_rows: defaultdict[type, list[Any]] = defaultdict(list)
            for groups in map(RowGroups, merge_batches(batches)):
                for row_type, (_, matrix) in groups.matrices.items():
                    self.row_counts[row_type] += len(matrix)
                    store.get_table(row_type).append_matrix(matrix)
                    held_count += len(matrix)
                for row_type, (_, group) in groups.lists.items():
                    self.row_counts[row_type] += len(group)
                    if row_type in _RELAY_TYPES:
                        relay_rows[row_type] += group
                    elif row_type in _REASON_TYPES:
                        self.reason_counts.update((row_type, row.reason) for row in group)
                    if row_type in TRAFFIC_ROW_TYPES or row_type is events.Transmission:
                        store.add_group(row_type, group)
                        held_count += len(group)
                if held_count > MAX_HELD_ROW_COUNT:
                    self._add_traffic(store)
                    store, held_count = RowStore(), 0
            self._add_uploads(relay_rows)
            self._add_type_results(relay_rows[events.TrainingComputed])
            self._add_trainings(relay_rows, crashes_us)
        self._add_traffic(store)

    def add_totals(self, other: "HistoryTotals") -> None:
        for key, byte_count in other.byte_counts.items():
            self._add_sums(key, byte_count, other.interval_byte_counts[key])
        self.traffic.add_traffic(other.traffic)
        self.row_counts.update(other.row_counts)
        self.reason_counts.update(other.reason_counts)
        self.upload_counts.update(other.upload_counts)
        self.training_times_us.update(other.training_times_us)
        self.type_results += other.type_results

    def accumulate_bytes(self, keys: Iterable[TrafficKey]) -> list[int]:
        """Return the bytes of `keys` that had been sent at each of the times."""
        totals = np.zeros(len(self._times_us) + 1)
        for key in sorted(self.interval_byte_counts.keys() & set(keys)):
            totals += self.interval_byte_counts[key]
        return [round(total) for total in totals.cumsum()[:-1].tolist()]

    def __getstate__(self) -> dict[str, Any]:
        """A reader returns only the totals."""
        return vars(self) | {"_run": None, "_times_us": ()}

    def _add_traffic(self, store: RowStore) -> None:
        self.traffic.add_traffic(SensorTraffic(self._run, store.get_table, self._stop_us))
        for tier, parts in list_sensor_traffic(self._run, store.get_table).items():
            for part in parts:
                self._add_bytes((tier, "step"), part.times_us, part.byte_counts)
        table = store.get_table(events.Transmission)
        ends = (
            table.get_column(name).astype(np.int64) for name in ("source_node", "destination_node")
        )
        tiers = self._run.node_table.mark_link_tiers(*ends)
        for code, kind in enumerate(table.list_distinct_values("kind")):
            for tier, is_member in tiers.items():
                rows = is_member & (table.get_column("kind") == code)
                columns = (table.get_column(name)[rows] for name in ("end_us", "byte_count"))
                self._add_bytes((tier, kind), *columns)

    def _add_bytes(self, key: TrafficKey, ends_us: NDArray[Any], byte_counts: NDArray[Any]) -> None:
        if len(ends_us):
            intervals = np.searchsorted(self._times_us, ends_us)
            self._add_sums(
                key,
                float(byte_counts[ends_us <= self._stop_us].sum(dtype=np.float64)),
                np.bincount(intervals, byte_counts, len(self._times_us) + 1).astype(np.float64),
            )

    def _add_sums(self, key: TrafficKey, total: float, by_interval: NDArray[np.float64]) -> None:
        self.byte_counts[key] = self.byte_counts.get(key, 0) + total
        self.interval_byte_counts[key] = self.interval_byte_counts.get(key, 0) + by_interval

    def _add_uploads(self, rows: defaultdict[type, list[Any]]) -> None:
        get_key = attrgetter("relay", "base_version", "payload_digest")
        uploaded = {get_key(row) for row in rows[events.UploadSent] if row.is_last_part}
        accepted = uploaded.intersection(map(get_key, rows[events.ContributionAcknowledged]))
        self.upload_counts.update(complete=len(uploaded), accepted=len(accepted))

    def _add_type_results(self, rows: list[events.TrainingComputed]) -> None:
        results = [
            [hash_result(row.relay, row.base_version, sum(counts), row.payload_digest), *counts]
            for row in rows
            if isinstance(counts := row.type_clip_counts, list)
        ]
        if results:
            self.type_results.append(np.array(results, np.int64))

    def _add_trainings(
        self, rows: defaultdict[type, list[Any]], crashes_us: dict[int, list[int]]
    ) -> None:
        """A round without a `TrainingFinished` row lasted until a crash or the stop."""
        ends_us = {
            relay: [self._stop_us, *crashes_us.get(relay, ())]
            for relay in {row.relay for row in rows[events.TrainingStarted]}
        }
        for row in rows[events.TrainingFinished]:
            ends_us.get(row.relay, []).append(row.time_us)
        for times_us in ends_us.values():
            times_us.sort()
        for start in rows[events.TrainingStarted]:
            if start.sensor_count and start.time_us < self._stop_us:
                times_us = ends_us[start.relay]
                finish_us = times_us[bisect.bisect_right(times_us, start.time_us)]
                self.training_times_us[start.relay] += finish_us - start.time_us


def hash_result(relay: int, base_version: int, clip_count: int, payload_digest: bytes) -> int:
    """Return 64 bits that identify a training's result. A hash of integers depends on no seed."""
    return hash((relay, base_version, clip_count, int.from_bytes(payload_digest)))


@collect_garbage_rarely()
def sum_history(run: Run, times_us: Sequence[int], stop_us: int) -> HistoryTotals:
    """Return the totals of all logs. `times_us` ascend."""
    crashes_us, reader_count = _list_relay_crashes(run), count_readers(run)
    task_count = TASKS_PER_READER * reader_count if reader_count > 1 else 1
    logs = [*run.list_logs(HISTORY_LOG_PATTERN), *run.list_logs(LINK_LOG_PATTERN)]

    def sum_logs(index: int) -> HistoryTotals:
        totals = HistoryTotals(run, times_us, stop_us)
        totals.add_logs((read_log() for read_log in logs[index::task_count]), crashes_us)
        return totals

    totals = HistoryTotals(run, times_us, stop_us)
    for result in map_in_readers(sum_logs, range(task_count), reader_count):
        totals.add_totals(result)
    return totals


def _list_relay_crashes(run: Run) -> dict[int, list[int]]:
    node_table, times_us = run.node_table, defaultdict(list)
    for event in run.read_events():
        nodes: Iterable[int] = ()
        if isinstance(event, events.ColdStarted):
            nodes = node_table.relays
        elif isinstance(event, events.FaultFired) and event.kind == "crash":
            nodes = event.nodes
        for node in filter(node_table.is_relay, nodes):
            times_us[node_table.get_relay_index(node)].append(event.time_us)
    return times_us


def list_uploaded_bytes(totals: HistoryTotals) -> list[int]:
    return totals.accumulate_bytes([("sensor_uplink", "step"), ("relay_uplink", "upload")])
