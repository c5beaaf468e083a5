"""Syncs a job's logs at intervals, and repairs them after an interruption."""

import contextlib
import glob
import os
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.records.checksums import write_record
from orbitsplit.records.clock import Clock, detach_clock, find_clock
from orbitsplit.records.files import (
    FORMAT_VERSION,
    sync_directory,
    sync_paths,
    sync_tree,
    write_atomically,
)
from orbitsplit.records.layout import (
    AUDIT_DIRECTORY,
    CLOCK_FILE,
    EVENT_LOG,
    FINAL_WATERMARK_FILE,
    LOG_PATTERNS,
    NODE_DIRECTORY,
    PAYLOAD_DIRECTORY,
    VERSION_DIRECTORY,
    WATERMARK_FILE,
    find_record_root,
)
from orbitsplit.records.log import LogWriter, measure_whole_frames, truncate_unsynced_damage
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.watermark import (
    UNKNOWN_BOOT_ID,
    Watermark,
    find_gap_start_us,
    find_short_logs,
    fit_watermark,
    read_boot_id,
    read_final_watermark,
    read_watermark,
)
from orbitsplit.records.written_lengths import (
    delete_written_lengths,
    may_have_shortened_log,
    reset_written_lengths,
    sum_log_lengths,
)

MIN_SYNC_INTERVAL_S = 10.0
SYNC_INTERVAL_FACTOR = 50  # times the last sync's duration, so syncs take 2% of the wall time
# Their writers sync these directories' files.
SYNCED_DIRECTORY_NAMES = (NODE_DIRECTORY, VERSION_DIRECTORY, AUDIT_DIRECTORY, PAYLOAD_DIRECTORY)


class LogSyncer:
    def __init__(
        self, run_directory: Path, start_us: int, frame_ends: Mapping[str, int] | None = None
    ) -> None:
        """Repair the logs of an interrupted job that resumes at `start_us`. No writer is open.

        `frame_ends` has offsets, as of a checkpoint, before which no incomplete frame is sought.
        """
        self._directory = run_directory
        self._frame_ends = frame_ends or {}
        # Linux reports a failed write-back once, so a later sync succeeds without the lost pages.
        # The watermark then stays where it is, and a resume repairs the logs beyond it.
        self.has_failed = False
        self._watermark = Watermark(start_us, read_boot_id(), {}, FORMAT_VERSION)
        self._seen_log_names: set[str] = set()
        if inherited := read_watermark(run_directory):
            interruption, *log_gaps = inherited.list_interruptions(start_us)
            for name in self.measure_logs():
                byte_count, path = inherited.byte_counts.get(name, 0), run_directory / name
                length = measure_whole_frames(path, byte_count if inherited.has_frame_ends() else 0)
                truncate_unsynced_damage(path, byte_count, inherited.has_frame_ends())
                # A kill leaves at most an incomplete frame, so other damage shows a lost cache.
                interruption.has_rebooted |= path.stat().st_size < length
            if start_us:
                with LogWriter(run_directory / EVENT_LOG) as event_log:
                    event_log.write([interruption, *log_gaps])
        self._watermark.length_record_id = reset_written_lengths(run_directory)
        self._sync_logs(start_us)
        (run_directory / FINAL_WATERMARK_FILE).unlink(missing_ok=True)

    def advance_watermark(self, time_us: int) -> None:
        """Sync the logs if that is due. Every row before `time_us` must have been written."""
        if time.monotonic() >= self._due_s and time_us > self._watermark.time_us:
            self._sync_logs(time_us)

    def sync_logs(self) -> None:
        self._sync_logs(self._watermark.time_us)

    def sync_run(self) -> None:
        """Sync the job's files, and make the watermark final unless a sync has failed. No row may follow."""
        if self.has_failed:
            return
        byte_counts = self.measure_logs()
        synced_logs = byte_counts.items() & self._watermark.byte_counts.items()
        final_counts = self._get_expected_counts() | self._measure_grown_logs(byte_counts)
        resume_us = find_clock(self._directory).resume_us
        final = msgspec.structs.replace(
            self._watermark, byte_counts=final_counts, length_record_id="", resume_us=resume_us
        )
        write_record(self._directory, FINAL_WATERMARK_FILE, msgspec.json.encode(final))
        skipped_paths = [*SYNCED_DIRECTORY_NAMES, *(name for name, _ in synced_logs)]
        sync_tree(self._directory, [*skipped_paths, *list_entries(self._directory).foreign])
        (self._directory / WATERMARK_FILE).unlink(missing_ok=True)
        sync_directory(self._directory)
        delete_written_lengths(self._directory)

    @contextlib.contextmanager
    def record_failure(self) -> Iterator[None]:
        """Enclose every sync of a log in this."""
        try:
            yield
        except OSError:
            self.has_failed = True
            raise

    def measure_logs(self) -> dict[str, int]:
        return {name: os.path.getsize(f"{self._directory}/{name}") for name in self.track_logs()}

    def track_logs(self) -> list[str]:
        """Return the names of the logs. `check_logs` requires each of them from now on."""
        root = self._directory
        names = [name for pattern in LOG_PATTERNS for name in glob.glob(pattern, root_dir=root)]
        self._seen_log_names.update(names)
        return names

    def check_logs(self) -> dict[str, int]:
        """Return the logs' lengths. Raise JobError if another program has deleted or truncated one.

        Its writer would not notice. The watermark then stays, and names that log.
        """
        byte_counts = self.measure_logs()
        watermark = msgspec.structs.replace(
            self._watermark, byte_counts=self._get_expected_counts()
        )
        if names := watermark.list_short_logs(byte_counts):
            self.has_failed = True
            _write_watermark(self._directory, watermark)
            raise JobError(f"{names[0]} was deleted or truncated while the job ran")
        return byte_counts

    def measure_frames(self) -> dict[str, int]:
        """Like `check_logs`, but without the incomplete frame that a killed writer can have left."""
        byte_counts = self.check_logs()
        return byte_counts | self._measure_grown_logs(byte_counts)

    def _get_expected_counts(self) -> dict[str, int]:
        return dict.fromkeys(sorted(self._seen_log_names), 0) | self._watermark.byte_counts

    def _measure_grown_logs(self, byte_counts: dict[str, int]) -> dict[str, int]:
        """Return the length, without an incomplete frame, of each log that is new or has grown."""
        synced_counts, ends = self._watermark.byte_counts, self._frame_ends
        starts = {name: end for name, end in ends.items() if end <= byte_counts.get(name, 0)}
        starts |= synced_counts
        return {
            name: measure_whole_frames(self._directory / name, starts.get(name, 0))
            for name, byte_count in byte_counts.items()
            if byte_count > synced_counts.get(name, -1)
        }

    def _sync_logs(self, time_us: int) -> None:
        started_s, byte_counts = time.monotonic(), self.check_logs()
        grown_counts = self._measure_grown_logs(byte_counts)
        byte_counts |= grown_counts
        paths = [self._directory / name for name in grown_counts]
        with self.record_failure():
            sync_paths([*paths, *{path.parent for path in paths}])
        self._watermark = msgspec.structs.replace(
            self._watermark, time_us=time_us, byte_counts=byte_counts
        )
        _write_watermark(self._directory, self._watermark)
        now_s = time.monotonic()
        # A sweep's jobs start together, and would leave the cores idle if all synced at once.
        interval_s = MIN_SYNC_INTERVAL_S * (1 - os.getpid() % 16 / 50)
        self._due_s = now_s + max(interval_s, SYNC_INTERVAL_FACTOR * (now_s - started_s))


def restore_clock(run_directory: Path) -> None:
    """Replace a damaged or older clock by that of the job's end, if it has ended."""
    final = read_final_watermark(run_directory)
    if final and find_clock(run_directory).resume_us < final.resume_us:
        clock = Clock(final.resume_us, final.byte_counts.get(EVENT_LOG, 0))
        write_atomically(run_directory / CLOCK_FILE, clock.encode(), sync=True)


def mark_logs_synced(
    run_directory: Path, end_us: int, frame_ends: Mapping[str, int] | None = None
) -> None:
    """Give a job that ended at `end_us` a watermark again, which covers all of its logs.

    A log that is shorter than the final watermark records gets a gap.
    """
    if read_watermark(run_directory):
        return
    if (final := read_final_watermark(run_directory)) is None:
        detach_clock(run_directory)  # A checkpoint's copy has a later clock.
    elif find_short_logs(run_directory):
        watermark = msgspec.structs.replace(final, time_us=end_us, resume_us=0)
        if (watermark := fit_watermark(run_directory, watermark)).time_us == end_us:
            watermark.boot_id = read_boot_id()  # The other logs have no unsynced row to lose.
        _write_watermark(run_directory, watermark)
        return
    LogSyncer(run_directory, end_us, frame_ends)
    record_shortened_logs(run_directory)  # It releases the unused record of lengths.


def lower_watermark(run_directory: Path) -> None:
    """Let a job continue although a log ends before its watermark. No process of it is running."""
    root = find_record_root(run_directory, WATERMARK_FILE)
    if (stored := read_watermark(root)) and (
        fitted := fit_watermark(run_directory, stored)
    ) != stored:
        _write_watermark(root, fitted)


def record_shortened_logs(run_directory: Path) -> None:
    """Let written rows that a disk has lost count as after a reboot. No process of the job is running.

    An unfinished replay's logs stand for the backup's, which are on the same disk.
    """
    if not ((current := read_watermark(run_directory)) and current.length_record_id):
        return
    root = find_record_root(run_directory, WATERMARK_FILE)
    # Format 4 kept its record outside the run directory.
    is_shortened = current.format_version >= 5 and may_have_shortened_log(run_directory, current)
    is_shortened |= sum_log_lengths(run_directory) < find_clock(run_directory).history_byte_count
    if is_shortened and (watermark := read_watermark(root)):
        watermark.boot_id = current.boot_id = UNKNOWN_BOOT_ID
        _write_watermark(root, watermark)
    _write_watermark(run_directory, msgspec.structs.replace(current, length_record_id=""))
    delete_written_lengths(run_directory)


def replace_log(run_directory: Path, name: str, content: bytes) -> None:
    """Rewrite the log `name`, whose synced length in the watermark then no longer applies."""
    detach_clock(run_directory)
    if watermark := read_watermark(run_directory):
        watermark.byte_counts.pop(name, None)
        _write_watermark(run_directory, watermark)
    write_atomically(run_directory / name, content, sync=True)


def record_log_gap(run_directory: Path, name: str) -> None:
    """Record that the log `name` has lost the synced rows that followed its present end."""
    if watermark := read_watermark(run_directory):
        watermark.byte_counts[name] = (run_directory / name).stat().st_size
        watermark.gap_starts_us[name] = find_gap_start_us(run_directory / name)
        _write_watermark(run_directory, watermark)


def _write_watermark(run_directory: Path, watermark: Watermark) -> None:
    write_atomically(run_directory / WATERMARK_FILE, msgspec.json.encode(watermark), sync=True)
