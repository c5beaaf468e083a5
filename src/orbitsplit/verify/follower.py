"""Judges the windows of a running job, so that little is left to do when it ends.

The follower judges a window as if the job had finished, and keeps the result only if it has no
finding. At the job's end, a result is used again only if everything that it was computed from is
unchanged. So the verdict is that of `verify`, which uses no such result.
"""

import contextlib
import pickle
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, cast

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.records.files import hash_file
from orbitsplit.records.generation import Generation, read_generation
from orbitsplit.records.layout import (
    BACKUP_DIRECTORY,
    HISTORY_LOG_PATTERN,
    MIGRATED_SUM_FILE,
    RUN_FILE,
    SUMMARY_FILE,
)
from orbitsplit.records.log import FrameBatch, read_frame_range
from orbitsplit.records.readers import count_readers
from orbitsplit.records.round_sums import STATE_INTERVAL
from orbitsplit.records.run import LogReader, Run, load_run
from orbitsplit.records.snapshot import apply_to_snapshot
from orbitsplit.records.spill_file import Location, SpillFile
from orbitsplit.records.watermark import read_final_watermark
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.audit import Guess, format_sum_name, guess_segment
from orbitsplit.verify.checker import judge_records
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.log_scan import LogScan, ScanContext
from orbitsplit.verify.manifests import ManifestHeader, read_header
from orbitsplit.verify.paid_bytes import list_link_log_gaps
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import RunState, Verdict
from orbitsplit.verify.window import Window, list_manifest_numbers
from orbitsplit.verify.work import Work, find_cost_end_us

# Beyond the staleness, the versions after which a window's last outcomes have usually arrived
OUTCOME_LAG_VERSION_COUNT = 3
# Each step indexes the whole job again, so a step adds at least this fraction of its versions.
MIN_STEP_FRACTION = 1 / 64


class _JudgedWindow(NamedTuple):
    inputs: int  # `_hash_window_inputs`
    until_us: int  # No row was from this time or later.
    # The pickled `Work`, each sensor's last time, and its moves until then. None after a finding.
    location: Location | None


class _Progress:
    """What the follower has read and judged."""

    def __init__(self) -> None:
        self.generation: Generation = ()
        self.settings: object = None
        self.headers: dict[Path, ManifestHeader | str] = {}
        self.scans: dict[str, LogScan] = {}
        self.first_relay_rows: dict[int, events.RelayAdopted] = {}  # of the scanned bytes
        self.checksums: dict[str, int] = {}  # by log, the CRC-32 of the scanned bytes
        self.fault_rows: tuple[list[Any], list[int]] = ([], [])  # the faults and the cold starts
        self.windows: dict[int, _JudgedWindow] = {}
        # By first version: the digests of the sums' files, and the pickled `Guess`.
        self.segments: dict[int, tuple[list[str], Location]] = {}
        self.file = SpillFile()


class Follower:
    def __init__(self, run_directory: Path) -> None:
        self._directory = run_directory.absolute()
        self._progress = _Progress()
        self._step_version_count = STATE_INTERVAL

    def judge_next_versions(self) -> bool:
        """Return False if the job has not saved enough new versions, or its records are not stable."""
        generation = read_generation(self._directory)
        if generation != self._progress.generation:
            self._progress = _Progress()
            self._progress.generation = generation
        version_count = len(self._progress.headers)
        version_count += max(self._step_version_count, int(MIN_STEP_FRACTION * version_count))
        if not self._is_training(version_count - 1):
            return False
        try:
            records = _LiveRecords(load_run(self._directory), self._progress, version_count)
            self._step_version_count = min(records.plan.version_count, STATE_INTERVAL)
            if not records.get_rows(events.TrainingStopped):  # Later rows have no cost.
                records.judge_windows()
                records.audit_segments()
        except (InputError, OSError):
            self._progress = _Progress()
            if read_generation(self._directory) == generation:
                raise
        return True

    def create_verdict(self) -> Verdict:
        """Return the verdict of `verify`."""

        def judge_run(run: Run) -> Verdict:
            progress, self._progress = self._progress, _Progress()  # Its scans advance.
            return judge_records(_EndedRecords(run, progress), runs_code=True)

        return apply_to_snapshot(self._directory, judge_run)

    def _is_training(self, version: int) -> bool:
        """Return whether the job has saved `version`, and has neither ended nor a replay to finish."""
        manifest_path = Run(self._directory).get_version_path(version).with_suffix(".json")
        return (
            manifest_path.exists()
            and (self._directory / RUN_FILE).exists()
            and not (self._directory / SUMMARY_FILE).exists()
            and not (self._directory / BACKUP_DIRECTORY).exists()
        )


class _LiveRecords(RunRecords):
    """The first `version_count` versions of a running job, and its rows until the last one's close."""

    def __init__(self, run: Run, progress: _Progress, version_count: int) -> None:
        self._progress, self._version_count = progress, version_count
        super().__init__(run)
        self.stop_us = NEVER_US
        progress.settings = self.facts, self.scenario
        if not _has_fault_rows(self, progress):
            progress.windows.clear()
        progress.fault_rows = list(self.faults.faults), self.faults.cold_starts_us

    def judge_windows(self) -> None:
        progress, lag = self._progress, self.scenario.round.get_max_staleness()
        closed_count = (
            self.latest_version - lag - OUTCOME_LAG_VERSION_COUNT
        ) // self.plan.version_count
        for index, numbers in list_manifest_numbers(self).items():
            inputs = _hash_window_inputs(self, index, numbers)
            if index >= closed_count or inputs == progress.windows.get(index, (None,))[0]:
                continue
            window, location = Window(self, index, numbers), None
            work = Work(window)
            if not any(check.has_findings() for check in work.checks.values()):
                ends = _find_sensor_ends(window)
                result = work, ends, self.moves.count_moves(*ends)
                location = progress.file.write(pickle.dumps(result, pickle.HIGHEST_PROTOCOL))
            progress.windows[index] = _JudgedWindow(inputs, self._get_until_us(), location)

    def audit_segments(self) -> None:
        for first in range(1, self.latest_version - STATE_INTERVAL + 2, STATE_INTERVAL):
            numbers = list(range(first, first + STATE_INTERVAL))
            if first not in self._progress.segments and self.manifests.keys() >= set(numbers):
                digests = _hash_sums(self, numbers)
                guess = pickle.dumps(guess_segment(self, numbers), pickle.HIGHEST_PROTOCOL)
                self._progress.segments[first] = digests, self._progress.file.write(guess)

    def _get_until_us(self) -> int:
        return to_microseconds(self.manifests[self.latest_version].time_s) if self.manifests else 0

    def _read_state(self) -> RunState:
        return "finished"

    def _read_headers(self) -> Iterator[ManifestHeader | str]:
        headers = self._progress.headers
        for number in range(len(headers), self._version_count):
            path = self.run.get_version_path(number).with_suffix(".json")
            headers[path] = read_header(path)
        return iter(headers.values())

    def _scan_logs(self) -> dict[str, LogScan]:
        self.first_relay_rows = self._progress.first_relay_rows
        return super()._scan_logs()

    def _scan_log(self, name: str, read_log: LogReader, context: ScanContext) -> LogScan:
        progress, path, until_us = self._progress, self.run.path / name, self._get_until_us()
        scan = progress.scans.setdefault(name, LogScan(name))
        start = scan.end
        for batch in read_frame_range(path, start):
            is_later = (_reaches_time(rows, until_us) for rows in batch.frames)
            count = next((index for index, flag in enumerate(is_later) if flag), len(batch.frames))
            if count:
                scan.add_batch(FrameBatch(batch.frames[:count], batch.ends[:count]), context)
            if count < len(batch.frames):
                break
        checksum = progress.checksums.get(name, 0)
        progress.checksums[name] = _compute_checksum(path, start, scan.end, checksum)
        return scan


class _EndedRecords(RunRecords):
    def __init__(self, run: Run, progress: _Progress) -> None:
        self._progress = progress
        super().__init__(run, count_readers(run))
        if not _has_fault_rows(self, progress):
            progress.windows.clear()

    def judge_window(self, index: int, manifest_numbers: list[int]) -> Work:
        judged = self._progress.windows.get(index)
        if (
            judged is not None
            and judged.location is not None
            and judged.inputs == _hash_window_inputs(self, index, manifest_numbers)
            and judged.until_us <= find_cost_end_us(self)
        ):
            work, ends, move_count = pickle.loads(self._progress.file.read(judged.location))
            if move_count == self.moves.count_moves(*ends):  # An idle sensor logs its moves late.
                return cast(Work, work)
        return super().judge_window(index, manifest_numbers)

    def find_earlier_guess(self, numbers: list[int]) -> Guess | None:
        digests, location = self._progress.segments.get(numbers[0], ([], b""))
        with contextlib.suppress(OSError):
            if digests and digests == _hash_sums(self, numbers):
                guess: Guess | None = pickle.loads(self._progress.file.read(location))
                return guess
        return None

    def _scan_logs(self) -> dict[str, LogScan]:
        if not self._is_progress_valid():
            self._progress = _Progress()
        self.first_relay_rows = self._progress.first_relay_rows
        return super()._scan_logs()

    def _scan_log(self, name: str, read_log: LogReader, context: ScanContext) -> LogScan:
        if (scan := self._progress.scans.get(name)) is None:
            return super()._scan_log(name, read_log, context)
        path = self.run.path / name
        for batch in read_frame_range(path, scan.end, path.stat().st_size):
            scan.add_batch(batch, context)
        return scan

    def _is_progress_valid(self) -> bool:
        """Return whether the job has finished, and only added to what the follower has read."""
        progress, watermark = self._progress, read_final_watermark(self.run.path)
        if not (
            self.is_finished and watermark and progress.settings == (self.facts, self.scenario)
        ):
            return False
        for header in progress.headers.values():
            if isinstance(header, str) or not header.has_files_of(
                self.manifests.get(header.version)
            ):
                return False

        def has_prefix(name: str) -> bool:
            path, scan = self.run.path / name, progress.scans[name]
            return (
                path.exists()
                and scan.end <= path.stat().st_size == watermark.byte_counts.get(name)
                and _compute_checksum(path, 0, scan.end) == progress.checksums[name]
                and not scan.adoptions.unstored_rows  # They may have a manifest now.
            )

        return all(map(has_prefix, progress.scans))


def _reaches_time(rows: list[events.Row], until_us: int) -> bool:
    """A transmission that ends after `until_us` can load a window that the plan does not have yet."""
    return any(
        row.time_us >= until_us or (type(row) is events.Transmission and row.end_us >= until_us)
        for row in rows
    )


def _has_fault_rows(records: RunRecords, progress: _Progress) -> bool:
    """Return whether the faults and cold starts that may have explained a row are still logged."""
    faults, cold_starts_us = progress.fault_rows
    return (
        records.faults.faults[: len(faults)] == faults
        and records.faults.cold_starts_us[: len(cold_starts_us)] == cold_starts_us
    )


def _hash_window_inputs(records: RunRecords, index: int, manifest_numbers: list[int]) -> int:
    """Return a value that changes if a window gains a row or an entry, or is judged by other rules."""
    ranges = records.list_ranges(HISTORY_LOG_PATTERN, index)
    has_depletions = bool(records.get_rows(events.SensorsDepleted))
    has_batteries = records.scenario.energy.deplete_batteries or has_depletions
    return hash((*ranges, *manifest_numbers, *list_link_log_gaps(records), has_batteries))


def _find_sensor_ends(window: Window) -> tuple[IntArray, IntArray]:
    """Return the sensors that have a step in `window`, and the time of each one's last such row."""
    row_types = (events.StepSent, events.StepApplied, events.StepAbandoned)
    sensors, times_us = (
        np.concatenate([window.get_table(row_type).get_column(name) for row_type in row_types])
        for name in ("sensor", "time_us")
    )
    sensors, indices = np.unique(sensors, return_inverse=True)
    ends_us = np.zeros(len(sensors), np.int64)
    np.maximum.at(ends_us, indices, times_us)
    return sensors, ends_us


def _hash_sums(records: RunRecords, numbers: list[int]) -> list[str]:
    paths = [records.run.path / format_sum_name(number) for number in numbers]
    migrated_path = records.run.path / MIGRATED_SUM_FILE
    if records.format_history.get_first_version(5) in numbers and migrated_path.exists():
        paths.append(migrated_path)
    return list(map(hash_file, paths))


def _compute_checksum(path: Path, start: int, end: int, checksum: int = 0) -> int:
    """Continue the CRC-32 `checksum` over a range of the file."""
    with path.open("rb") as stream:
        stream.seek(start)
        return zlib.crc32(stream.read(end - start), checksum)
