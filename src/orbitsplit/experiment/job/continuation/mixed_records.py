"""Finds records that do not belong with the others: another job's, or those of a copy of a live run.

A replay writes all of them again. A cold start continues them as they are, so they must be of one time.
"""

import collections
import contextlib
import errno
import glob
import mmap
import secrets
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.durability import mark_logs_synced, record_log_gap
from orbitsplit.records import layout
from orbitsplit.records.clock import detach_clock, find_clock, read_clock
from orbitsplit.records.events import Row
from orbitsplit.records.files import add_path_to_errors, open_atomically, sync_paths
from orbitsplit.records.log import (
    chain_rows,
    decode_rows,
    has_intact_frames,
    measure_valid_frames,
    read_frame_range,
)
from orbitsplit.records.run import Run
from orbitsplit.records.watermark import read_boot_id, read_final_watermark, read_watermark
from orbitsplit.simulation.cold_start import find_highest_record


def discard_foreign_availability(run_directory: Path, requires_length: bool) -> None:
    """Empty the availability log unless it has the bytes that the job wrote. Nothing else confirms it.

    A shorter one cannot be compared. It stays unless `requires_length` and no power loss explains it.
    A damaged one is left to `cut_damaged_logs`, because its leading frames can prove a violation.
    """
    clock, name = find_clock(run_directory), layout.AVAILABILITY_LOG
    content, is_damaged = _read_log(
        run_directory / name, _read_synced_counts(run_directory).get(name, 0)
    )
    content = content[: clock.availability_byte_count]
    if len(content) == clock.availability_byte_count:
        is_foreign = zlib.crc32(content) != clock.availability_checksum
    else:
        watermark = read_watermark(run_directory)
        is_foreign = requires_length and not (watermark and watermark.boot_id != read_boot_id())
    if is_foreign and not is_damaged:
        mark_logs_synced(run_directory, clock.resume_us)
        _truncate_log(run_directory, name, b"", keeps_original=False)


def cut_damaged_logs(run_directory: Path) -> None:
    """End each log before its first read error or damaged synced frame, and keep the original.

    A cold start cannot write those rows again, so that log has a gap. It needs all of the events.
    """
    byte_counts = _read_synced_counts(run_directory)
    for pattern in (layout.HISTORY_LOG_PATTERN, layout.LINK_LOG_PATTERN):
        for name in glob.glob(pattern, root_dir=run_directory):
            content, is_damaged = _read_log(run_directory / name, byte_counts.get(name, 0))
            if is_damaged:
                prefix = content[: measure_valid_frames(content)]
                _truncate_log(run_directory, name, prefix, keeps_original=True)


def read_intact_rows(paths: Iterable[Path]) -> Iterator[Row]:
    """Yield the rows that `cut_damaged_logs` would keep of each log. An absent log has none."""
    for path in paths:
        content, _ = _read_log(path, 0)
        yield from decode_rows(path, content[: measure_valid_frames(content)])


def _read_synced_counts(run_directory: Path) -> dict[str, int]:
    watermark = read_watermark(run_directory) or read_final_watermark(run_directory)
    return watermark.byte_counts if watermark else {}


def _read_log(path: Path, synced_byte_count: int) -> tuple[bytes, bool]:
    """Return the bytes before any read error, and whether there was one or a damaged synced frame."""
    content = bytearray()
    try:
        with add_path_to_errors(path), path.open("rb", buffering=0) as stream:
            while page := stream.read(mmap.PAGESIZE):
                content += page
    except OSError as error:
        if error.errno not in (errno.EIO, errno.ENOENT):
            raise
        return bytes(content), error.errno == errno.EIO
    return bytes(content), not has_intact_frames(bytes(content[:synced_byte_count]), 0)


def _truncate_log(run_directory: Path, name: str, prefix: bytes, keeps_original: bool) -> None:
    """After a kill at any step, the log is still damaged, or shorter than its watermark."""
    (path := run_directory / name).parent.mkdir(exist_ok=True)
    with open_atomically(path, sync=True) as stream:
        stream.write(prefix)
        if keeps_original:  # A copy would lack the bytes beyond a read error.
            target = run_directory / layout.DAMAGED_LOG_DIRECTORY / secrets.token_hex(4) / name
            target.parent.mkdir(parents=True)
            path.rename(target)
            sync_paths(target.parents[:4])
    record_log_gap(run_directory, name)
    if name == layout.AVAILABILITY_LOG:
        detach_clock(run_directory)


def check_cold_start(run_directory: Path) -> None:
    """Raise JobError, with the cause, if the records are of different times."""
    if conflict := next(_iterate_conflicts(run_directory), None):
        raise JobError(
            f"the job needs a cold start, but {conflict}, as in a copy of a running job; "
            "continue the original, or copy it again while it is stopped"
        )


def check_complete_records(run: Run) -> None:
    """Raise InputError if a cold start would fail the complete job `run`."""
    check_logs(run, layout.LOG_PATTERNS)
    try:
        check_cold_start(run.path)
    except JobError as error:
        raise InputError(f"{run.path} cannot be extended: {error}") from error


def check_logs(run: Run, patterns: Iterable[str]) -> None:
    """Raise InputError if one is damaged, except an availability log that the clock can expose."""
    has_checksum = find_clock(run.path).availability_byte_count > 0
    for pattern in patterns:
        for name, read_log in run.list_log_readers(pattern).items():
            if not (has_checksum and name == layout.AVAILABILITY_LOG):
                collections.deque(read_log(), maxlen=0)


def _iterate_conflicts(run_directory: Path) -> Iterator[str]:
    """The cold start itself finds disks that are older than the clients' logs."""
    if not (write := find_highest_record(list_satellite_disks(run_directory))):
        return
    clock, latest = read_clock(run_directory), write.record.round.versions[-1]
    if not (watermark := read_watermark(run_directory) or read_final_watermark(run_directory)):
        return
    event_path = run_directory / layout.EVENT_LOG
    if (event_path.stat().st_size if event_path.exists() else 0) < clock.synced_event_byte_count:
        yield f"{layout.EVENT_LOG} is older than {layout.CLOCK_FILE}"
    if watermark.time_us > clock.resume_us:
        yield f"{layout.CLOCK_FILE} is older than {layout.WATERMARK_FILE}"
    if latest.closed_us > clock.resume_us:
        yield f"{layout.CLOCK_FILE} is older than {layout.NODE_DIRECTORY}/"
    for pattern in layout.LOG_PATTERNS if watermark.has_frame_ends() else ():
        for name in sorted(glob.glob(pattern, root_dir=run_directory)):
            start = watermark.byte_counts.get(name, 0)
            if _has_later_row(run_directory / name, start, clock.resume_us):
                yield f"{layout.CLOCK_FILE} is older than {name}"


def _has_later_row(path: Path, start: int, time_us: int) -> bool:
    with contextlib.suppress(InputError, OSError):  # The cold start ends the log at its damage.
        return any(row.time_us > time_us for row in chain_rows(read_frame_range(path, start)))
    return False
