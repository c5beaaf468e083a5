"""How much of a job's logs is known to survive a power loss (journal/power-loss.md).

`watermark.json` exists only while a log may hold rows that are not synced. So a job that finds one
was interrupted, and any part of a log beyond the recorded byte count may be missing or zeroed.
`final-watermark.json` replaces it when the job ends, so that a later loss of rows is found too.
"""

import contextlib
from collections.abc import Mapping
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records.events import LogsInterrupted
from orbitsplit.records.layout import (
    EVENT_LOG,
    FINAL_WATERMARK_FILE,
    WATERMARK_FILE,
    find_record_root,
)
from orbitsplit.records.log import measure_whole_frames, read_frames

UNKNOWN_BOOT_ID = "unknown"  # It differs from every real one, so absent rows count as lost.


class Watermark(msgspec.Struct):
    # Every row before this time is synced, except the moves and timeouts of an idle sensor, which
    # records them at its next message. No other log depends on those.
    time_us: int
    boot_id: str
    byte_counts: dict[str, int]  # synced, by the log's path within the run directory
    format_version: int = 3  # Earlier releases did not store it.
    # Of the written lengths, until a resume has compared the logs with them.
    length_record_id: str = ""
    resume_us: int = 0  # of the clock, in a final watermark from format 6 on
    gap_starts_us: dict[str, int] = {}  # by the name of each log that has lost synced rows

    def has_frame_ends(self) -> bool:
        """Before format 4, a byte count could divide a frame that was still being written."""
        return self.format_version >= 4

    def list_short_logs(self, actual_byte_counts: Mapping[str, int]) -> list[str]:
        """Return the logs that `actual_byte_counts` lacks, or that end before their synced length."""
        return [
            name
            for name, byte_count in sorted(self.byte_counts.items())
            if actual_byte_counts.get(name, -1) < byte_count
        ]

    def list_interruptions(self, resume_us: int) -> list[LogsInterrupted]:
        """Return the row that applies to all logs, and then one for each of `gap_starts_us`."""
        gaps = sorted(self.gap_starts_us.items())
        return [
            LogsInterrupted(resume_us, self.time_us, self.boot_id != read_boot_id()),
            *(LogsInterrupted(resume_us, start_us, True, name) for name, start_us in gaps),
        ]


def read_watermark(run_directory: Path) -> Watermark | None:
    return _read_file(run_directory / WATERMARK_FILE)


def read_final_watermark(run_directory: Path) -> Watermark | None:
    """Return None if the job has not ended, has continued since, or ended before format 4."""
    if (find_record_root(run_directory, WATERMARK_FILE) / WATERMARK_FILE).exists():
        return None
    return _read_file(run_directory / FINAL_WATERMARK_FILE)


def _read_file(path: Path) -> Watermark | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Watermark)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def measure_recorded_logs(run_directory: Path, watermark: Watermark) -> dict[str, int]:
    """Return the length of each of the watermark's logs that a reader finds."""
    paths = {name: find_record_root(run_directory, name) / name for name in watermark.byte_counts}
    return {name: path.stat().st_size for name, path in paths.items() if path.exists()}


def find_short_logs(run_directory: Path) -> list[str]:
    """Return the logs that are absent, or that end before their synced length."""
    watermark = read_watermark(find_record_root(run_directory, WATERMARK_FILE))
    if not (watermark := watermark or read_final_watermark(run_directory)):
        return []
    return watermark.list_short_logs(measure_recorded_logs(run_directory, watermark))


def fit_watermark(run_directory: Path, watermark: Watermark) -> Watermark:
    """Return `watermark`, or a lower one if a log is short, as in a copy of a live run.

    A replay writes the absent rows again. After a cold start, each such log has a gap.
    """
    actual_byte_counts = measure_recorded_logs(run_directory, watermark)
    if not (names := watermark.list_short_logs(actual_byte_counts)):
        return watermark
    byte_counts, gap_starts_us = dict(watermark.byte_counts), dict(watermark.gap_starts_us)
    for name in names:
        path = find_record_root(run_directory, name) / name
        gap_starts_us[name] = find_gap_start_us(path)
        if name in actual_byte_counts:
            byte_counts[name] = measure_whole_frames(path, 0)
        else:
            del byte_counts[name]
    return msgspec.structs.replace(
        watermark,
        time_us=0 if EVENT_LOG in names else watermark.time_us,  # Every check needs the events.
        boot_id=UNKNOWN_BOOT_ID,
        byte_counts=byte_counts,
        gap_starts_us=gap_starts_us,
    )


def find_gap_start_us(path: Path) -> int:
    """Return the earliest time in the last of the log's leading valid frames, or else 0."""
    start_us = 0
    with contextlib.suppress(OSError):
        for batch in read_frames(path, synced_byte_count=0):
            start_us = min((row.time_us for row in batch.frames[-1]), default=start_us)
    return start_us


def read_boot_id() -> str:
    """Return the kernel's identifier of this boot, or an empty string if it is hidden."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return ""
